package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/format"
	"kestrelsound.coop/islandline/internal/ledger"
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
	s.disk.db.Set(headKey, []byte{format.StoreNewest + 1}, pebble.NoSync)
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

func TestARestartFindsEveryChainWithNoClosedVolumeOnTheDisk(t *testing.T) {
	st, fs := newStory(t, 1, 600, 6000), vfs.NewCrashableMem()
	s := open(t, fs)
	for index := 0; index <= len(st.entries); index += 50 {
		st.mustPlay(t, s, index)
		s.Flush()
		bare := fs.CrashClone(vfs.CrashCloneCfg{})
		for _, label := range s.Volumes() {
			check(0, bare.Remove(volumePath(label)))
		}
		restarted := open(t, bare)
		if !slices.Equal(restarted.books.chains, s.books.chains) {
			t.Fatalf("at index %d the chains differ", index)
		}
		restarted.Close()
	}
	if len(s.Volumes()) < 50 {
		t.Errorf("only %d volumes were closed", len(s.Volumes()))
	}
}

func TestOnlyAReaderThatFindsApplyAtWorkWaitsThroughTheWaiter(t *testing.T) {
	m, waiting, read := newMarket(t), make(chan bool, 100), make(chan error)
	m.WaitBy(func(wait func()) {
		waiting <- true
		wait()
	})
	if check(0, m.Read(func(*ledger.Ledger) {})); len(waiting) > 0 {
		t.Error("a reader of an idle store waited")
	}
	m.run(func(*ledger.Ledger) string {
		go func() { read <- m.Read(func(*ledger.Ledger) {}) }()
		<-waiting
		return ""
	})
	check(0, <-read)
}
