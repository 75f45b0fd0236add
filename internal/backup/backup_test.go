package backup_test

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/lab/disktest"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

const memberName = "Adalheid of Skerry"

// A region is one store, to which each day adds payments, id files and a volume.
type region struct {
	*store.Store
	network *ledgertest.Network
	payer   ledgertest.Member
	applied int
}

func newRegion(t *testing.T) *region {
	r := &region{network: ledgertest.New(1)}
	r.payer = r.network.Ledgers[0].Member(memberName, 1_000_000)
	r.Store = must(store.Open(store.Config{FS: vfs.NewMem(), Dir: "store", Charter: r.network.Founding, Region: 1, Memory: store.Tiny}))
	t.Cleanup(func() { r.Close() })
	return r
}

func (r *region) passDays(days int) *region {
	model := r.payer.Region
	for range days {
		for range 30 {
			r.payer.Order(order.Pay{To: model.Treasury().Address(), Amount: 1})
		}
		must(0, r.Apply(store.Position{Index: r.Applied().Index + 1}, func(l *ledger.Ledger) {
			l.AddEntropy(ledgertest.Entropy(1))
			for _, event := range model.Books.Events[r.applied:] {
				if event.Order != nil {
					l.Apply(r.network.Now, event.Order)
				}
			}
			l.CloseVolume(l.OpenVolume())
		}))
		r.applied = len(model.Books.Events)
	}
	return r
}

func (r *region) increment(held store.Held) []byte {
	snapshot := must(r.Snapshot())
	defer snapshot.Close()
	var stream bytes.Buffer
	must(0, snapshot.WriteIncrement(&stream, held, nil))
	return stream.Bytes()
}

func (r *region) source(held store.Held) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(r.increment(held))), nil
}

func (r *region) whole() []byte {
	snapshot := must(r.Snapshot())
	defer snapshot.Close()
	var stream bytes.Buffer
	must(snapshot.WriteTo(&stream))
	return stream.Bytes()
}

func always(_, _ store.SnapshotInfo) error { return nil }

func newKey() backup.Key { return must(backup.ParseKey(must(backup.NewKey()))) }

func newDir(fs vfs.FS) backup.Dir { return backup.Dir{FS: fs, Path: "/nightly", Key: newKey()} }

func on(fs vfs.FS, d backup.Dir) backup.Dir {
	d.FS = fs
	return d
}

func restore(d backup.Dir) ([]byte, error) {
	newest, err := d.Newest()
	if err != nil {
		return nil, err
	}
	whole := newest.Whole()
	defer whole.Close()
	return io.ReadAll(whole)
}

// contents returns every file under a path.
func contents(fs vfs.FS, path string) map[string]string {
	files := map[string]string{}
	if !must(fs.Stat(path)).IsDir() {
		file := must(fs.Open(path))
		defer file.Close()
		files[path] = string(must(io.ReadAll(file)))
		return files
	}
	for _, name := range must(fs.List(path)) {
		for path, content := range contents(fs, fs.PathJoin(path, name)) {
			files[path] = content
		}
	}
	return files
}

func write(fs vfs.FS, path, content string) {
	file := must(fs.Create(path, vfs.WriteCategoryUnspecified))
	must(file.Write([]byte(content)))
	must(0, file.Close())
}

func TestEachNightWritesOnlyWhatIsNewAndRestoresTheWhole(t *testing.T) {
	r, d := newRegion(t), newDir(vfs.NewMem())
	var before map[string]string
	var last store.SnapshotInfo
	for night := 1; night <= 12; night++ {
		added := must(d.Add(r.passDays(1).source, always))
		whole := r.whole()
		if !bytes.Equal(must(restore(d)), whole) || added.Bytes != int64(len(whole)) {
			t.Fatalf("night %d does not restore what the store holds", night)
		}
		old := int64(len(added.Volumes))
		for _, label := range last.Volumes {
			old += label.File().Size
		}
		needed := slices.Clone(last.IDFiles)
		for _, file := range added.IDFiles {
			if slices.Contains(last.IDFiles, file) {
				old += file.Size
			} else {
				needed = append(needed, file)
			}
		}
		if added.Written != added.Bytes-old {
			t.Errorf("night %d wrote %d bytes of %d, of which %d were old", night, added.Written, added.Bytes, old)
		}
		after := contents(d.FS, d.Path)
		for path, content := range after {
			if was, there := before[path]; there && was != content || strings.Contains(content, memberName) {
				t.Errorf("night %d wrote %s again, or in the clear", night, path)
			}
		}
		if want := len([]string{"lock", "key-id"}) + len([]string{"state", "summary"})*min(night, 2) + len(needed) + night; len(after) != want || len(needed) == 0 {
			t.Errorf("night %d leaves %d files, want %d", night, len(after), want)
		}
		if !bytes.Contains(whole, []byte(memberName)) {
			t.Fatal("there was nothing to hide")
		}
		before, last = after, added.SnapshotInfo
	}
}

func TestTheBackupBeforeServesIfTheNewestStateIsLost(t *testing.T) {
	r, d := newRegion(t), newDir(vfs.NewMem())
	must(d.Add(r.passDays(1).source, always))
	must(d.Add(r.passDays(2).source, always))
	yesterday := r.whole()
	must(d.Add(r.passDays(5).source, always))
	write(d.FS, "/nightly/state-00000003.age", "rot")
	if _, err := restore(d); err == nil || !strings.Contains(err.Error(), "state-00000003.age") {
		t.Errorf("a damaged state gave %v", err)
	}
	must(0, d.FS.Remove("/nightly/state-00000003.age"))
	if !bytes.Equal(must(restore(d)), yesterday) {
		t.Error("the one before has changed")
	}
}

// The power fails, or the drive does, before each step of a backup in turn.
func TestABackupMayBeInterruptedAtAnyStep(t *testing.T) {
	r, start := newRegion(t), vfs.NewCrashableMem()
	d := newDir(start)
	must(d.Add(r.passDays(1).source, always))
	must(d.Add(r.passDays(1).source, always))
	yesterday, today := r.whole(), r.passDays(2).whole()
	random := rand.New(rand.NewPCG(1, 1))
	for step, reached := 0, true; reached; step++ {
		drive := start.CrashClone(vfs.CrashCloneCfg{})
		var wrecks []*vfs.MemFS
		steps := 0
		failing := errorfs.Wrap(drive, errorfs.InjectorFunc(func(errorfs.Op) error {
			if steps++; steps != step+1 {
				return nil
			}
			for _, unsynced := range []int{0, 50, 100} {
				wrecks = append(wrecks, drive.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsynced, RNG: random}))
			}
			return errorfs.ErrInjected
		}))
		_, err := on(failing, d).Add(r.source, always)
		reached = len(wrecks) > 0
		if held, _ := restore(on(drive.CrashClone(vfs.CrashCloneCfg{}), d)); err == nil && !bytes.Equal(held, today) {
			t.Fatalf("step %d: a backup that was said to be made did not outlast the power", step)
		}
		for _, wreck := range append(wrecks, drive) {
			held, err := restore(on(wreck, d))
			if !bytes.Equal(held, yesterday) && !bytes.Equal(held, today) {
				t.Fatalf("step %d: no backup is left: %v", step, err)
			}
			must(on(wreck, d).Add(r.source, always))
			if !bytes.Equal(must(restore(on(wreck.CrashClone(vfs.CrashCloneCfg{}), d))), today) {
				t.Fatalf("step %d: the next backup is wrong", step)
			}
		}
	}
}

func TestWhatCameBeforeALinkBrokeIsKeptAndNothingFalseIs(t *testing.T) {
	r := newRegion(t).passDays(4)
	increment, whole := r.increment(nil), r.whole()
	lastVolume := r.Volumes()[3].File().Size
	for at := len(increment) - 1; at > 0; at -= 499 {
		flipped := slices.Clone(increment)
		flipped[at] ^= 1
		cut := io.MultiReader(bytes.NewReader(increment[:at]), iotest.ErrReader(io.ErrUnexpectedEOF))
		for _, bad := range []io.Reader{cut, bytes.NewReader(flipped)} {
			d := newDir(vfs.NewMem())
			if _, err := d.Add(func(store.Held) (io.ReadCloser, error) { return io.NopCloser(bad), nil }, always); err == nil {
				t.Fatalf("a stream that is wrong at byte %d made a backup", at)
			}
			if _, err := d.Newest(); !errors.Is(err, backup.ErrEmpty) {
				t.Fatalf("a stream that is wrong at byte %d left %v", at, err)
			}
			resumed := must(d.Add(r.source, always))
			if !bytes.Equal(must(restore(d)), whole) {
				t.Fatalf("after a stream that is wrong at byte %d, the next backup is wrong", at)
			}
			if again := must(d.Add(r.source, always)); at == len(increment)-1 && resumed.Written != again.Written+lastVolume {
				t.Errorf("it went on with %d bytes, and the state and one volume are %d", resumed.Written, again.Written+lastVolume)
			}
		}
	}
}

func TestADamagedFileIsNamedAndTheNextBackupBringsItAgain(t *testing.T) {
	r, d := newRegion(t).passDays(3), newDir(vfs.NewMem())
	must(d.Add(r.source, always))
	for path, content := range contents(d.FS, d.Path) {
		if strings.Count(path, "/") < 3 {
			continue
		}
		write(d.FS, path, content[:len(content)-1])
		if _, err := restore(d); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("with %s damaged: %v", path, err)
		}
		hot, err := store.VerifySnapshot(must(d.Newest()).WithoutHistory())
		if strings.Contains(path, "volumes") && (err != nil || len(hot.Lacks) != 3) {
			t.Errorf("without history, it lacks %v: %v", hot.Lacks, err)
		}
		must(0, d.FS.Remove(path))
		must(d.Add(r.source, always))
		if !bytes.Equal(must(restore(d)), r.whole()) {
			t.Errorf("%s did not come again", path)
		}
	}
}

func TestARefusedBackupChangesNothing(t *testing.T) {
	r, fs := newRegion(t), vfs.NewMem()
	d := newDir(fs)
	unfinished := backup.Dir{FS: fs, Path: "/unfinished", Key: d.Key}
	must(d.Add(r.passDays(1).source, always))
	must(unfinished.Add(r.source, always))
	must(0, fs.Remove("/unfinished/state-00000001.age"))
	must(0, fs.MkdirAll("/store/volumes", 0o700))
	write(fs, "/store/volumes/00000001.vol", "a node's own")
	write(fs, "/notes", "a file")
	r.passDays(1)

	before := contents(fs, "/")
	try := func(path string, key backup.Key, follows error, want string) {
		_, err := backup.Dir{FS: fs, Path: path, Key: key}.Add(r.source, func(_, _ store.SnapshotInfo) error { return follows })
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want %q", path, err, want)
		}
		for path, content := range contents(fs, "/") {
			if was, there := before[path]; !there || was != content {
				t.Errorf("%q changed %s", want, path)
			}
		}
	}
	try("/nightly", d.Key, errors.New("another lineage"), "another lineage")
	try("/nightly", newKey(), nil, "another key")
	try("/unfinished", newKey(), nil, "another key")
	try("/", d.Key, nil, "other things")
	try("/store", d.Key, nil, "other things")
	try("/notes", d.Key, nil, "is a file")
	try("/unmounted/nightly", d.Key, nil, "not exist")
	defer must(fs.Lock("/nightly/lock")).Close()
	try("/nightly", d.Key, nil, "under way")
}

func TestABackupsStickMayBePulledAtAnyStep(t *testing.T) {
	r, memory := newRegion(t), vfs.NewMem()
	d := newDir(memory)
	must(d.Add(r.passDays(1).source, always))
	must(d.Add(r.passDays(1).source, always))
	yesterday, today := r.whole(), r.passDays(2).whole()
	plugIn := func(image disktest.Image) backup.Dir {
		fs := vfs.NewMem()
		for path, content := range image {
			must(0, fs.MkdirAll(fs.PathDir(path), 0o700))
			write(fs, path, content)
		}
		return on(fs, d)
	}
	stick := disktest.NewStick(memory, "/")
	var wrecks []disktest.Image
	stick.Step = func() {
		for _, image := range stick.Pull() {
			if !slices.ContainsFunc(wrecks, func(seen disktest.Image) bool { return maps.Equal(seen, image) }) {
				wrecks = append(wrecks, image)
			}
		}
	}
	must(on(stick, d).Add(r.source, always))
	for _, image := range stick.Pull() {
		if held, err := restore(plugIn(image)); !bytes.Equal(held, today) {
			t.Fatalf("a backup that was said to be made did not outlast the pull: %v", err)
		}
	}
	for i, wreck := range wrecks {
		again := plugIn(wreck)
		must(again.Add(r.source, always))
		if !bytes.Equal(must(restore(again)), today) {
			t.Fatalf("cut %d: the next backup is wrong", i)
		}
		held, err := restore(plugIn(wreck))
		if errors.Is(err, backup.ErrCutShort) {
			delete(wreck, "/nightly/state-00000003.age")
			held, err = restore(plugIn(wreck))
		}
		if !bytes.Equal(held, yesterday) && !bytes.Equal(held, today) {
			t.Fatalf("cut %d: no backup is left: %v", i, err)
		}
	}
}

func TestOnlyAStateWithItsSummaryIsTakenForAWholeNightlyBackup(t *testing.T) {
	d := newDir(vfs.NewMem())
	must(d.Add(newRegion(t).passDays(1).source, always))
	must(must(d.Newest()).End())
	must(0, d.FS.Remove("/nightly/summary-00000001.json"))
	if _, err := must(d.Newest()).End(); !errors.As(err, new(backup.Gap)) {
		t.Errorf("with no summary it gives %v", err)
	}
}
