package raftlog

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/knownbug"
)

// A start that is mended from its mark makes such a write.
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

// withAnEmptyGap returns a disk with committed entries 1 to 40. A record without entries, after one of them, has rotted.
func withAnEmptyGap(t *testing.T, after uint64) vfs.FS {
	fs := vfs.NewMem()
	l, err := Open(options(fs, 1))
	check(t, err)
	for i := uint64(1); i <= 40; i++ {
		w := Write{State: State{Term: 1, Commit: i}, Entries: []*pb.Entry{entry(i, 1, strings.Repeat("x", 700))}}
		check(t, errors.Join(l.Write(&w), l.Tidy()))
		if i == after {
			check(t, l.Write(&Write{State: w.State}))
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
	if knownbug.StillFails(t, "rot-in-an-empty-record-of-all-five-logs-stops-the-region", `nothing follows entry 4\b`) {
		return
	}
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
