package sim

import (
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
	"kestrelsound.coop/islandline/internal/lab/disktest"
)

// Where a node keeps things. The store has a file system of its own, because
// Pebble compacts on goroutines whose timing no seed decides.
const (
	logDir   = "/log"
	runDir   = "/run"  // in memory: a power cut empties it
	markDir  = "/mark" // on a second device: it never goes back with the data
	homeDir  = "/home" // stays with the machine when its data is changed
	storeDir = "/store"
)

// A disk is a node's storage, which outlives its boots.
type disk struct {
	log, store *vfs.MemFS
	// cache, once a sync has been made to fail, lies over log until the power goes.
	cache *disktest.Cache
	// fuse, if positive, is how many more writes of the log succeed.
	fuse  int
	blown bool
	// rotten means that the store is damaged, and no boot has seen it yet.
	rotten bool
	// foreign means that the data is another node's, or of another lineage.
	foreign bool
	// outdated means that the data lacks a write that the node acted on, and no boot has seen it yet.
	outdated bool
}

// An image is a copy of files, by name.
type image map[string][]byte

// A backup is a copy of a node's data, without its marks.
type backup struct {
	log, store image
	rotten     bool
	foreign    bool
	// writes is as in its member when the copy was made, if that is known.
	writes int
}

// fused returns the log's file system, which fails once the fuse has burnt down.
func (d *disk) fused() vfs.FS {
	return errorfs.Wrap(d.cached(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if d.fuse > 0 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			d.fuse--
			d.blown = d.fuse == 0
		}
		if d.blown {
			return errorfs.ErrInjected
		}
		return nil
	}))
}

// survivors returns what a disk holds after its process has died. If the power
// went too, each unsynced sector and directory has reached the disk or not, by chance.
func (w *world) survivors(d *disk, powerCut bool) *disk {
	// A process that is killed leaves the page cache behind, still unsynced.
	after := &disk{log: d.log, store: d.store.CrashClone(vfs.CrashCloneCfg{}), rotten: d.rotten, foreign: d.foreign, outdated: d.outdated}
	if !powerCut {
		after.cache = d.cache
		return after
	}
	luck := pick(w, 0, 0, 50, 90)
	for _, dir := range []string{logDir, markDir} {
		if w.chance(luck) {
			_ = raftlog.SyncDir(d.log, dir) // It may not exist.
		}
	}
	written, synced := w.photograph(d.log), w.photograph(d.log.CrashClone(vfs.CrashCloneCfg{}))
	// A new name may get there alone too, and then brings all that was synced under it.
	for _, dir := range []string{logDir, markDir} {
		_ = raftlog.SyncDir(d.log, dir)
	}
	named := w.photograph(d.log.CrashClone(vfs.CrashCloneCfg{}))
	for _, name := range slices.Sorted(maps.Keys(named)) {
		if _, exists := synced[name]; !exists && w.chance(luck) {
			synced[name] = named[name]
		}
	}
	for _, name := range slices.Sorted(maps.Keys(synced)) {
		synced[name] = w.tear(synced[name], written[name], luck)
	}
	after.log = w.develop(synced.without(runDir))
	return after
}

func (w *world) tear(synced, written []byte, luck int) []byte {
	const sector = 512
	for at := 0; at < len(written); at += sector {
		end := min(at+sector, len(written))
		if end <= len(synced) && slices.Equal(synced[at:end], written[at:end]) || !w.chance(luck) {
			continue
		}
		synced = append(synced, make([]byte, max(0, end-len(synced)))...)
		copy(synced[at:], written[at:end])
	}
	return synced
}

func (w *world) copyData(d *disk) *backup {
	return &backup{
		log:     w.photograph(d.log.CrashClone(vfs.CrashCloneCfg{})).without(runDir).without(markDir).without(homeDir),
		store:   w.photograph(d.store.CrashClone(vfs.CrashCloneCfg{})),
		rotten:  d.rotten,
		foreign: d.foreign,
	}
}

// swapData returns the disk with other data, and the marks that it had.
func (w *world) swapData(d *disk, data *backup) *disk {
	files := w.photograph(d.log).without(logDir)
	maps.Copy(files, data.log)
	return &disk{log: w.develop(files), store: w.develop(data.store), rotten: data.rotten, foreign: data.foreign}
}

func (i image) without(dir string) image {
	maps.DeleteFunc(i, func(name string, _ []byte) bool { return strings.HasPrefix(name, dir+"/") })
	return i
}

// photograph copies a file system that nobody is writing. A running store deletes tables at any moment, so clone its disk first.
func (w *world) photograph(fs vfs.FS) image {
	for _, r := range w.regions {
		for _, m := range r.members {
			if m.boot != nil && fs == vfs.FS(m.disk.store) {
				w.fail("the simulation copies the running store of %v", m)
			}
		}
	}
	files := image{}
	for dirs := []string{logDir, runDir, markDir, homeDir, storeDir}; len(dirs) > 0; dirs = dirs[1:] {
		dir := dirs[0]
		names, _ := fs.List(dir) // A missing directory has no files.
		for _, name := range names {
			file, err := fs.Open(path.Join(dir, name))
			w.must(err, "copying a disk")
			if info, _ := file.Stat(); info.IsDir() {
				dirs = append(dirs, path.Join(dir, name))
			} else {
				files[path.Join(dir, name)], err = io.ReadAll(file)
			}
			w.must(errors.Join(err, file.Close()), "copying a disk")
		}
	}
	return files
}

// develop returns a file system that holds the image, all synced.
func (w *world) develop(files image) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	for name, data := range files {
		w.must(fs.MkdirAll(path.Dir(name), 0o700), "filling a disk")
		file, err := fs.Create(name, vfs.WriteCategoryUnspecified)
		w.must(err, "filling a disk")
		_, err = file.Write(slices.Clone(data))
		w.must(errors.Join(err, file.Close()), "filling a disk")
	}
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}
