package backup

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/store/volume"
)

const (
	idsDir     = "ids"
	volumesDir = "volumes"
	stateForm  = "state-%08d.age"
)

func stateName(number int) string { return fmt.Sprintf(stateForm, number) }

func (d Dir) idFilePath(file chunked.File) string { return d.path(idFileName(file)) }

func (d Dir) volumePath(label volume.Label) string { return d.path(volumeName(label)) }

func (d Dir) lackPath(label volume.Label) string {
	return strings.TrimSuffix(d.volumePath(label), ".age") + ".lost"
}

// ErrEmpty means that no backup has been finished in a directory.
var ErrEmpty = errors.New("it holds no finished backup")

// ErrCutShort means that the newest state has a name and no content.
var ErrCutShort = errors.New("it is empty, as when a drive is pulled during a backup. Delete it, and the backup before it serves")

// A Dir is a directory of one region's backups, all under one set of keys.
type Dir struct {
	FS   vfs.FS
	Path string
	// Key is needed only to read.
	Key Key
	// Recipients are those to whom Add encrypts. The default is Key's public half.
	Recipients Recipients
	// PieceBytes is the length at which a file is continued in another. Zero is the default.
	PieceBytes int64
	// Mounted, if set, fails while Path leads under a bare mount point. A Follower asks before each step.
	Mounted func() error
}

func (d Dir) checkMounted() error {
	if d.Mounted == nil {
		return nil
	}
	return d.Mounted()
}

func (d Dir) path(names ...string) string {
	return d.FS.PathJoin(append([]string{d.Path}, names...)...)
}

func (d Dir) exists(path string) bool {
	_, err := d.FS.Stat(path)
	return err == nil
}

// holds passes over a name with no content, which a drive that was pulled may have.
func (d Dir) holds(path string) bool { return d.exists(path) && !d.isEmpty(path) }

func (d Dir) isEmpty(path string) bool {
	found, err := d.FS.Stat(path)
	return err == nil && found.Size() == 0
}

// states returns their numbers, oldest first.
func (d Dir) states() ([]int, error) { return numbered[int](d, stateForm) }

// numbered returns, in order, the numbers of the files whose names have a form.
func numbered[Number int | uint64](d Dir, form string, under ...string) (numbers []Number, err error) {
	names, err := d.FS.List(d.path(under...))
	for _, name := range names {
		var number Number
		if _, err := fmt.Sscanf(name, form, &number); err == nil && name == fmt.Sprintf(form, number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// A Backup is one that was finished. Its state has been checked, and its files are as they are read.
type Backup struct {
	store.SnapshotInfo
	dir    Dir
	number int
	// endNoted means that it is the base of a follower that notes how far its log reaches, or may be.
	endNoted bool
}

// Newest returns the last backup that was finished, or ErrEmpty. It never falls back on
// an older one, which would forget payments without anyone having chosen to.
func (d Dir) Newest() (*Backup, error) {
	numbers, err := d.states()
	if err != nil {
		return nil, err
	}
	if len(numbers) == 0 {
		return nil, fmt.Errorf("%s: %w", d.Path, ErrEmpty)
	}
	return d.open(slices.Max(numbers))
}

// CheckOlder reads every state but the newest, with its id files. Their volumes are all among the newest's.
func (d Dir) CheckOlder() error {
	numbers, err := d.states()
	if err != nil || len(numbers) == 0 {
		return err
	}
	for _, number := range numbers[:len(numbers)-1] {
		if err := d.check(number); err != nil {
			return fmt.Errorf("%s: %w", stateName(number), err)
		}
	}
	return nil
}

func (d Dir) check(number int) error {
	b, err := d.open(number)
	if err != nil {
		return err
	}
	hot := b.WithoutHistory()
	defer hot.Close()
	_, err = store.VerifySnapshot(bufio.NewReader(hot))
	return err
}

func (d Dir) open(number int) (_ *Backup, err error) {
	b := &Backup{dir: d, number: number}
	if path := d.path(stateName(b.number)); d.isEmpty(path) {
		return nil, fmt.Errorf("%s: %w", path, ErrCutShort)
	}
	rows := b.rows()
	defer rows.Close()
	b.SnapshotInfo, err = store.VerifyRows(rows)
	if rows.failure != nil {
		return nil, rows.failure
	}
	var summary Summary
	if d.readNote(summaryName(number), &summary) == nil {
		b.endNoted = summary.Checksum != nil
	} else { // Only that tells a nightly backup from what is left of a follower's copy. The release of level 1 wrote none.
		b.endNoted = b.Level > charter.Level1 || d.exists(d.path(logDir))
	}
	for _, label := range b.Volumes {
		if d.exists(d.lackPath(label)) && !d.holds(d.volumePath(label)) {
			goWithout(&b.SnapshotInfo, label)
		}
	}
	return b, err
}

func (b *Backup) rows() *decrypter { return b.dir.decrypt(b.dir.path(stateName(b.number))) }

// Whole returns the backup as a snapshot, which the reader must check. That names any volumes that it Lacks.
func (b *Backup) Whole() io.ReadCloser { return b.snapshot(true) }

// WithoutHistory is Whole with no closed volume: all that a region needs to take payments.
func (b *Backup) WithoutHistory() io.ReadCloser { return b.snapshot(false) }

// Volume returns the file of one of the backup's Volumes, which the reader must check.
func (b *Backup) Volume(label volume.Label) io.ReadCloser {
	return b.dir.decrypt(b.dir.volumePath(label))
}

func (b *Backup) snapshot(history bool) io.ReadCloser {
	s := new(snapshot)
	part := func(file io.ReadCloser) io.Reader {
		s.parts = append(s.parts, file)
		return file
	}
	idFileOf := func(file chunked.File) io.Reader { return part(b.dir.decrypt(b.dir.idFilePath(file))) }
	volumeOf := func(label volume.Label) io.Reader {
		if !history || slices.Contains(b.Lacks, label.Number) {
			return nil
		}
		return part(b.Volume(label))
	}
	s.Reader = store.Assemble(b.SnapshotInfo, part(b.rows()), idFileOf, volumeOf)
	return s
}

type snapshot struct {
	io.Reader
	parts []io.Closer
}

func (s *snapshot) Close() (err error) {
	for _, part := range s.parts {
		err = errors.Join(err, part.Close())
	}
	return err
}
