package archive

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

var (
	errNoCopy      = errors.New("no directory in reach has it; unless another drive or node does, run `islandline backup refill`")
	errNoSoundCopy = errors.New("a part of it is damaged in every copy in reach")
)

// A copying sees to the copies of one volume.
type copying struct {
	*Archive
	ctx     context.Context
	label   volume.Label
	cipher  volumeCipher
	sources []io.ReaderAt
}

// secure reads back every copy in reach, repairs those that are damaged, and adds others until
// enough separate devices have one. The node's own file may be nil.
func (a *Archive) secure(ctx context.Context, secret []byte, label volume.Label, own io.ReaderAt) error {
	c := copying{Archive: a, ctx: ctx, label: label, cipher: a.cipherOf(secret, label)}
	if own != nil {
		c.sources = append(c.sources, own)
	}
	holders := a.holders(label)
	for _, dir := range holders {
		if file, err := dir.fs.Open(dir.path(c.cipher.name)); err == nil {
			defer file.Close()
			c.sources = append(c.sources, c.cipher.decrypting(file))
		}
	}
	var sound spread
	for _, dir := range holders {
		sound.add(dir, c.repair(dir))
	}
	for _, dir := range a.dirs {
		if sound.copies < Copies && !slices.Contains(holders, dir) {
			err := sound.obstacle(dir)
			if err == nil {
				err = c.create(dir)
			}
			sound.add(dir, err)
		}
	}
	return sound.check()
}

// A spread counts copies that share no device.
type spread struct {
	copies   int
	disks    []string
	failures []error
}

// obstacle says why a copy in a directory would add nothing.
func (s *spread) obstacle(dir *directory) error {
	switch seen := dir.seen(); {
	case seen.err != nil:
		return absence{seen.err}
	case seen.unfit != nil:
		return seen.unfit
	case overlap(seen.disks, s.disks):
		return errors.New("it is on the same device as another of the directories")
	}
	return nil
}

func (s *spread) add(dir *directory, failure error) {
	if failure == nil {
		failure = s.obstacle(dir)
	}
	if failure != nil {
		s.failures = append(s.failures, fmt.Errorf("%s: %w", dir.root, failure))
		return
	}
	s.copies++
	s.disks = append(s.disks, dir.seen().disks...)
}

func (s *spread) check() error {
	if s.copies >= Copies {
		return nil
	}
	return tooFew{s.copies, s.failures}
}

// tooFew is the error of a spread, with what was wrong with each other directory.
type tooFew struct {
	copies   int
	failures []error
}

func (e tooFew) Error() string {
	text := fmt.Sprintf("it has %d of %d separate devices", e.copies, Copies)
	for _, failure := range e.failures {
		text += "; " + failure.Error()
	}
	return text
}

func (e tooFew) Unwrap() []error { return e.failures }

// An absence is why a directory is out of reach. That is no fault, since a drive may be kept in a safe.
type absence struct{ error }

func isFault(err error) bool { return !errors.As(err, new(absence)) }

// checkSpread returns an error unless a copy in each of some directories would be enough.
func checkSpread(dirs []*directory) error {
	var s spread
	for _, dir := range dirs {
		s.add(dir, nil)
	}
	return s.check()
}

func (c copying) repair(dir *directory) error {
	err := c.readBack(dir, c.cipher.name)
	if err == nil || c.ctx.Err() != nil {
		return err
	}
	c.config.Log.Error("a copy in the archive is damaged, and will be made again", "dir", dir.root, "volume", c.label.Number, "cause", err)
	return c.create(dir)
}

// create gives a copy its name only once it has been read back, so it can take the place of any other.
func (c copying) create(dir *directory) error {
	prefix := c.config.Owner + ".partial-"
	for name := range dir.seen().names {
		if strings.HasPrefix(name, prefix) {
			_ = dir.fs.Remove(dir.path(name)) // A crash left it.
		}
	}
	partial := prefix + rand.Text()
	file, err := dir.fs.Create(dir.path(partial), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer dir.fs.Remove(dir.path(partial))
	encrypted := c.cipher.encrypting(file)
	if err := errors.Join(c.label.File().Copy(encrypted, c.piece), encrypted.finish(), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := c.readBack(dir, partial); err != nil {
		return err
	}
	return durable.Rename(dir.fs, dir.path(partial), dir.path(c.cipher.name))
}

// piece is a [chunked.Source], so copies that are damaged in different places still make a sound one.
func (c copying) piece(piece int, pass func([]byte) bool) ([]byte, error) {
	offset, length := c.label.File().Span(piece)
	for _, source := range c.sources {
		if data, err := readSpan(paced{source, c.ctx, c.pace}, offset, length); err == nil && pass(data) {
			return data, nil
		}
	}
	if err := c.ctx.Err(); err != nil {
		return nil, err
	}
	return nil, errNoSoundCopy
}

func (c copying) readBack(dir *directory, name string) error {
	if err := durable.Sync(dir.fs, dir.path(name)); err != nil { // Whoever wrote it may have been killed.
		return err
	}
	if err := checkFile(c.ctx, dir.fs, dir.path(name), c.cipher.name, c.pace); err != nil {
		return err
	}
	file, err := dir.fs.Open(dir.path(name))
	if err != nil {
		return err
	}
	defer file.Close()
	plain := c.label.File()
	return plain.Check(bufio.NewReaderSize(io.NewSectionReader(c.cipher.decrypting(file), 0, plain.Size), int(min(plain.Size, chunked.ChunkBytes))))
}

// checkFile needs no secret. It reads the device, and not the page cache.
func checkFile(ctx context.Context, disk vfs.FS, path, name string, pace *rate.Limiter) error {
	file, err := disk.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	store.Evict(file, 0, int(info.Size()))
	return checkSum(name, paced{file, ctx, pace}, info.Size())
}

type paced struct {
	io.ReaderAt
	ctx  context.Context
	pace *rate.Limiter
}

func (p paced) ReadAt(into []byte, offset int64) (int, error) {
	if err := p.pace.WaitN(p.ctx, min(len(into), p.pace.Burst())); err != nil {
		return 0, err
	}
	return p.ReaderAt.ReadAt(into, offset)
}

// Verify reads each volume in a directory against its checksum. It needs no node, and no secret.
func Verify(ctx context.Context, disk vfs.FS, dir string) (sound, damaged map[charter.RegionID][]uint64, err error) {
	sound, damaged = map[charter.RegionID][]uint64{}, map[charter.RegionID][]uint64{}
	d := newDirectory(disk, dir)
	names, err := disk.List(d.path(""))
	if errors.Is(err, fs.ErrNotExist) {
		err = errUnprepared
	}
	slices.Sort(names)
	for _, name := range names {
		var number uint64
		var root []byte
		var region charter.RegionID
		if _, err := fmt.Sscanf(name, nameForm, &number, &root, &region); err != nil || len(root) != len(volume.Hash{}) || name != fmt.Sprintf(nameForm, number, root, region) {
			continue
		}
		if checkFile(ctx, disk, d.path(name), name, rate.NewLimiter(rate.Inf, 0)) == nil {
			sound[region] = append(sound[region], number)
		} else {
			damaged[region] = append(damaged[region], number)
		}
	}
	return sound, damaged, errors.Join(err, ctx.Err())
}
