package archive_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelsound.coop/islandline/internal/store/archive"
)

func (n *node) expectCount(copies int, short bool) {
	n.Helper()
	for _, label := range n.books.Volumes()[:len(oldest)] {
		if n.CopiesOf(label) != copies || n.IsShort(label) != short {
			n.Fatalf("volume %d has %d copies, and short is %v; want %d and %v", label.Number, n.CopiesOf(label), n.IsShort(label), copies, short)
		}
	}
}

func (n *node) emptyDrive(dir string) {
	must(0, errors.Join(n.disk.RemoveAll(dir+"/islandline-archive"), archive.Init(n.disk, dir)))
}

func (n *node) copyByHand(from, to string) {
	for _, number := range oldest {
		file := must(n.disk.Create(n.copyOf(int(number), to), ""))
		must(io.Copy(file, must(n.disk.Open(n.copyOf(int(number), from)))))
		must(0, file.Close())
	}
}

// failing has every call under some directories fail.
func (n *node) failing(err error, under ...string) {
	n.inject(func(op errorfs.Op) error {
		if slices.ContainsFunc(under, func(dir string) bool { return strings.HasPrefix(op.Path, dir) }) {
			return err
		}
		return nil
	})
}

func (n *node) restart() *node {
	must(0, n.books.Close())
	return n.after(n.disk)
}

func TestOnlyCopiesThatWereReadBackAndAreInReachCount(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*node) *node
		copies int
		short  bool
	}{
		"a restart":         {(*node).restart, 3, false},
		"a drive in a safe": {func(n *node) *node { n.failing(syscall.ESTALE, "/a"); return n }, 2, false},
		"a new drive":       {func(n *node) *node { n.emptyDrive("/a"); return n }, 2, true},
		"a new drive that is filled by hand": {func(n *node) *node {
			n.emptyDrive("/a")
			n.Look()
			n.copyByHand("/b", "/a")
			return n
		}, 2, true},
		"a drive that is changed for its copy while the node is down": {func(n *node) *node {
			n.identities = map[string]string{"/a": "another"}
			return n.restart()
		}, 2, true},
		"a new home": {func(n *node) *node { must(0, n.disk.RemoveAll("/home")); return n.restart() }, 0, true},
		"a peer's word": {func(n *node) *node {
			must(0, n.disk.RemoveAll("/home"))
			n = n.restart()
			n.failing(syscall.ESTALE, dirs...)
			n.Look()
			for _, label := range must(n.books.LackedVolumes()) {
				if !n.Adopt(label) {
					n.Fatal("it takes no word")
				}
			}
			return n.restart()
		}, 0, true},
		"the empty notes of release 0.4": {func(n *node) *node { n.emptyNotes(); return n.restart() }, 3, false},
		"a drive that is changed for its copy after an upgrade from 0.4": {func(n *node) *node {
			n.emptyNotes()
			n = n.restart()
			n.identities = map[string]string{"/a": "another"}
			return n.restart()
		}, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t)
			n.tend()
			n = c.change(n)
			n.Look()
			n.expectCount(c.copies, c.short)
			n.fault.Store(nil)
			n.tend()
			n.expectThreeCopies()
			n.restart().expectThreeCopies()
		})
	}
}

func TestARestoredNodeReadsItsOneCopyBackBeforeThatCounts(t *testing.T) {
	n := newNode(t)
	n.tend()
	must(0, errors.Join(n.disk.RemoveAll("/home"), n.disk.RemoveAll("/a"), n.disk.RemoveAll("/b")))
	n.overwrite(n.copyOf(2, "/c"), 9, []byte("rot"))
	n = n.restart()
	n.expectCount(0, true)
	n.tend()
	if labels := n.books.Volumes(); n.CopiesOf(labels[0]) != 1 || n.CopiesOf(labels[1]) != 0 {
		t.Errorf("the sound volume has %d copies, and the rotten one %d", n.CopiesOf(labels[0]), n.CopiesOf(labels[1]))
	}
}

func TestAVolumeIsNotLostWhileACopyMayBeSound(t *testing.T) {
	for name, trouble := range map[string]func(*node){
		"two drives are in a safe, and the third is new": func(n *node) {
			n.emptyDrive("/c")
			n.failing(syscall.ESTALE, "/a", "/b")
		},
		"two are in a safe, and the third has rotted": func(n *node) {
			for _, number := range oldest {
				n.overwrite(n.copyOf(int(number), "/c"), 9, []byte("rot"))
			}
			n.failing(syscall.ESTALE, "/a", "/b")
		},
		"no copy may be opened": func(n *node) {
			n.inject(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpOpen && strings.Contains(op.Path, "islandline-archive/0") {
					return syscall.EACCES
				}
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t)
			n.tend()
			trouble(n)
			for range len(oldest) + 1 { // Each scrubs one.
				n.tend()
			}
			if n.expect(oldest, oldest); n.Failure() == nil {
				t.Error("it raises no alarm")
			}
			n.expectCount(0, true)
			n.fault.Store(nil)
			n.tend()
			n.expectThreeCopies()
		})
	}
}

func TestACallThatHangsOnOneDriveStopsNothingElseAndIsNamed(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]errorfs.OpKind{
		"create": errorfs.OpCreate, "write": errorfs.OpFileWrite, "sync": errorfs.OpFileSync, "stat": errorfs.OpStat, "open": errorfs.OpOpen,
		"read": errorfs.OpFileReadAt, "stat of a file": errorfs.OpFileStat, "rename": errorfs.OpRename, "remove": errorfs.OpRemove, "list": errorfs.OpList,
	} {
		n := newNode(t, func(n *node) { n.others = []string{"/x"} })
		must(0, errors.Join(n.disk.MkdirAll("/x", 0o700), archive.Init(n.disk, "/x")))
		must(0, must(n.disk.Create("/x/islandline-archive/me.partial-old", "")).Close())
		n.inject(func(op errorfs.Op) error {
			if op.Kind == kind && strings.HasPrefix(op.Path, "/x") {
				<-t.Context().Done()
			}
			return nil
		})
		done := make(chan struct{})
		go func() { // All wait out their patience together.
			defer close(done)
			for len(must(n.books.ArchivedVolumes())) < len(oldest) { // On a starved machine the others may be given up too.
				n.tend()
			}
		}()
		defer func() {
			<-done
			if said := fmt.Sprint(n.OutOfReach()); !strings.Contains(said, "/x: it does not answer") {
				t.Errorf("when a %s hangs, it says %s", name, said)
			}
		}()
	}
}

func TestVerifyCallsNoCopyDamagedThatItCouldNotRead(t *testing.T) {
	n := newNode(t)
	n.tend()
	n.overwrite(n.copyOf(3, "/a"), 9, []byte("rot"))
	refusing := errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Path == n.copyOf(2, "/a") {
			return syscall.EACCES
		}
		return nil
	}))
	sound, damaged, err := archive.Verify(t.Context(), refusing, "/a")
	unreadable, _ := errors.AsType[archive.Unreadable](err)
	if got := fmt.Sprint(sound[0], unreadable.Volumes[0], damaged[0]); got != "[1] [2] [3]" || !errors.Is(unreadable.Cause, fs.ErrPermission) {
		t.Errorf("the sound, the unreadable and the damaged are %s, with error %v", got, err)
	}
}

func (n *node) emptyNotes() {
	for _, name := range must(n.disk.List("/home/notes")) {
		must(0, must(n.disk.Create("/home/notes/"+name, "")).Close())
	}
}

func TestDrivesInASafeStandForNoVolumeThatWentToOthers(t *testing.T) {
	for name, identities := range map[string]map[string]string{"emptied": nil, "replaced": {"/a": "new", "/b": "new", "/c": "new"}} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t, func(n *node) { n.others = []string{"/x", "/y", "/z"} })
			n.tend()
			n.identities = identities
			for _, dir := range dirs {
				n.emptyDrive(dir)
			}
			for range 2 {
				if n.tend(); n.Failure() == nil {
					t.Error("it raises no alarm")
				}
				n.expectCount(0, true)
				n.expect(oldest, oldest) // Nor is it lost, until those have answered.
				must(0, n.books.Close())
				n.start()
			}
		})
	}
}

func TestWhatARestoredNodeReadOnTwoDrivesIsNotLostWhenTheyAreUnplugged(t *testing.T) {
	n := newNode(t)
	n.tend()
	must(0, errors.Join(n.disk.RemoveAll("/home"), n.disk.RemoveAll("/c")))
	n = n.restart()
	n.tend()
	n.expectCount(2, false)
	must(0, errors.Join(n.disk.RemoveAll("/a"), n.disk.RemoveAll("/b")))
	n = n.restart()
	n.tend()
	n.expect(oldest, oldest)
}
