package backup

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/internal/durable"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/store/volume"
)

const (
	lockName = "lock"
	// A state and a file have these names until they are whole.
	partialState = "state.partial"
	partialFile  = "file.partial"
)

// A Source returns an increment: a snapshot without the files that are held.
type Source func(store.Held) (io.ReadCloser, error)

// An Added is a backup that has just been made.
type Added struct {
	*Backup
	// Written counts the bytes of the rows and files that were new, before encryption.
	Written int64
}

// ErrOtherHistory means that the region's history does not continue that of the newest backup.
var ErrOtherHistory = errors.New("the node that answered has another history than this backup, which is evidence: keep it")

// Add makes a backup, and the directory if need be. If there is an earlier backup, follows has its say before
// anything is added, and the new one must continue its history. Whatever fails, the earlier ones are as they were.
func (d Dir) Add(from Source, follows func(next, last store.SnapshotInfo) error) (Added, error) {
	unlock, err := d.prepare()
	if err != nil {
		return Added{}, err
	}
	defer unlock.Close()
	defer d.FS.Remove(d.path(partialState))
	defer d.FS.Remove(d.path(partialFile))
	if err := d.settle(); err != nil {
		return Added{}, err
	}
	last, err := d.Newest()
	if errors.Is(err, ErrEmpty) {
		err = d.checkKey()
	}
	if err != nil {
		return Added{}, err
	}
	held, err := d.held()
	if err != nil {
		return Added{}, err
	}
	stream, err := from(held)
	if err != nil {
		return Added{}, err
	}
	defer stream.Close()
	increment := &counter{Reader: stream}

	next := &Backup{dir: d, number: 1}
	var earlier store.Ending
	if last != nil {
		earlier = last.Ending
	}
	var begins bool
	err = d.encrypt(d.path(partialState), func(w io.Writer) (err error) {
		next.SnapshotInfo, begins, err = store.VerifyRowsAfter(io.TeeReader(increment, w), earlier)
		return err
	})
	if err == nil && last != nil {
		next.number = last.number + 1
		err = follows(next.SnapshotInfo, last.SnapshotInfo)
	}
	if err == nil && last != nil && !next.mayContinue(last, begins) {
		err = ErrOtherHistory
	}
	if err == nil {
		err = next.takeFiles(increment, held)
	}
	if err == nil && last != nil {
		err = next.checkOutdates(last)
	}
	if err == nil {
		err = next.noteLacks()
	}
	if err == nil {
		err = d.name(partialState, d.path(stateName(next.number)))
	}
	if err != nil {
		return Added{}, err
	}
	if last != nil {
		d.prune(last, next)
	}
	return Added{next, increment.bytes}, nil
}

// prepare takes a directory that is new, empty or one of backups, and locks it.
func (d Dir) prepare() (io.Closer, error) {
	parent := d.FS.PathDir(d.Path)
	if _, err := d.FS.Stat(parent); err != nil {
		return nil, err // It may be a drive that is not mounted.
	}
	if found, err := d.FS.Stat(d.Path); err == nil && !found.IsDir() {
		return nil, errors.New("it is a file, and backups are kept in a directory")
	}
	names, err := d.FS.List(d.Path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if len(names) > 0 && !slices.Contains(names, volumesDir) || slices.Contains(names, volumesDir) && d.isForeign() {
		return nil, errors.New("it holds other things than backups")
	}
	for _, dir := range []string{volumesDir, idsDir} {
		if err := durable.MakeDir(d.FS, d.path(dir), 0o700); err != nil {
			return nil, err
		}
	}
	lock, err := d.FS.Lock(d.path(lockName))
	if err != nil {
		return nil, fmt.Errorf("another backup may be under way there: %w", err)
	}
	return lock, nil
}

// settle finishes what an interrupted run left. One that was killed may have named a file and
// not synced it since. One whose drive was pulled may have left a name with no content.
func (d Dir) settle() error {
	numbers, err := d.states()
	if err != nil {
		return err
	}
	var paths []string
	for _, dir := range []string{idsDir, volumesDir} {
		files, err := d.files(dir)
		if err != nil {
			return err
		}
		paths = slices.AppendSeq(paths, maps.Keys(files))
	}
	for _, number := range numbers {
		paths = append(paths, d.path(stateName(number)))
	}
	for _, path := range paths {
		if d.isEmpty(path) {
			err = durable.Remove(d.FS, path)
		} else {
			err = durable.SyncFile(d.FS, path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isForeign tells a node's store, which has directories of the same names.
func (d Dir) isForeign() bool {
	names, _ := d.FS.List(d.path(volumesDir))
	return slices.ContainsFunc(names, func(name string) bool {
		return strings.HasSuffix(name, ".vol") || strings.HasSuffix(name, ".open")
	})
}

// files returns the hash of each that one of the two directories has, by its path.
func (d Dir) files(dir string) (map[string]volume.Hash, error) {
	names, err := d.FS.List(d.path(dir))
	files := map[string]volume.Hash{}
	for _, name := range names {
		digits, ours := strings.CutSuffix(name[strings.LastIndex(name, "-")+1:], ".age")
		hash, err := hex.DecodeString(digits)
		if ours && err == nil && len(hash) == len(volume.Hash{}) && name[0] != '.' {
			files[d.path(dir, name)] = volume.Hash(hash)
		}
	}
	return files, err
}

func (d Dir) held() (store.Held, error) {
	held := store.Held{}
	for _, dir := range []string{idsDir, volumesDir} {
		files, err := d.files(dir)
		if err != nil {
			return nil, err
		}
		for _, hash := range files {
			held[hash] = true
		}
	}
	return held, nil
}

// checkKey is for a directory whose first backup was interrupted. To go on under another
// key would make one that neither key could restore.
func (d Dir) checkKey() error {
	for _, dir := range []string{idsDir, volumesDir} {
		files, err := d.files(dir)
		if err != nil {
			return err
		}
		for path := range files {
			file := d.decrypt(path)
			return errors.Join(file.open(), file.Close())
		}
	}
	return nil
}

// takeFiles reads the rest of an increment.
func (b *Backup) takeFiles(from *counter, held store.Held) error {
	take := func(file chunked.File, path string) error {
		if held[file.Hash] {
			_, err := b.dir.FS.Stat(path) // It may have been renamed.
			return err
		}
		err := b.dir.encrypt(b.dir.path(partialFile), func(w io.Writer) error { return file.Check(io.TeeReader(from, w)) })
		if err != nil {
			return err
		}
		return b.dir.name(partialFile, path)
	}
	for _, file := range b.IDFiles {
		if err := take(file, b.dir.idFilePath(file)); err != nil {
			return err
		}
	}
	for _, label := range b.Volumes {
		if !held[label.Root] {
			follows, err := store.VolumeFollows(from.Reader)
			if err != nil {
				return err
			}
			if !follows {
				b.goWithout(label)
				continue
			}
		}
		if err := take(label.File(), b.dir.volumePath(label)); err != nil {
			return err
		}
	}
	return nil
}

// mayContinue goes by the rows alone. They cannot tell of a volume that has been closed since the last backup.
func (b *Backup) mayContinue(last *Backup, openVolumeBegins bool) bool {
	closed := len(last.Volumes)
	if len(b.Volumes) < closed || !slices.Equal(b.Volumes[:closed], last.Volumes) {
		return false
	}
	return len(b.Volumes) > closed || openVolumeBegins
}

// checkOutdates returns an error unless the last backup may in time be pruned for this one.
// A state holds the volume that was open, and so may have all that is left of it.
func (b *Backup) checkOutdates(last *Backup) error {
	open := uint64(len(last.Volumes)) + 1
	if slices.Contains(b.Lacks, open) {
		return fmt.Errorf("no node in reach has volume %d, and this backup may have all that is left of it: keep it", open)
	}
	if len(b.Volumes) == len(last.Volumes) {
		return nil
	}
	label := b.Volumes[open-1]
	file := b.Volume(label)
	defer file.Close()
	begins, err := last.Ending.Begins(label, file)
	if err == nil && !begins {
		return ErrOtherHistory
	}
	return err
}

// noteLacks leaves a note for each volume that the backup lacks, and for no other.
// A volume that is absent with no note is damage, and a restore stops at it.
func (b *Backup) noteLacks() (err error) {
	for _, label := range b.Volumes {
		note := b.dir.lackPath(label)
		lacks, noted := slices.Contains(b.Lacks, label.Number), b.dir.exists(note)
		switch {
		case lacks && noted:
			err = durable.Sync(b.dir.FS, note) // A run that was killed may have left it.
		case lacks:
			err = b.dir.writeNote(note)
		case noted:
			err = durable.Remove(b.dir.FS, note)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d Dir) writeNote(path string) error {
	if err := d.encrypt(d.path(partialFile), func(io.Writer) error { return nil }); err != nil {
		return err
	}
	return d.name(partialFile, path)
}

// name makes a synced file count, durably.
func (d Dir) name(partial, path string) error {
	return durable.Rename(d.FS, d.path(partial), path)
}

// prune deletes what only backups before the last two needed. What it fails to is left for the next.
func (d Dir) prune(last, next *Backup) {
	numbers, err := d.states()
	for _, number := range numbers {
		if number < last.number {
			err = errors.Join(err, durable.Remove(d.FS, d.path(stateName(number))))
		}
	}
	if err != nil {
		return // A state that is still there keeps its files.
	}
	unwanted, _ := d.files(idsDir)
	for _, file := range slices.Concat(last.IDFiles, next.IDFiles) {
		delete(unwanted, d.idFilePath(file))
	}
	for path := range unwanted {
		_ = durable.Remove(d.FS, path)
	}
}

type counter struct {
	io.Reader
	bytes int64
}

func (c *counter) Read(into []byte) (int, error) {
	n, err := c.Reader.Read(into)
	c.bytes += int64(n)
	return n, err
}
