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

	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/internal/sys/durable"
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

// Add makes a backup, and the directory if need be. If there is an earlier backup, follows has its say before
// anything is added, and the new one must continue its history. Whatever fails, the earlier ones are as they were.
func (d Dir) Add(from Source, follows func(next, last store.SnapshotInfo) error) (Added, error) {
	if d.Recipients == nil {
		d.Recipients = d.Key.Recipients()
	}
	unlock, err := d.prepare()
	if err != nil {
		return Added{}, err
	}
	defer unlock.Close()
	increment := new(counter)
	number, next, err := d.add(d.Recipients.ID(), func(held store.Held, last *Summary) (next Summary, err error) {
		stream, err := from(held)
		if err != nil {
			return next, err
		}
		defer stream.Close()
		increment.Reader = stream
		next.SnapshotInfo, err = encryption{d.Recipients, increment, held, last, follows, d.receive}.run()
		return next, err
	})
	if err != nil {
		return Added{}, err
	}
	return Added{&Backup{SnapshotInfo: next.SnapshotInfo, dir: d, number: number}, increment.bytes}, nil
}

// add makes a backup of the files that fetch gives to receive, and returns its number.
func (d Dir) add(keyID string, fetch func(held store.Held, last *Summary) (Summary, error)) (number int, next Summary, err error) {
	defer d.removePartials()
	if err := d.settle(); err != nil {
		return 0, next, err
	}
	if err := d.claim(keyID); err != nil {
		return 0, next, err
	}
	before, last, err := d.last()
	if err != nil {
		return 0, next, err
	}
	held, err := d.held(last)
	if err == nil {
		next, err = fetch(held, last)
	}
	if err == nil {
		err = d.finish(before+1, next)
	}
	if err == nil && last != nil {
		d.prune(before, *last, next)
	}
	return before + 1, next, err
}

// receive keeps one encrypted file. The state waits for its name until all the others have theirs.
func (d Dir) receive(name string, write func(io.Writer) error) error {
	if name == partialState {
		return d.create(partialState, write)
	}
	return d.put(d.path(name), write)
}

func (d Dir) finish(number int, next Summary) error {
	if err := d.checkHolds(next.SnapshotInfo); err != nil {
		return err
	}
	if err := d.noteLacks(next.SnapshotInfo); err != nil {
		return err
	}
	next.Digest = 0 // It is a sum over rows, so two of them would tell what changed between.
	if err := d.put(d.path(summaryName(number)), note(next)); err != nil {
		return err
	}
	return d.name(partialState, d.path(stateName(number)))
}

// prepare takes a directory that is new, empty or one of backups, and locks it.
func (d Dir) prepare() (io.Closer, error) {
	names, err := d.contents()
	if err != nil {
		return nil, err
	}
	if slices.Contains(names, logDir) || d.IsFollowers() {
		return nil, errors.New("it is a follower's copy, and a backup needs a directory of its own")
	}
	// Some tools copy no empty folder, so the note of its keys vouches for a directory too.
	if len(names) > 0 && !slices.Contains(names, volumesDir) && !slices.Contains(names, keyIDName) || d.isForeign() {
		return nil, errors.New("it holds other things than backups")
	}
	if err := d.makeDirs(volumesDir, idsDir); err != nil {
		return nil, err
	}
	return d.lock(lockName)
}

// systemNames are what a drive holds just for having been formatted, or plugged in.
var systemNames = []string{"lost+found", "System Volume Information", "$RECYCLE.BIN", ".fseventsd", ".Spotlight-V100", ".Trashes", ".DS_Store"}

// contents lists a directory that may have yet to be made.
func (d Dir) contents() ([]string, error) {
	if _, err := d.FS.Stat(d.FS.PathDir(d.Path)); err != nil {
		return nil, err // It may be a drive that is not mounted.
	}
	if found, err := d.FS.Stat(d.Path); err == nil && !found.IsDir() {
		return nil, errors.New("it is a file, and backups are kept in a directory")
	}
	names, err := d.FS.List(d.Path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(systemNames, name) }), nil
}

func (d Dir) makeDirs(names ...string) error {
	for _, name := range names {
		if err := durable.MakeDir(d.FS, d.path(name), 0o700); err != nil {
			return err
		}
	}
	return nil
}

func (d Dir) lock(name string) (io.Closer, error) {
	lock, err := d.FS.Lock(d.path(name))
	if err != nil {
		return nil, fmt.Errorf("another backup may be under way there: %w", err)
	}
	return lock, nil
}

func (d Dir) removePartials() error {
	names, err := d.FS.List(d.Path)
	slices.Sort(names)
	for _, name := range names {
		if strings.HasPrefix(name, partialState) || strings.HasPrefix(name, partialFile) {
			err = errors.Join(err, durable.Remove(d.FS, d.path(name)))
		}
	}
	return err
}

// encryptedFiles returns the paths of the states, id files and volumes.
func (d Dir) encryptedFiles() (paths []string, err error) {
	for _, dir := range []string{idsDir, volumesDir} {
		files, err := d.files(dir)
		if err != nil {
			return nil, err
		}
		paths = append(paths, slices.Sorted(maps.Keys(files))...)
	}
	numbers, err := d.states()
	for _, number := range numbers {
		paths = append(paths, d.path(stateName(number)))
	}
	return paths, err
}

// settle finishes what an interrupted run left. One that was killed may have named a file and
// not synced it since. One whose drive was pulled may have left a name with no content.
func (d Dir) settle() error {
	paths, err := d.encryptedFiles()
	if err := errors.Join(err, d.removePartials()); err != nil {
		return err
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

// held leaves out the volume that was open in the last backup, even if an interrupted run
// brought it. Only while it is in the clear can it be compared with what that backup has of it.
func (d Dir) held(last *Summary) (store.Held, error) {
	held := store.Held{}
	for _, dir := range []string{idsDir, volumesDir} {
		files, err := d.files(dir)
		if err != nil {
			return nil, err
		}
		for path, hash := range files {
			if last == nil || !strings.HasPrefix(path, d.path(volumePrefix(last.openVolume()))) {
				held[hash] = true
			}
		}
	}
	return held, nil
}

// checkHolds looks for each file under its own name, since one that is held may have been renamed.
func (d Dir) checkHolds(next store.SnapshotInfo) error {
	for _, file := range next.IDFiles {
		if _, err := d.FS.Stat(d.idFilePath(file)); err != nil {
			return err
		}
	}
	for _, label := range next.Volumes {
		if _, err := d.FS.Stat(d.volumePath(label)); err != nil && !slices.Contains(next.Lacks, label.Number) {
			return err
		}
	}
	return nil
}

// noteLacks leaves a note for each volume that the backup lacks, and for no other.
// A volume that is absent with no note is damage, and a restore stops at it.
func (d Dir) noteLacks(next store.SnapshotInfo) (err error) {
	for _, label := range next.Volumes {
		path := d.lackPath(label)
		lacks, noted := slices.Contains(next.Lacks, label.Number), d.exists(path)
		switch {
		case lacks && noted:
			err = durable.Sync(d.FS, path) // A run that was killed may have left it.
		case lacks:
			err = d.put(path, note("no node had this volume"))
		case noted:
			err = durable.Remove(d.FS, path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// prune deletes what only backups before the last two needed. What it fails to is left for the next.
func (d Dir) prune(lastNumber int, last, next Summary) {
	numbers, err := d.states()
	for _, number := range numbers {
		if number < lastNumber {
			err = errors.Join(err, d.remove(d.path(summaryName(number))), d.remove(d.path(stateName(number))))
		}
	}
	if err != nil {
		return // A state that is still there keeps its files.
	}
	unwanted, _ := d.files(idsDir)
	for _, file := range slices.Concat(last.IDFiles, next.IDFiles) {
		delete(unwanted, d.idFilePath(file))
	}
	for _, path := range slices.Sorted(maps.Keys(unwanted)) {
		_ = d.remove(path)
	}
}
