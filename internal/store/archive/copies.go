package archive

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

var (
	errNoCopy      = errors.New("no directory in reach has it; unless another drive or node does, run `islandline backup refill`")
	errNoSoundCopy = errors.New("a part of it is damaged in every copy in reach")
	errUnreadable  = errors.New("a part of it cannot be read from any copy in reach")
	errOnlyAway    = errors.New("no directory in reach has it, so connect those that are out of reach")
)

// A copying sees to the copies of one volume.
type copying struct {
	*Archive
	ctx     context.Context
	label   volume.Label
	cipher  volumeCipher
	sources []io.ReaderAt
	// unopened is why some copy is not among the sources.
	unopened error
}

// secure reads back the copies in reach, but for those that are trusted, and repairs any that is damaged.
// It adds others until enough separate devices have one. The node's own file may be nil.
func (a *Archive) secure(ctx context.Context, label volume.Label, own io.ReaderAt, trusted []*directory) error {
	c := copying{Archive: a, ctx: ctx, label: label, cipher: a.cipherOf(a.secret, label)}
	if own != nil {
		c.sources = append(c.sources, own)
	}
	holders := a.holders(label)
	for _, dir := range holders {
		if file, err := dir.open(c.cipher.name); err != nil {
			c.unopened = err
		} else {
			defer file.Close()
			c.sources = append(c.sources, c.cipher.decrypting(file))
		}
	}
	var sound spread
	for _, dir := range holders {
		if slices.Contains(trusted, dir) {
			sound.add(dir, nil)
		} else {
			sound.add(dir, c.counting(dir, c.repair))
		}
	}
	for _, dir := range a.dirs {
		if sound.copies < Copies && !slices.Contains(holders, dir) {
			err := sound.obstacle(dir)
			if err == nil {
				err = c.counting(dir, c.create)
			}
			sound.add(dir, err)
		}
	}
	return sound.check()
}

// counting records whether some work has left a sound copy in a directory. It looks first, so that
// the copy is listed, and does not count it if the drive was changed meanwhile.
func (c copying) counting(dir *directory, work func(*directory) error) error {
	drive := dir.seen().drive
	err := work(dir)
	if c.ctx.Err() == nil {
		c.lookAt(dir)
		c.setRead(c.label, drive, err == nil && dir.seen().drive == drive)
	}
	return err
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

// spreadOver is that of a copy in each of some directories.
func spreadOver(dirs []*directory) *spread {
	var s spread
	for _, dir := range dirs {
		s.add(dir, nil)
	}
	return &s
}

func (c copying) repair(dir *directory) error {
	err := c.readBack(dir, c.cipher.name)
	if err == nil || c.ctx.Err() != nil || errors.Is(err, errSilent) {
		return err
	}
	c.config.Log.Error("a copy in the archive is damaged or unreadable, and will be made again", "dir", dir.root, "volume", c.label.Number, "cause", err)
	return c.create(dir)
}

// create gives a copy its name only once it has been read back, so it can take the place of any other.
func (c copying) create(dir *directory) error {
	prefix := c.config.Owner + ".partial-"
	for name := range dir.seen().names {
		if strings.HasPrefix(name, prefix) {
			dir.remove(name) // A crash left it.
		}
	}
	partial := prefix + rand.Text()
	file, err := dir.writing.open(func() (vfs.File, error) { return dir.fs.Create(dir.path(partial), vfs.WriteCategoryUnspecified) })
	if err != nil {
		return err
	}
	defer dir.remove(partial)
	encrypted := c.cipher.encrypting(file)
	if err := cmp.Or(c.label.File().Copy(encrypted, c.piece), encrypted.finish(), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := c.readBack(dir, partial); err != nil {
		return err
	}
	return dir.writing.do(func() error { return durable.Rename(dir.fs, dir.path(partial), dir.path(c.cipher.name)) })
}

// piece is a [chunked.Source], so copies that are damaged in different places still make a sound one.
func (c copying) piece(piece int, pass func([]byte) bool) ([]byte, error) {
	offset, length := c.label.File().Span(piece)
	refused := c.unopened
	for _, source := range c.sources {
		data, err := readSpan(paced{source, c.ctx, c.Pace}, offset, length)
		if err == nil && pass(data) {
			return data, nil
		} else if err != nil && !errors.Is(err, chunked.ErrDamaged) {
			refused = err
		}
	}
	if err := c.ctx.Err(); err != nil {
		return nil, err
	} else if refused != nil {
		return nil, fmt.Errorf("%w: %w", errUnreadable, refused)
	}
	return nil, errNoSoundCopy
}

func (c copying) readBack(dir *directory, name string) error {
	if err := dir.writing.do(func() error { return durable.Sync(dir.fs, dir.path(name)) }); err != nil { // Whoever wrote it may have been killed.
		return err
	}
	if err := dir.checkFile(c.ctx, name, c.cipher.name, c.Pace); err != nil {
		return err
	}
	file, err := dir.open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	plain := c.label.File()
	return plain.Check(bufio.NewReaderSize(io.NewSectionReader(c.cipher.decrypting(file), 0, plain.Size), int(min(plain.Size, chunked.ChunkBytes))))
}

// checkFile reads a file that is to be a copy of some name. It needs no secret, and reads the device, not the page cache.
func (d *directory) checkFile(ctx context.Context, fileName, name string, pace Pace) error {
	file, err := d.open(fileName)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := ask(d.checking, func() (int64, error) {
		info, err := file.file.Stat()
		if err != nil {
			return 0, err
		}
		store.Evict(file.file, 0, int(info.Size()))
		return info.Size(), nil
	})
	if err != nil {
		return err
	}
	return checkSum(name, paced{file, ctx, pace}, size)
}

// A Pace waits for as long as the reading of so many bytes deserves.
type Pace func(ctx context.Context, bytes int) error

func unpaced(context.Context, int) error { return nil }

type paced struct {
	io.ReaderAt
	ctx  context.Context
	pace Pace
}

func (p paced) ReadAt(into []byte, offset int64) (int, error) {
	if err := cmp.Or(p.ctx.Err(), p.pace(p.ctx, len(into))); err != nil {
		return 0, err
	}
	return p.ReaderAt.ReadAt(into, offset)
}
