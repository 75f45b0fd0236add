package raftlog

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A log with gaps is of use again as soon as the caller's state has crossed them. It gets
// some of the way by the stretches of committed entries that lie before each gap, and the rest
// by a snapshot from a node whose gaps are elsewhere.

// passLostRecords is for opening, between two records that were not neighbours.
func (l *Log) passLostRecords(last, next record) {
	l.stamps = [2]Stamp{}
	if l.adjoins(last, next) {
		return
	}
	l.keepStretch(l.committedBeforeGap(last, next))
	l.keepFragment()
	l.index.restart(Point{})
	if len(next.places) == 0 {
		l.index.restart(next.last) // So the next entry need not be given up: see settleBase.
	}
}

// adjoins reports whether the lost records leave no gap: the next one proves that its log had an entry
// which has been read. By log matching it had all those before that too. A snapshot would have moved the
// base. A node that has rejoined meanwhile may have had another history, and then log matching does not hold.
func (l *Log) adjoins(last, next record) bool {
	x := &l.index
	rejoined := next.state.ClusterID != last.state.ClusterID || next.state.RejoinIndex != last.state.RejoinIndex || next.state.Lost != last.state.Lost
	if len(x.places) == 0 || rejoined || next.reset || next.base != last.base && !x.holds(next.base) {
		return false
	}
	if len(next.places) == 0 {
		return next.last == x.last()
	}
	first := Point{next.first, next.places[0].term}
	if first.Index <= x.base.Index || first.Index > x.last().Index+1 {
		return false
	}
	// Two neighbours of one term were made by one leader, and no leader replaces what is committed.
	before := x.point(first.Index - 1)
	return x.holds(first) || before.Term == first.Term || before.Index <= last.state.Commit
}

// anchored returns the entries that a write should record. The first entry of a term does not say which it
// follows, so that one is written again, and adjoins needs no record in between.
func (l *Log) anchored(w *Write) []*pb.Entry {
	if len(w.Entries) == 0 || w.Reset != nil || l.hidden != nil {
		return w.Entries
	}
	before := w.Entries[0].GetIndex() - 1
	if before <= l.index.base.Index || before > l.index.last().Index || l.index.place(before).term == w.Entries[0].GetTerm() {
		return w.Entries
	}
	anchor, err := l.read(before, before+1)
	if err != nil {
		return w.Entries // Whoever needs that entry will meet the error.
	}
	return append(anchor, w.Entries...)
}

// committedBeforeGap returns how far the entries yet read are committed, given the records on either side of a gap.
// A missing record may have replaced any that was not committed by then. But that takes a
// snapshot, which moves the base, or a leader of a later term than the entry's.
func (l *Log) committedBeforeGap(last, next record) uint64 {
	if next.base == last.base && next.state.Term == l.index.last().Term {
		return next.state.Commit
	}
	return l.state.Commit
}

// keepStretch keeps the entries that opening has read since the last gap, as far as they are committed.
func (l *Log) keepStretch(commit uint64) {
	stretch := index{base: l.index.base, cacheLimit: l.index.cacheLimit}
	if end := min(commit, l.index.last().Index); end > stretch.base.Index {
		stretch.places = l.index.places[:end-stretch.base.Index]
		l.stretches = append(l.stretches, stretch)
	}
}

// LeadsToHidden reports whether there are hidden entries that may follow from a committed one.
func (l *Log) LeadsToHidden(committed Point) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hidden == nil {
		return false
	}
	base := l.hidden.index.base
	return committed.Index < base.Index && committed.Term <= base.Term || l.hidden.index.holds(committed)
}

// Uncover is for a point that LeadsToHidden, while no write is under way. If the hidden entries
// adjoin it, the log is whole again. If not, the log seems to hold the committed entries that do, if any.
// The caller must apply those before it writes others.
func (l *Log) Uncover(after Point) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if hidden := l.hidden; hidden.index.holds(after) {
		l.index = hidden.index
		l.formerEnd = hidden.formerEnd
		l.state.Commit = max(hidden.commit, after.Index)
		l.hidden = nil
		return
	}
	l.index.restart(after)
	for _, stretch := range l.stretches {
		if stretch.base.Index <= after.Index && after.Index < stretch.last().Index {
			l.index.places = stretch.places[after.Index-stretch.base.Index:]
		}
	}
	l.state.Commit = l.index.last().Index
}

// NextEntries returns the least index, from one on, at which Uncover would show more entries.
func (l *Log) NextEntries(from uint64) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	next := l.hidden.index.base.Index
	for _, stretch := range l.stretches {
		if from < stretch.last().Index {
			next = min(next, stretch.base.Index)
		}
	}
	return max(from, next)
}

// keepFragment keeps all the entries that opening has read since the last gap, committed or not.
func (l *Log) keepFragment() {
	if len(l.index.places) > 0 {
		l.fragments = append(l.fragments, index{base: l.index.base, places: l.index.places})
	}
}

// TailAfter returns entries that followed a point in some leader's log, if any can be read on either
// side of a gap. They may not be committed, and a record in a gap may have replaced them.
func (l *Log) TailAfter(after Point, maxBytes uint64) []*pb.Entry {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, part := range slices.Backward(slices.Concat(l.fragments, []index{l.index})) {
		if !part.continues(after) {
			continue
		}
		reader := &Log{options: l.options, index: part}
		if entries, err := reader.Entries(after.Index+1, part.last().Index+1, maxBytes); err == nil {
			return entries
		}
	}
	return nil
}

// continues reports whether the entry after a point is here, and is known to follow that very one.
// Two neighbours of one term do, since one leader made both.
func (x *index) continues(after Point) bool {
	if after.Index < x.base.Index || after.Index >= x.last().Index {
		return false
	}
	return x.point(after.Index) == after || x.place(after.Index+1).term == after.Term
}
