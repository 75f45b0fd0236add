package store

import (
	"bytes"
	"errors"
	"io"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/order"
)

func volumePath(label volume.Label) string {
	return "data/store/" + volumesDir + "/" + label.File().Name
}

func volumeBytes(s *Store, number uint64) []byte {
	file := check(s.OpenVolume(number))
	defer file.Close()
	return check(io.ReadAll(file))
}

func writeFile(fs vfs.FS, path string, content []byte) {
	file := check(fs.Create(path, vfs.WriteCategoryUnspecified))
	check(file.Write(slices.Clone(content)))
	check(0, errors.Join(file.Sync(), file.Close()))
}

// run applies entries that are no part of a story, in one commit.
func run(s *Store, entries ...entry) {
	check(0, s.Apply(Position{Index: s.Applied().Index + 1}, func(l *ledger.Ledger) {
		for _, entry := range entries {
			entry(l)
		}
	}))
}

func TestAVolumeIsTheSameFileWhateverTheBatchesAndCrashes(t *testing.T) {
	st := newStory(t, 1, 20, 800)
	steady, fs := st.told(t, vfs.NewMem(), 800), vfs.NewCrashableMem()
	shaken := open(t, fs)
	for int(shaken.Applied().Index) < len(st.entries) {
		st.mustPlay(t, shaken, int(shaken.Applied().Index)+st.IntN(150))
		if st.IntN(2) == 0 {
			check(0, shaken.Flush())
		}
		check(0, shaken.disk.shelf.Save()) // ahead of the rows
		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: st.Rand})
		shaken = open(t, fs)
	}
	if len(steady.Volumes()) < 5 || !slices.Equal(steady.Volumes(), shaken.Volumes()) {
		t.Fatalf("the labels are\n%v and\n%v", steady.Volumes(), shaken.Volumes())
	}
	for _, label := range steady.Volumes() {
		file := volumeBytes(shaken, label.Number)
		if !bytes.Equal(file, volumeBytes(steady, label.Number)) || label.File().Check(bytes.NewReader(file)) != nil {
			t.Errorf("volume %d differs", label.Number)
		}
	}
}

// After a salvage the log may go on otherwise than it had.
func TestPagesSavedBeforeACrashLeaveNoTraceInAShorterVolume(t *testing.T) {
	trade, fs := newTrade(1, 20), vfs.NewCrashableMem()
	s := open(t, fs)
	run(s, trade.opening(6000)...)
	check(0, s.Flush())
	for range 200 {
		run(s, trade.entry(trade.payment(home, "")))
	}
	check(0, s.disk.shelf.Save())
	s = open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	run(s, closeVolume)
	if file, want := volumeBytes(s, 1), s.Volumes()[0].File(); int64(len(file)) != want.Size || want.Check(bytes.NewReader(file)) != nil {
		t.Errorf("the file has %d bytes, and should be %+v", len(file), want)
	}
}

func TestTheLogIsAppliedWithNoClosedVolumeAndReadsSayWhichIsMissing(t *testing.T) {
	st, fs := newStory(t, 2, 20, 1500), vfs.NewMem()
	whole, s := st.told(t, vfs.NewMem(), 1500), open(t, fs)
	for index := range len(st.entries) + 1 {
		st.mustPlay(t, s, index)
		if closed := len(s.Volumes()); closed > 0 {
			check(0, s.DropVolume(uint64(closed)))
		}
	}
	st.checkState(t, s)
	if info := check(VerifySnapshot(bytes.NewReader(snapshotOf(s)))); len(info.Lacks) != len(s.Volumes()) {
		t.Errorf("a snapshot of it lacks only %v", info.Lacks)
	}
	first := st.orders[0]
	for name, read := range map[string]func(*View){
		"a posting": func(v *View) { v.Posting(charter.Treasury, 1) },
		"a receipt": func(v *View) { v.Receipt(first.Account, first.ID) },
		"a slice":   func(v *View) { v.Archived(0) },
		"dates":     func(v *View) { v.Between(1, 0, math.MaxInt64) },
		"history":   func(v *View) { _ = slices.Collect(v.History()) },
	} {
		err := s.View(func(v *View) error { read(v); return nil })
		if !errors.As(err, new(volume.OutOfReach)) || s.Err() != nil || s.Damage() != nil {
			t.Fatalf("reading %s gave %v; the store says %v and %v", name, err, s.Err(), s.Damage())
		}
	}

	for _, label := range check(s.MissingVolumes()) {
		file := volumeBytes(whole, label.Number)
		flipped := slices.Clone(file)
		flipped[st.IntN(len(file))] ^= 1
		for _, wrong := range [][]byte{flipped, file[:len(file)-1], append(slices.Clone(file), 0)} {
			writeFile(fs, "fetched", wrong)
			if err := s.AddVolume(label.Number, "fetched"); !errors.Is(err, chunked.ErrDamaged) {
				t.Fatalf("a wrong file for volume %d gave %v", label.Number, err)
			}
		}
		writeFile(fs, "fetched", file)
		check(0, s.AddVolume(label.Number, "fetched"))
	}
	view(t, s, func(v *View) { st.checkBooks(t, v) })
}

func TestRotInAClosedVolumeIsNamedAndLeavesTheStoreRunning(t *testing.T) {
	st := newStory(t, 1, 20, 600)
	for name, find := range map[string]func(*Store) error{
		"scrub": func(s *Store) error { return s.ScrubVolume(t.Context(), 1, math.MaxInt32) },
		"read": func(s *Store) error {
			return s.View(func(v *View) error { v.Posting(charter.Treasury, 1); return nil })
		},
	} {
		fs := vfs.NewMem()
		s := st.told(t, fs, 300)
		corrupted := volumeBytes(s, 1)
		corrupted[100] ^= 1
		writeFile(fs, volumePath(s.Volumes()[0]), corrupted)
		if err := find(s); !errors.Is(err, ErrCorrupt) || check(s.Holdings()).HasSound(1) {
			t.Errorf("a %s gave %v", name, err)
		}
		st.mustPlay(t, s, 600)
	}
}

func TestAnyPostingIsAFewPagesAwayAcrossAThousandVolumes(t *testing.T) {
	t.Parallel()
	trade, s := newTrade(1, 2), open(t, vfs.NewMem())
	run(s, trade.opening(1e9)...)
	const volumes, each = 1000, 40
	for range volumes {
		var payroll order.PayMany
		for range each {
			payroll.Shares = append(payroll.Shares, order.Share{To: 2, Amount: 1})
		}
		trade.now++
		run(s, trade.entry(trade.sign(1, keyOf(1, 0), payroll)), closeVolume)
	}
	view(t, s, func(v *View) {
		var read int
		v.books.pages = meteredPages{v.books.pages, &read}
		for range 200 {
			seq := 2 + trade.Uint64N(volumes*each)
			read = 0
			p, _ := v.Posting(2, seq)
			first, last := v.Between(2, p.Time, p.Time+1)
			if want := 2 + (seq-2)/each*each; p.Balance != 1e9+charter.Amount(seq-1) || first != want || last != want+each-1 {
				t.Fatalf("posting %d is %+v, and its day runs from %d to %d", seq, p, first, last)
			}
			if read > 40*pageBytes {
				t.Fatalf("posting %d and its day took %d pages", seq, read/pageBytes)
			}
		}
		if entries := readIndexEntries(v.books.rows.get(historyIndexKey(2), nil), nil); len(entries) > 4*(fanout-1) {
			t.Errorf("the account's row has %d marks", len(entries))
		}
	})
}

func TestABlobOfAnyLengthComesBackFromAnyPlace(t *testing.T) {
	s := open(t, vfs.NewMem())
	run(s, func(*ledger.Ledger) string {
		b := s.books
		for _, length := range []int{1, 127, 128, 130, volume.ContentBytes - partHeader, pageBytes, 3 * pageBytes} {
			for left := range 135 {
				b.turnPage()
				b.head.history.open = make([]byte, volume.ContentBytes-left)
				blob := bytes.Repeat([]byte{byte(left), 1, 2}, length)[:length]
				if got := b.blobAt(b.writeBlob(blob)); !bytes.Equal(got, blob) {
					t.Fatalf("%d bytes, written %d before a page's end, came back as %d", length, left, len(got))
				}
			}
		}
		return ""
	})
}
