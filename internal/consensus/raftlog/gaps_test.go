package raftlog

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A start that is repaired from its witness makes such a write.
func TestAWriteBeforeHideDoesNotMakeAPassingGapLast(t *testing.T) {
	fs, older := inThreeSegments(t)
	l, err := Open(options(withFailingReads(fs, func(path string) bool { return path == older }), 2))
	check(t, err)
	if first, _ := l.FirstIndex(); first == 1 {
		t.Fatal("it saw no gap")
	}
	check(t, errors.Join(l.Write(&Write{State: State{Term: 2}}), l.Close()))
	wantAllForty(t, fs)
}

// withAnEmptyGap returns a disk with committed entries 1 to 40. A record without entries, after one of them, has been corrupted.
// The node rejoined just then, so the records on either side cannot show that it had none.
func withAnEmptyGap(t *testing.T, after uint64) vfs.FS {
	fs := vfs.NewMem()
	l, err := Open(options(fs, 1))
	check(t, err)
	state := State{Term: 1}
	for i := uint64(1); i <= 40; i++ {
		state.Commit = i
		check(t, errors.Join(l.Write(&Write{State: state, Entries: []*pb.Entry{entry(i, 1, strings.Repeat("x", 700))}}), l.Tidy()))
		if i == after {
			state.RejoinIndex = i
			check(t, l.Write(&Write{State: state}))
			check(t, l.active().put([]byte("rot"), l.active().end-3))
		}
	}
	check(t, errors.Join(l.Write(&Write{State: l.State()}), l.Close()))
	return fs
}

// crossFromFirst opens a log for a caller that has applied one entry, and takes it across every gap.
func crossFromFirst(t *testing.T, fs vfs.FS, nonce uint64) *Log {
	t.Helper()
	l, err := Open(options(fs, nonce))
	check(t, err)
	applied := Point{1, 1}
	l.Hide(applied)
	for l.Uncover(applied); l.Hidden() != nil; l.Uncover(applied) {
		last, _ := l.LastIndex()
		if last == applied.Index {
			t.Fatalf("nothing follows entry %d", last)
		}
		applied.Index = last
	}
	return l
}

func TestAGapCanBeCrossedAgainUntilTheCallerIsDurablyPastIt(t *testing.T) {
	fs := withAnEmptyGap(t, 35)
	state := State{Term: 1, Commit: 40}
	l := crossFromFirst(t, fs, 20)
	check(t, l.Write(&Write{State: state, Durable: 1}))
	check(t, l.Write(&Write{State: state, Durable: 1, Entries: []*pb.Entry{entry(41, 1, "later")}}))
	check(t, errors.Join(l.Tidy(), l.Close()))

	l = crossFromFirst(t, fs, 30)
	if last, _ := l.LastIndex(); last != 41 {
		t.Errorf("it ends at entry %d", last)
	}
	check(t, errors.Join(l.Write(&Write{State: state, Durable: 36}), l.Tidy(), l.Close()))
	if _, err := fs.Stat(l.path(1)); err == nil {
		t.Error("the first segment stays, though nothing needs it")
	}
}

func TestTheFirstEntryWrittenAfterAGapIsNotGivenUp(t *testing.T) {
	fs := withAnEmptyGap(t, 40)
	l := crossFromFirst(t, fs, 20)
	uncommitted := Write{State: State{Term: 2, Commit: 40}, Durable: 1, Entries: []*pb.Entry{entry(41, 2, "later")}}
	check(t, errors.Join(l.Write(&uncommitted), l.Tidy(), l.Close()))
	if _, err := crossFromFirst(t, fs, 30).Entries(41, 42, 1); err != nil {
		t.Errorf("reading it: %v", err)
	}
}

// A kill leaves the commit index one entry behind, and the next record to raise it is of a later term.
func TestRotInARecordWithoutEntriesHidesNoEntry(t *testing.T) {
	fs := vfs.NewMem()
	l, err := Open(options(fs, 1))
	check(t, err)
	for i := uint64(1); i <= 5; i++ {
		check(t, l.Write(&Write{State: State{Term: 1, Commit: i - 1}, Entries: []*pb.Entry{entry(i, 1, "before")}}))
	}
	check(t, l.Write(&Write{State: l.State()}))
	check(t, l.active().put([]byte("rot"), l.active().end-3))
	check(t, l.Write(&Write{State: State{Term: 2, Commit: 4}}))
	for i := uint64(6); i <= 10; i++ {
		check(t, l.Write(&Write{State: State{Term: 2, Commit: i}, Entries: []*pb.Entry{entry(i, 2, "after")}}))
	}
	check(t, l.Close())
	if last, _ := crossFromFirst(t, fs, 20).LastIndex(); last != 10 {
		t.Errorf("it ends at entry %d", last)
	}
}

// Leaders come and go, and replace what is not committed. Then each record but the last is corrupted in turn.
func TestRotCostsNothingInARecordWithoutEntriesAndBringsBackNoEntryInAnother(t *testing.T) {
	for seed := range uint64(40) {
		disk := vfs.NewCrashableMem()
		want, records := writeThroughElections(t, disk, rand.New(rand.NewPCG(seed, 0)))
		for i, corrupted := range records[1 : len(records)-1] {
			fs := disk.CrashClone(vfs.CrashCloneCfg{})
			file, err := fs.OpenReadWrite(corrupted.path, vfs.WriteCategoryUnspecified)
			check(t, err)
			_, err = file.WriteAt([]byte("rot"), corrupted.end-3)
			check(t, errors.Join(err, file.Close()))
			l, err := Open(options(fs, 2))
			check(t, err)
			first, _ := l.FirstIndex()
			found, err := l.Entries(first, uint64(len(want))+1, math.MaxUint64)
			check(t, errors.Join(err, l.Close()))
			same := func(a, b *pb.Entry) bool { return a.GetTerm() == b.GetTerm() && string(a.Data) == string(b.Data) }
			if corrupted.empty && first != 1 || !slices.EqualFunc(found, want[first-1:], same) {
				t.Fatalf("seed %d, record %d: from entry %d the log has %v, and not %v", seed, i+1, first, found, want)
			}
		}
	}
}

type writtenRecord struct {
	path  string
	end   int64
	empty bool
}

func writeThroughElections(t *testing.T, fs vfs.FS, random *rand.Rand) (entries []*pb.Entry, records []writtenRecord) {
	l, err := Open(options(fs, 1))
	check(t, err)
	state := State{Term: 1}
	for len(records) < 30 {
		var w Write
		if len(records) == 0 || random.IntN(3) > 0 {
			if random.IntN(2) == 0 {
				state.Term++
				entries = entries[:state.Commit+random.Uint64N(uint64(len(entries))-state.Commit+1)]
			}
			for range 1 + random.IntN(2) {
				w.Entries = append(w.Entries, entry(uint64(len(entries))+1, state.Term, strings.Repeat("x", len(records))))
				entries = append(entries, w.Entries[len(w.Entries)-1])
			}
		}
		state.Commit = min(state.Commit+random.Uint64N(2), uint64(len(entries)))
		w.State = state
		check(t, l.Write(&w))
		records = append(records, writtenRecord{l.path(l.active().number), l.active().end, len(w.Entries) == 0})
	}
	check(t, l.Close())
	return entries, records
}
