package disktest

import (
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Ruined is the content of a file whose clusters have been freed, or belong to another too.
const Ruined = "(ruined)"

// An Image is the content of each file that a cut leaves, by its path.
type Image map[string]string

// A Stick watches a directory, and knows what a drive would hold of it if it were pulled.
//
// It follows Linux's FAT driver. A directory entry says where a file's content is, and is
// filled in only when that file is synced. So after a rename it still describes the file that
// was replaced, or nothing, and the replaced file's clusters are freed once nobody has it open.
//
// It sees syncs, renames and removals, and reads the rest from the directory, which may
// therefore be written by other ways too. It is for one goroutine.
type Stick struct {
	vfs.FS
	// Step, if set, is called before each sync, rename and removal.
	Step func()

	root     string
	entries  Image             // what each entry describes in memory
	written  Image             // and on the drive
	synced   Image             // each file's content at its last sync, under its present name
	dirs     map[string]bool   // those whose names are on the drive
	open     map[string]*int   // how many handles each file has
	replaced map[string]*int   // the handles of the file that a stale entry describes
	former   map[string]string // a file's last name, while the drive still has that
}

// NewStick returns a stick that holds all that is under root now.
func NewStick(disk vfs.FS, root string) *Stick {
	s := &Stick{
		FS: disk, root: root, entries: Image{}, dirs: map[string]bool{root: true},
		open: map[string]*int{}, replaced: map[string]*int{}, former: map[string]string{},
	}
	s.walk(root, func(path string, isDir bool) {
		if isDir {
			s.dirs[path] = true
		} else {
			s.entries[path] = s.read(path)
		}
	})
	s.written = maps.Clone(s.entries)
	s.synced = maps.Clone(s.entries)
	return s
}

// Pull returns what a cut at this moment may leave: only what was synced; that and every
// directory, as the kernel may write them unasked; and what a journal would keep, which is
// every name, with its content as last synced.
func (s *Stick) Pull() []Image {
	least, flushed, journalled := Image{}, Image{}, Image{}
	for path, content := range s.written {
		if s.reachable(filepath.Dir(path)) {
			least[path] = content
		}
	}
	s.walk(s.root, func(path string, isDir bool) {
		if !isDir {
			flushed[path] = s.entries[path]
			journalled[path] = s.synced[path]
		}
	})
	for _, image := range []Image{least, flushed} {
		for path, handles := range s.replaced {
			if image[path] != "" && *handles == 0 {
				image[path] = Ruined
			}
		}
	}
	for path, former := range s.former {
		if s.replaced[path] == nil && least[path] != "" && least[former] != "" {
			least[path] = Ruined
		}
	}
	return []Image{least, flushed, journalled}
}

func (s *Stick) reachable(dir string) bool {
	return dir == s.root || s.dirs[dir] && s.reachable(filepath.Dir(dir))
}

func (s *Stick) Rename(from, to string) error {
	s.step()
	if err := s.FS.Rename(from, to); err != nil {
		return err
	}
	s.replaced[to] = s.handles(to)
	delete(s.open, to)
	s.former[to] = from
	s.synced[to] = s.synced[from]
	delete(s.synced, from)
	delete(s.entries, from)
	return nil
}

// Link fails, since FAT has no hard links.
func (s *Stick) Link(from, to string) error {
	return &os.LinkError{Op: "link", Old: from, New: to, Err: syscall.EPERM}
}

func (s *Stick) Remove(path string) error {
	s.step()
	delete(s.synced, path)
	delete(s.entries, path)
	return s.FS.Remove(path)
}

func (s *Stick) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(path, category)
	return s.watch(path, file, err, s.syncFile)
}

func (s *Stick) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(path, options...)
	return s.watch(path, file, err, s.syncFile)
}

func (s *Stick) OpenDir(path string) (vfs.File, error) {
	dir, err := s.FS.OpenDir(path)
	return s.watch(path, dir, err, s.syncDir)
}

func (s *Stick) syncFile(path string) {
	content := s.read(path)
	s.entries[path] = content
	s.written[path] = content
	s.synced[path] = content
	delete(s.replaced, path)
}

func (s *Stick) syncDir(dir string) {
	maps.DeleteFunc(s.written, func(path, _ string) bool { return filepath.Dir(path) == dir })
	maps.DeleteFunc(s.former, func(_, former string) bool { return filepath.Dir(former) == dir })
	s.walk(dir, func(path string, isDir bool) {
		switch {
		case filepath.Dir(path) != dir:
		case isDir:
			s.dirs[path] = true
		default:
			s.written[path] = s.entries[path]
		}
	})
}

func (s *Stick) step() {
	if s.Step != nil {
		s.Step()
	}
}

func (s *Stick) walk(dir string, visit func(path string, isDir bool)) {
	names, _ := s.FS.List(dir)
	for _, name := range names {
		path := filepath.Join(dir, name)
		if found, err := s.FS.Stat(path); err == nil {
			visit(path, found.IsDir())
			if found.IsDir() {
				s.walk(path, visit)
			}
		}
	}
}

func (s *Stick) read(path string) string {
	file, err := s.FS.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	content, _ := io.ReadAll(file)
	return string(content)
}

func (s *Stick) watch(path string, file vfs.File, err error, sync func(path string)) (vfs.File, error) {
	if err != nil || !strings.HasPrefix(path, s.root) {
		return file, err
	}
	*s.handles(path)++
	return &stickFile{File: file, stick: s, path: path, handles: s.handles(path), sync: sync}, nil
}

func (s *Stick) handles(path string) *int {
	if s.open[path] == nil {
		s.open[path] = new(int)
	}
	return s.open[path]
}

type stickFile struct {
	vfs.File
	stick   *Stick
	path    string
	handles *int
	sync    func(path string)
}

func (f *stickFile) Sync() error {
	f.stick.step()
	f.sync(f.path)
	return nil
}

func (f *stickFile) Close() error {
	*f.handles--
	return f.File.Close()
}
