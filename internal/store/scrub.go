package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// Damage is a part of the rows, or of the open volume, that cannot be read.
//
// Only an Apply that needs that part stops the store. A view, a snapshot, a scrub or a
// compaction fails alone, since all the rest is sound and may be the best copy left.
type Damage struct {
	Err   error
	Found time.Time
}

// Damage returns the first that was found since the store was opened or patched, or nil.
func (s *Store) Damage() *Damage { return s.disk.damage.Load() }

// isDamage includes a sector that the device itself cannot read.
func isDamage(err error) bool { return errors.Is(err, ErrCorrupt) || errors.Is(err, syscall.EIO) }

func (d *disk) noteDamage(err error) error {
	if file, repairable := d.fileAtFault(err); repairable {
		if d.corrupted.add(file) {
			d.corrupted.note(file)
			d.log.Error("a file has rotted, and will be mended from another node", "cause", err)
		}
		return err
	}
	if d.damage.CompareAndSwap(nil, &Damage{err, time.Now()}) {
		d.log.Error("the store is damaged", "cause", err)
	}
	d.allowCompactions(false)
	return err
}

// Scrub reads the hot state at so many bytes a second, and checks every block. Much of it
// is otherwise read only when another node depends on it. It goes around Pebble, so that it
// fills no cache and keeps no old table from being deleted.
func (s *Store) Scrub(ctx context.Context, bytesPerSecond int) error {
	return s.ScrubFrom(ctx, bytesPerSecond, 0)
}

// ScrubFrom is Scrub, beginning at the file that start picks. Scrubs that are cut short, and
// begin at random, still come to every file.
func (s *Store) ScrubFrom(ctx context.Context, bytesPerSecond int, start uint64) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.users.Done()
	levels, err := s.disk.db.SSTables()
	if err != nil {
		return err
	}
	pinned, err := s.pinIDs()
	if err != nil {
		return err
	}
	defer pinned.Release()

	pace := rate.NewLimiter(rate.Limit(bytesPerSecond), scrubBurstBytes)
	var checks []func() error
	for _, table := range slices.Concat(levels...) {
		checks = append(checks, func() error { return s.scrubTable(ctx, fmt.Sprintf("%s.sst", table.BackingSSTNum), pace) })
	}
	checks = append(checks, func() error { return s.scrubOpenVolume(ctx, pace) })
	for file, held := range pinned.Files {
		checks = append(checks, func() error { return s.scrubFile(file, newPacedFile(ctx, held, pace)) })
	}
	first := start % uint64(len(checks))
	for _, check := range slices.Concat(checks[first:], checks[:first]) {
		err = cmp.Or(err, check())
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return err
}

func (s *Store) scrubTable(ctx context.Context, name string, pace *rate.Limiter) error {
	err := s.checkTable(ctx, name, pace)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err == nil || errors.Is(err, fs.ErrNotExist): // A compaction has read it, and deleted it.
		return nil
	case isDamage(diagnose(err)):
		return s.disk.noteDamage(diagnose(err))
	}
	return err
}

func (s *Store) scrubOpenVolume(ctx context.Context, pace *rate.Limiter) error {
	return s.View(func(v *View) error {
		for range v.books.pagesBetween(volume.Last(v.Volumes()).End, v.books.head.history.number) {
			if err := pace.WaitN(ctx, pageBytes); err != nil {
				return err
			}
		}
		return nil
	})
}

// ScrubVolume is Scrub for one closed volume, if that is here.
func (s *Store) ScrubVolume(ctx context.Context, number uint64, bytesPerSecond int) error {
	return s.withVolume(number, func(label volume.Label) error {
		held, err := s.disk.shelf.Open(label)
		if err != nil {
			return err
		}
		defer held.Close()
		return s.scrubFile(label.File(), newPacedFile(ctx, held, rate.NewLimiter(rate.Limit(bytesPerSecond), scrubBurstBytes)))
	})
}

func (s *Store) scrubFile(file chunked.File, held io.ReaderAt) error {
	err := file.Check(io.NewSectionReader(held, 0, file.Size))
	if errors.Is(err, syscall.EIO) {
		err = chunked.Damaged{File: file, How: "has a sector that cannot be read"}
	}
	if errors.Is(err, chunked.ErrDamaged) {
		return s.disk.noteDamage(diagnose(err))
	}
	return err
}

func (s *Store) checkTable(ctx context.Context, name string, pace *rate.Limiter) error {
	file, err := s.config.FS.Open(s.config.FS.PathJoin(s.config.Dir, name))
	if err != nil {
		return err
	}
	table, err := s.openTable(ctx, newPacedFile(ctx, file, pace))
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	defer table.Close()
	if err := table.ValidateBlockChecksums(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// openTable takes the file over, even if it fails.
func (s *Store) openTable(ctx context.Context, file vfs.File) (*sstable.Reader, error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(ctx, readable, s.disk.options.MakeReaderOptions())
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	return table, nil
}
