// Package watchfs notices when files are taken from under the process that keeps them.
//
// A file that has been deleted, replaced or unmounted can still be written and
// synced through its open handle, without error, and will be gone at the next
// start. So an [FS] remembers which file each name led to, and looks again.
package watchfs

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An FS is the real file system. It watches the files that are written through
// it, and their directories.
//
// Once one is lost it changes nothing more, since the names may now lead to
// somebody else's files. Its error then wraps syscall.ESTALE, as does that of any
// call which finds no such file.
type FS struct {
	vfs.FS

	mu      sync.Mutex
	watched map[string]watched
	lost    error
}

type watched struct {
	identity fs.FileInfo
	size     int64 // it is at least this long
	handle   *file // if it was opened to be written in place
	// busy is set while this process is itself changing the name.
	busy bool
}

// New returns an FS that also watches the files which are now in dirs.
func New(dirs ...string) *FS {
	f := &FS{FS: vfs.Default, watched: map[string]watched{}}
	for _, dir := range dirs {
		entries, _ := os.ReadDir(dir) // Whoever opens it will meet the error.
		for _, entry := range entries {
			f.watch(filepath.Join(dir, entry.Name()))
		}
	}
	return f
}

// Check looks at every watched file, and returns an error if any has been lost.
func (f *FS) Check() error {
	f.mu.Lock()
	paths := slices.Collect(maps.Keys(f.watched))
	f.mu.Unlock()
	return f.check(paths...)
}

// check holds no lock while it asks the disk, so that a write to the log never
// waits for another file.
func (f *FS) check(paths ...string) error {
	for _, path := range paths {
		want := f.lookUp(path)
		if want.identity == nil || want.busy {
			continue
		}
		if how := want.compare(path); how != "" {
			f.lose(path, want, how)
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.lost
}

// compare says what has happened to a file, if anything.
func (w watched) compare(path string) string {
	now, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return "deleted, moved or unmounted"
	case err != nil:
		return fmt.Sprintf("put out of reach (%v)", err)
	case !os.SameFile(w.identity, now):
		return "replaced"
	case now.Size() < w.size:
		return "cut short"
	}
	return ""
}

// lose records a loss, unless this process has changed the name since want was true.
func (f *FS) lose(path string, want watched, how string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := f.watched[path]
	if f.lost == nil && now.identity == want.identity && !now.busy {
		f.lost = fmt.Errorf("%s was %s while the node ran: %w", path, how, syscall.ESTALE)
	}
}

func (f *FS) lookUp(path string) watched {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.watched[path]
}

func (f *FS) update(path string, change func(*watched)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	w := f.watched[path]
	change(&w)
	if w == (watched{}) {
		delete(f.watched, path)
	} else {
		f.watched[path] = w
	}
}

// watch takes a name as it now is, or forgets it if it leads nowhere.
func (f *FS) watch(path string) {
	var found watched
	if info, err := os.Stat(path); err == nil {
		found.identity = info
		if !info.IsDir() {
			found.size = info.Size()
		}
	}
	f.update(path, func(w *watched) { *w = found })
}
