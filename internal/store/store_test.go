package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func TestBatchesRestartsAndSnapshotsChangeNoAnswer(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			newStory(t, seed, []int{5, 60, 700}[seed%3], 1500).tellWithInterruptions(t)
		})
	}
}

func (st *story) tellWithInterruptions(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := open(t, fs)
	for int(s.Applied().Index) < len(st.entries) {
		st.mustPlay(t, s, int(s.Applied().Index)+st.IntN(1<<st.IntN(7)))
		switch before := s; st.IntN(20) {
		case 0:
			s.Close()
			s = open(t, fs)
		case 1:
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			s = open(t, fs)
			before.Close()
		case 2:
			fs = vfs.NewCrashableMem()
			s = st.told(t, fs, st.IntN(min(100, int(s.Applied().Index)+1)))
			check(s.Install(bytes.NewReader(snapshotOf(before))))
			before.Close()
		}
		st.checkState(t, s)
	}
	view(t, s, func(v *View) { st.checkBooks(t, v) })
	check(VerifySnapshot(bytes.NewReader(snapshotOf(s))))
}

func TestEveryIDIsSpilledWithinTheStretchThatARestartPlays(t *testing.T) {
	for page := uint64(1); page < 5*longestRound; page++ {
		if spills := spillsBefore(page+1) - spillsBefore(page); spills > buckets {
			t.Fatalf("page %d makes %d spills", page, spills)
		}
		books := books{reader: reader{head: &head{tape: tape{number: page}}}}
		if oldest := books.oldestWaiting().page(); oldest > 1 && spillsBefore(page)-spillsBefore(oldest) < buckets {
			t.Fatalf("at page %d an id from before page %d may still wait", page, oldest)
		}
	}
}

func TestDigestNoticesOneDifferentSignature(t *testing.T) {
	var digests []Digest
	for _, flip := range []byte{0, 1} {
		st := newStory(t, 1, 5, 10)
		s := st.told(t, vfs.NewMem(), 10)
		payment := st.payment(home, "")
		payment.Signers[0].Signature[9] ^= flip
		s.Apply(Position{Index: 11}, func(l *ledger.Ledger) { l.Apply(st.now, payment) })
		digests = append(digests, s.Digest())
	}
	if digests[0] == digests[1] {
		t.Error("the digests are the same")
	}
}

func TestOrdersWhoseIDsHashAlikeKeepTheirOwnReceipts(t *testing.T) {
	whole := hashID
	t.Cleanup(func() { hashID = whole })
	hashID = func(account charter.AccountID, id order.ID) idHash { return whole(account, id) & (0x1f << 59) }
	newStory(t, 1, 20, 800).tellWithInterruptions(t)
}

func TestBrokenInvariantStopsTheStoreAndCommitsNothing(t *testing.T) {
	st, fs := newStory(t, 1, 5, 30), vfs.NewMem()
	s := st.told(t, fs, 20)
	if err := s.Flush(); err != nil {
		t.Fatal(err)
	}
	err := s.Apply(Position{Index: 21}, func(l *ledger.Ledger) {
		l.Apply(st.now, st.payment(home, ""))
		panic(ledger.Broken("planted"))
	})
	if err == nil || errors.Is(err, ErrCorrupt) {
		t.Fatalf("Apply returned %v", err)
	}
	<-s.Stopped()
	for name, later := range map[string]error{
		"Apply": st.play(t, s, 21),
		"Read":  s.Read(func(*ledger.Ledger) { t.Error("half-changed memory was read") }),
		"View":  s.View(func(*View) error { return nil }),
		"Close": s.Close(),
	} {
		if !errors.Is(later, err) {
			t.Errorf("%s returned %v", name, later)
		}
	}
	if s = open(t, fs); s.Applied().Index != 20 {
		t.Errorf("it restarted at %d", s.Applied().Index)
	}
	st.checkState(t, s)
}

func TestNewerFormatIsRefusedAndNotCalledCorrupt(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs)
	s.disk.db.Set(headKey, []byte{format + 1}, pebble.NoSync)
	s.disk.db.Flush()
	s.Close()
	if _, err := Open(configOn(fs)); !errors.Is(err, ErrNewerFormat) || errors.Is(err, ErrCorrupt) {
		t.Errorf("Open returned %v", err)
	}
}

func TestDirectoryInUseOrOfAnotherRegionIsRefusedAndNotCalledCorrupt(t *testing.T) {
	config := configOn(vfs.Default)
	config.Dir = t.TempDir()
	s := check(Open(config))
	if _, err := Open(config); err == nil || errors.Is(err, ErrCorrupt) {
		t.Errorf("a second Open returned %v", err)
	}
	s.Apply(Position{Index: 1}, func(*ledger.Ledger) {})
	s.Close()
	config.Region = abroad
	if _, err := Open(config); !errors.Is(err, ErrForeign) {
		t.Errorf("Open as another region returned %v", err)
	}
}

func TestWatcherWakesWhenItsAccountIsPostedTo(t *testing.T) {
	st := newStory(t, 1, 20, 300)
	s := open(t, vfs.NewMem())
	changed, stop := s.Watch(7)
	var counts []uint64
	for index := 0; index <= 250; index++ {
		st.mustPlay(t, s, index)
		view(t, s, func(v *View) { counts = append(counts, v.Postings(7)) })
		if grew := index > 0 && counts[index] > counts[index-1]; grew != (len(changed) == 1) {
			t.Fatalf("at index %d the history grew: %t, and %d tokens wait", index, grew, len(changed))
		} else if grew {
			<-changed
		}
	}
	if len(slices.Compact(counts)) < 5 {
		t.Fatal("the account is too quiet for this test")
	}
	check(s.Install(bytes.NewReader(snapshotOf(st.told(t, vfs.NewMem(), 260)))))
	<-changed
	stop()
	if st.mustPlay(t, s, 300); len(changed) > 0 || len(s.watchers.byAccount) > 0 {
		t.Error("the watcher outlived stop")
	}
}

// A restart plays further back than the sheets need, for the ids' sake, unless
// the store is large. So this test plays only what the sweep asks for.
func TestSheetsAndTheTapeSinceTheirRoundGiveEveryChain(t *testing.T) {
	st := newStory(t, 1, 600, 6000)
	s := open(t, vfs.NewMem())
	for index := 0; index <= len(st.entries); index += 50 {
		st.mustPlay(t, s, index)
		restarted := books{reader: s.books.reader}
		restarted.page, restarted.pageNumber = nil, 0
		restarted.loadSheets()
		for record := range restarted.play(restarted.head.sweep.replayFrom) {
			if !record.isReceipt {
				restarted.recoverLink(record.at, &record.link)
			}
		}
		if !slices.Equal(restarted.chains, s.books.chains) {
			t.Fatalf("at index %d the chains differ", index)
		}
	}
	if sweep, end := s.books.head.sweep, s.books.head.tape.end(); sweep.replayFrom < end/3 {
		t.Errorf("a restart would play from %d, of %d", sweep.replayFrom, end)
	}
}
