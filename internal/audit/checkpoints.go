package audit

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"filippo.io/age"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/durable"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// Checkpoints are an auditor's: one for each region that has sealed a volume.
type Checkpoints struct {
	Dir string
	// Secret encrypts and authenticates them, since they list members and payments. It must be as hard to guess as a key.
	Secret string
}

func (c Checkpoints) path(region charter.RegionID, kind string) string {
	return filepath.Join(c.Dir, fmt.Sprintf("%d.%s", region, kind))
}

// Passed returns the volumes that a region's next audit should not need. It is only a hint of what to fetch.
func (c Checkpoints) Passed(region charter.RegionID) store.Held {
	passed := store.Held{}
	roots, _ := os.ReadFile(c.path(region, "volumes"))
	for ; len(roots) >= sha256.Size; roots = roots[sha256.Size:] {
		passed[volume.Hash(roots)] = true
	}
	return passed
}

// Backup is [Backup], carrying on from the region's checkpoint. The backup may be an increment, without some volumes.
// If it has them all, and the checkpoint is of no use or something is found, the audit begins again from the first line.
func (c Checkpoints) Backup(ctx context.Context, founding *charter.Charter, backup io.Reader, without store.Held, dir string, signed ...*certificate.Statement) (report DeepReport, err error) {
	var unusable Unusable
	info, err := readIncrement(founding, backup, without, filepath.Join(dir, "store"), func(books *store.View, lacks []uint64) (err error) {
		draft := filepath.Join(dir, "checkpoint")
		from := func(last *io.SectionReader) error {
			next, err := os.OpenFile(draft, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
			if err != nil {
				return err
			}
			defer next.Close()
			report, err = CarryOn(ctx, founding, books, last, next, signed...)
			return err
		}
		err = c.withLast(books.Region(), dir, from)
		beginAgain := errors.As(err, &unusable) || errors.Is(err, errNoCheckpoint)
		if beginAgain && len(lacks) > 0 {
			return LacksVolume(lacks[0])
		}
		if beginAgain || len(report.Findings) > 0 && len(lacks) == 0 {
			err = from(nil)
		}
		if err == nil && len(report.Findings) == 0 && report.Unsaved == nil && books.SealedVolumes() > 0 {
			report.Unsaved = c.keep(books, draft)
		}
		return err
	})
	if absent, is := errors.AsType[volume.OutOfReach](err); is {
		err = LacksVolume(absent.Volume)
	}
	report.Snapshot, report.UnusableCheckpoint = info, string(unusable)
	return report, err
}

var errNoCheckpoint = errors.New("the region has no checkpoint")

// withLast lends the region's checkpoint, which it decrypts into a scratch directory.
func (c Checkpoints) withLast(region charter.RegionID, dir string, use func(*io.SectionReader) error) error {
	file, err := os.Open(c.path(region, "checkpoint"))
	if errors.Is(err, fs.ErrNotExist) {
		return errNoCheckpoint
	}
	if err != nil {
		return unreadable(err)
	}
	defer file.Close()
	plain, err := os.CreateTemp(dir, "last")
	if err != nil {
		return err
	}
	defer plain.Close()
	length, err := c.decrypt(plain, file)
	if _, ofDisk := errors.AsType[*fs.PathError](err); ofDisk {
		return unreadable(err)
	}
	if err != nil {
		return errOtherKey
	}
	return use(io.NewSectionReader(plain, 0, length))
}

// workFactor is scrypt's least, since nobody chose the secret.
const workFactor = 1

func (c Checkpoints) decrypt(to io.Writer, from io.Reader) (int64, error) {
	identity, err := age.NewScryptIdentity(c.Secret)
	if err != nil {
		return 0, err
	}
	identity.SetMaxWorkFactor(workFactor)
	plain, err := age.Decrypt(from, identity)
	if err != nil {
		return 0, err
	}
	return io.Copy(to, plain)
}

func (c Checkpoints) encrypt(to io.Writer, from io.Reader) error {
	recipient, err := age.NewScryptRecipient(c.Secret)
	if err != nil {
		return err
	}
	recipient.SetWorkFactor(workFactor)
	encrypted, err := age.Encrypt(to, recipient)
	if err != nil {
		return err
	}
	_, err = io.Copy(encrypted, from)
	return errors.Join(err, encrypted.Close())
}

func (c Checkpoints) keep(books *store.View, draft string) error {
	file, err := os.Open(draft)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := durable.MakeDir(durable.Local, c.Dir, 0o700); err != nil {
		return err
	}
	err = durable.StreamFile(c.path(books.Region(), "checkpoint"), 0o600, func(to io.Writer) error { return c.encrypt(to, file) })
	if err != nil {
		return err
	}
	var roots []byte
	for _, label := range books.Volumes() {
		roots = append(roots, label.Root[:]...)
	}
	return durable.WriteFile(c.path(books.Region(), "volumes"), roots, 0o600)
}
