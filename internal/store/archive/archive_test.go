package archive_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/archive"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/order"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

var dirs = []string{"/a", "/b", "/c"}

// A node has a store of four sealed volumes, and keeps one. Each top directory is a device.
type node struct {
	*testing.T
	*archive.Archive
	network    *chartertest.Network
	disk       *vfs.MemFS
	books      *store.Store
	now        time.Time
	others     []string // directories that are named too, and never in reach
	devices    map[string]string
	identities map[string]string
	keepsByAge bool
	// fault sees each operation on the archive's directories and notes.
	fault atomic.Pointer[func(errorfs.Op) error]
}

func newNode(t *testing.T, adjust ...func(*node)) *node {
	n := &node{T: t, network: chartertest.New("archive", 2), disk: vfs.NewCrashableMem(), now: time.Unix(1_800_000_000, 0)}
	for _, change := range adjust {
		change(n)
	}
	for _, dir := range dirs {
		must(0, errors.Join(durable.MakeDir(n.disk, dir, 0o700), archive.Init(n.disk, dir)))
	}
	n.start()
	n.apply(func(l *ledger.Ledger) { l.AddEntropy(ledger.Entropy{}) })
	for range 4 {
		n.closeVolume()
	}
	n.seal()
	return n
}

func (n *node) start() {
	faulty := errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if fault := n.fault.Load(); fault != nil {
			return (*fault)(op)
		}
		return nil
	}))
	disksOf := func(dir string) ([]string, error) { return []string{cmp.Or(n.devices[dir[:2]], dir[:2])}, nil }
	keep := uint64(1)
	if n.keepsByAge {
		keep = 0
	}
	n.Archive = must(archive.Open(archive.Config{
		Settings: archive.Settings{Dirs: slices.Concat(n.others, dirs), Keep: keep}, FS: faulty, NotesDir: "/home/notes", DataDir: "/data", Owner: "me", DisksOf: disksOf,
		IdentityOf: func(dir string) (string, error) { return n.identities[dir[:2]], nil },
	}))
	books := must(store.Open(store.Config{FS: n.disk, Dir: "/data", Charter: n.network.Charter, Region: 1, Memory: store.Tiny, Archive: n.Archive}))
	n.Cleanup(func() { books.Close() })
	n.books = books
}

// after returns the node as it would start on a disk.
func (n *node) after(disk *vfs.MemFS) *node {
	next := &node{T: n.T, network: n.network, disk: disk, now: n.now, identities: n.identities}
	next.start()
	return next
}

func (n *node) inject(fault func(errorfs.Op) error) { n.fault.Store(&fault) }

func (n *node) apply(entry func(*ledger.Ledger)) {
	must(0, n.books.Apply(store.Position{Index: n.books.Applied().Index + 1}, entry))
}

func (n *node) asTrustees(body order.Body) {
	unsigned := order.Order{Network: n.network.Charter.Network, Region: 1, ID: order.NewID(), Body: body}
	n.apply(func(l *ledger.Ledger) {
		if receipt, _, err := l.Apply(charter.TimeOf(n.now), must(unsigned.Sign(n.network.Trustees[:2]...))); err != nil || receipt.Refusal != ledger.Accepted {
			n.Errorf("%s got %+v and %v", body.Kind(), receipt, err)
		}
	})
}

func (n *node) closeVolume() {
	n.asTrustees(order.Issue{Number: uint64(len(n.books.Volumes()) + 1), Amount: 1})
	n.apply(func(l *ledger.Ledger) { l.CloseVolume(l.OpenVolume()) })
}

func (n *node) seal() {
	seal, _ := n.books.OwnSeal(n.network.Charter)
	n.apply(func(l *ledger.Ledger) { must(0, l.ApplySeal(seal.Seal(certificatetest.Sign(n.network, 1, seal)))) })
}

// tend comes when every retry is due, and one volume's scrub.
func (n *node) tend() {
	n.now = n.now.Add(time.Hour)
	n.Tend(n.Context(), n.books, n.now, func() {})
}

func (n *node) readHistory() error {
	return n.books.View(func(view *store.View) error {
		if lines := view.After(charter.Treasury, 0, 100); len(lines) < 4 || lines[3].Balance != 4 {
			n.Errorf("the history is %+v", lines)
		}
		return nil
	})
}

func (n *node) expect(archived, missing []uint64) {
	n.Helper()
	if got := must(n.books.Holdings()); !slices.Equal(got.Archived, archived) || !slices.Equal(got.Missing, missing) || len(got.Corrupt) > 0 {
		n.Fatalf("the store has %+v, want %v archived and %v missing. The archive says %v", got, archived, missing, n.Failure())
	}
	if err := n.readHistory(); (err == nil) != (missing == nil) || err != nil && !errors.Is(err, volume.ErrOutOfReach) {
		n.Fatalf("with %v missing, reading the history gave %v", missing, err)
	}
}

var oldest = []uint64{1, 2, 3}

func (n *node) expectThreeCopies() {
	n.Helper()
	n.expect(oldest, nil)
	for _, dir := range dirs {
		sound, _, err := archive.Verify(n.Context(), n.disk, dir)
		if names := must(n.disk.List(dir + "/islandline-archive")); !slices.Equal(sound[0], oldest) || len(names) != len(oldest) || err != nil {
			n.Fatalf("%s has %v, of which %v are sound (%v)", dir, names, sound, err)
		}
	}
	n.expectCount(archive.Copies, false)
	if n.Failure() != nil || len(must(n.books.Holdings()).Unsecured) > 0 {
		n.Fatalf("the archive says %v, and the store %+v", n.Failure(), must(n.books.Holdings()))
	}
}

func (n *node) copyOf(number int, dir string) string {
	return fmt.Sprintf("%s/islandline-archive/%08d-%x-0.vol", dir, number, n.books.Volumes()[number-1].Root)
}

func (n *node) overwrite(path string, offset int64, data []byte) {
	file := must(n.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
	defer file.Close()
	must(file.WriteAt(slices.Clone(data), offset))
}

func (n *node) volume(number uint64) []byte {
	file := must(n.books.OpenVolume(number))
	defer file.Close()
	return must(io.ReadAll(file))
}

func TestOldVolumesLeaveAndAreStillReadAndBackedUp(t *testing.T) {
	n := newNode(t)
	backUp := func() []byte {
		snapshot := must(n.books.Snapshot())
		defer snapshot.Close()
		var stream bytes.Buffer
		must(snapshot.WriteTo(&stream))
		return stream.Bytes()
	}
	before := backUp()
	n.tend()
	n.expectThreeCopies()
	if names := must(n.disk.List("/data/volumes")); !slices.Equal(names, []string{"00000004.vol"}) {
		t.Errorf("the node still has %v", names)
	}
	if !bytes.Equal(backUp(), before) {
		t.Error("a backup differs from the one before")
	}
}

func TestNothingLeavesWithoutThreeSoundCopiesOnSeparateDevices(t *testing.T) {
	for want, spoil := range map[string]func(*node){
		"/c: it is on the same device as another":         func(n *node) { n.devices = map[string]string{"/c": "/a"} },
		"/b: it is on the same device as the node's data": func(n *node) { n.devices = map[string]string{"/b": "/d"} },
		"/a: it is not mounted":                           func(n *node) { n.disk.RemoveAll("/a/islandline-archive") },
		"/c: no space left": func(n *node) {
			n.inject(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileWrite && strings.HasPrefix(op.Path, "/c") {
					return syscall.ENOSPC
				}
				return nil
			})
		},
		"/b: a file does not match its hash": func(n *node) { // The drive keeps something else than it was given.
			n.inject(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpOpen && strings.HasPrefix(op.Path, "/b/islandline-archive/") {
					n.overwrite(op.Path, 9, []byte("rot"))
				}
				return nil
			})
		},
	} {
		n := newNode(t)
		spoil(n)
		n.tend()
		n.expect(nil, nil)
		if said := fmt.Sprint(n.Failure(), n.OutOfReach()); !strings.Contains(said, want) {
			t.Errorf("it says %q, want %q", said, want)
		}
		n.devices = nil
		n.fault.Store(nil)
		must(0, archive.Init(n.disk, "/a"))
		n.tend()
		n.expectThreeCopies()
	}
}

func TestAVolumeStaysAtLevel1OrWithoutASealOrWithAnImportThatWaits(t *testing.T) {
	n := newNode(t, func(n *node) { n.network.AtLevel1() })
	n.tend()
	n.expect(nil, nil)

	n = newNode(t, func(n *node) { n.network.Charter.InflowCap = 10 })
	source := certificatetest.NewSource(n.network, 2, 1, certificate.Exports)
	source.Export(certificate.Export{Payer: 1, Amount: 11, Made: charter.TimeOf(n.now)})
	n.apply(func(l *ledger.Ledger) {
		must(l.ApplySlice(charter.TimeOf(n.now), source.Slice(0, 1)))
	})
	n.closeVolume()
	n.closeVolume()
	n.seal()
	n.closeVolume()
	n.closeVolume()
	n.tend()
	n.expect([]uint64{1, 2, 3, 4, 6}, nil)
}

func TestAPowerCutAtAnyStepLosesNoVolume(t *testing.T) {
	n := newNode(t)
	cuts := make(chan *vfs.MemFS, 1000)
	n.inject(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cuts <- n.disk.CrashClone(vfs.CrashCloneCfg{})
			must(0, durable.Sync(n.disk, "/data/volumes")) // A deletion may reach the disk at any time.
		}
		return nil
	})
	n.tend()
	close(cuts)
	if len(cuts) < 4*len(dirs)*len(oldest) {
		t.Fatalf("there were only %d steps", len(cuts))
	}
	for disk := range cuts {
		restarted := n.after(disk)
		must(0, restarted.readHistory())
		restarted.tend()
		restarted.expectThreeCopies()
		restarted.books.Close()
	}
}

func TestAnArchiveOutOfReachIsNamedAndIsNoLoss(t *testing.T) {
	n := newNode(t)
	n.tend()
	must(0, n.books.Close())
	n.inject(func(op errorfs.Op) error {
		if strings.Contains(op.Path, "islandline-archive") {
			return syscall.ESTALE
		}
		return nil
	})
	n.start()
	for range 5 {
		n.tend()
	}
	n.expect(oldest, oldest)
	if err := n.readHistory(); !strings.Contains(err.Error(), "volume 3 of the region's history is in the archive") {
		t.Errorf("a read says %v", err)
	}
	if lacked := must(n.books.LackedVolumes()); len(lacked) > 0 || n.Failure() != nil || len(n.OutOfReach()) != len(dirs) {
		t.Errorf("it lacks %v, and says %v and %v", lacked, n.Failure(), n.OutOfReach())
	}
	n.fault.Store(nil)
	n.Look()
	n.expectThreeCopies()
}

func TestADirectoryThatHangsIsPassedOver(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	n.tend()
	var hung atomic.Int32
	n.inject(func(op errorfs.Op) error {
		if strings.HasPrefix(op.Path, "/a") {
			hung.Add(1)
			<-t.Context().Done()
		}
		return nil
	})
	for n.readHistory() != nil { // On a starved machine the others may be given up too.
	}
	n.Look()
	if said := fmt.Sprint(n.OutOfReach()); hung.Load() > 1 || !strings.Contains(said, "/a: it does not answer") {
		t.Errorf("%d calls hang, and it says %s", hung.Load(), said)
	}
}

func TestCopiesThatAreDamagedOrGoneAreMadeAgain(t *testing.T) {
	for name, damage := range map[string]func(*node){
		"rot that a read meets":       func(n *node) { n.overwrite(n.copyOf(1, "/a"), 9, []byte("rot")) },
		"rot that only a scrub finds": func(n *node) { n.overwrite(n.copyOf(2, "/c"), 9, []byte("rot")) },
		"a longer file":               func(n *node) { n.overwrite(n.copyOf(2, "/b"), 9000, []byte("rot")) },
		"an empty file":               func(n *node) { must(n.disk.Create(n.copyOf(3, "/a"), "")).Close() },
		"a new drive": func(n *node) {
			must(0, errors.Join(n.disk.RemoveAll("/b/islandline-archive"), archive.Init(n.disk, "/b")))
		},
		"another history's volume": func(n *node) {
			other := newNode(n.T)
			other.tend()
			n.overwrite(n.copyOf(1, "/a"), 0, must(io.ReadAll(must(other.disk.Open(other.copyOf(1, "/a"))))))
		},
		"rot in all, at different places": func(n *node) {
			for i, offset := range []int64{9, 9, volume.PageBytes + 16} {
				n.overwrite(n.copyOf(1, dirs[i]), offset, []byte("rot"))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t)
			n.tend()
			damage(n)
			n.expect(oldest, nil)
			for range len(oldest) + 1 {
				n.tend()
			}
			n.expectThreeCopies()
		})
	}
}

func TestAVolumeThatNoCopyHasIsLackedUntilABackupBringsIt(t *testing.T) {
	for name, lose := range map[string]func(*node, string){
		"rotted":  func(n *node, path string) { n.overwrite(path, 9, []byte("rot")) },
		"deleted": func(n *node, path string) { n.disk.Remove(path) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t)
			backedUp := n.volume(2)
			n.tend()
			for _, dir := range dirs {
				lose(n, n.copyOf(2, dir))
			}
			if err := n.readHistory(); !errors.Is(err, volume.ErrOutOfReach) {
				t.Fatalf("a read gave %v", err)
			}
			n.tend()
			n.expect([]uint64{1, 3}, []uint64{2})
			if lacked := must(n.books.LackedVolumes()); len(lacked) != 1 || n.books.AdoptArchived(lacked[0]) {
				t.Fatalf("it lacks %v, or takes a peer's word that it does not", lacked)
			}
			must(0, n.books.Close())
			n = n.after(n.disk)
			if n.tend(); !strings.HasPrefix(fmt.Sprint(n.Failure()), "volume 2: ") && name == "deleted" {
				t.Errorf("after a restart it says %v", n.Failure())
			}
			must(0, n.books.ReceiveVolume(2, bytes.NewReader(backedUp)))
			n.tend()
			n.expectThreeCopies()
		})
	}
}

func TestANewDriveIsFilledAtOnceThoughAnotherIsInASafe(t *testing.T) {
	n := newNode(t, func(n *node) { n.others = []string{"/x", "/y", "/z"} })
	n.tend()
	must(0, errors.Join(n.disk.RemoveAll("/a/islandline-archive"), n.disk.RemoveAll("/b/islandline-archive"), archive.Init(n.disk, "/b")))
	n.tend()
	if sound, _, _ := archive.Verify(t.Context(), n.disk, "/b"); !slices.Equal(sound[0], oldest) || n.Failure() != nil {
		t.Errorf("it has %v, and the archive says %v", sound, n.Failure())
	}
}

func TestAVolumeWhoseOnlyCopyIsInASafeRaisesAnAlarmAndIsNoLoss(t *testing.T) {
	n := newNode(t)
	n.tend()
	for _, dir := range dirs[:2] {
		must(0, errors.Join(n.disk.RemoveAll(dir+"/islandline-archive"), archive.Init(n.disk, dir)))
	}
	n.inject(func(op errorfs.Op) error {
		if strings.HasPrefix(op.Path, "/c") {
			return syscall.ESTALE
		}
		return nil
	})
	if n.tend(); n.Failure() == nil || len(must(n.books.LackedVolumes())) > 0 {
		t.Errorf("the archive says %v, and the store %+v", n.Failure(), must(n.books.Holdings()))
	}
	n.expect(oldest, oldest)
	n.expectCount(0, true)
	n.fault.Store(nil)
	n.tend()
	n.expectThreeCopies()
}

func TestANodeWithANewHomeReadsTheArchiveBackBeforeItVouchesForIt(t *testing.T) {
	n := newNode(t)
	n.tend()
	must(0, errors.Join(n.books.Close(), n.disk.RemoveAll("/home")))
	n = n.after(n.disk)
	n.expect(oldest, nil)
	if holdings := must(n.books.Holdings()); slices.ContainsFunc(oldest, holdings.IsSecured) {
		t.Errorf("it tells its peers %+v", holdings)
	}
	n.tend()
	n.expectThreeCopies()
}

func TestSettingsNeedThreeDirectoriesOrNone(t *testing.T) {
	for _, bad := range []archive.Settings{{Keep: 1}, {Dirs: dirs[:2]}, {Dirs: []string{"a", "b", "c", "a"}}, {Dirs: []string{"a", "b", ""}}} {
		if bad.Check() == nil {
			t.Errorf("%+v passes", bad)
		}
	}
	if err := errors.Join(archive.Settings{}.Check(), archive.Settings{Dirs: dirs}.Check()); err != nil {
		t.Error(err)
	}
}
