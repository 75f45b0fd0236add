package raftlog

import "slices"

// Corruption can destroy entries that the caller has not applied, or the state that it had applied them to.
// The entries that follow are then of no use to it, but the newest record still says where the
// log ended. That is its former end: all that a node must remember of its entries in order to vote.

// Before orders the ends of logs as an election does.
func (p Point) Before(other Point) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// hiddenEntries are the end of the log, while it seems to end sooner.
type hiddenEntries struct {
	index     index
	commit    uint64
	formerEnd Point
}

// Hide makes the log seem to be empty after a point, and raises the former end to where it ends.
// The entries stay on the disk, where the next opening finds them, until a write brings others.
func (l *Log) Hide(after Point) {
	l.mu.Lock()
	defer l.mu.Unlock()
	last := l.index.last()
	l.hidden = &hiddenEntries{index: l.index, commit: l.state.Commit, formerEnd: l.formerEnd}
	if l.formerEnd.Before(last) {
		l.formerEnd = last
	}
	l.index.restart(after)
	l.state.Commit = after.Index
}

// FormerEnd returns where the log ended before entries were hidden. It is zero once the log has
// come so far again.
func (l *Log) FormerEnd() Point {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.formerEnd
}

// HiddenCommit returns the last hidden entry that is known to be committed, or zero.
func (l *Log) HiddenCommit() Point {
	l.mu.Lock()
	defer l.mu.Unlock()
	h := l.hidden
	if h == nil || h.commit < h.index.base.Index || h.commit > h.index.last().Index {
		return Point{}
	}
	return h.index.point(h.commit)
}

// Hidden returns the log as it would be with its hidden entries, only to be read, or nil if it has none.
func (l *Log) Hidden() *Log {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hidden == nil {
		return nil
	}
	whole := index{base: l.hidden.index.base, places: slices.Clone(l.hidden.index.places)}
	return &Log{options: l.options, index: whole, state: State{Commit: min(l.hidden.commit, whole.last().Index)}}
}

// Reach returns the log's last entry, or its former end if it has one.
func (l *Log) Reach() Point {
	l.mu.Lock()
	defer l.mu.Unlock()
	if last := l.index.last(); l.formerEnd.Before(last) {
		return last
	}
	return l.formerEnd
}

// RaiseFormerEnd is for a log that reached a point in records which have been corrupted. The next write records it.
func (l *Log) RaiseFormerEnd(to Point) {
	if !l.Reach().Before(to) {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.formerEnd = to
}

// keepsHidden reports whether a write leaves hidden entries as they are.
func (l *Log) keepsHidden(w *Write) bool {
	return l.hidden != nil && w.Reset == nil && len(w.Entries) == 0
}

// planBesideHidden records a new state, such as a vote, and the entries as the disk has them.
// It leaves the base where it was before any gap moved it, for the next opening may read what this one could not.
func (l *Log) planBesideHidden(w *Write) record {
	r := record{sequence: l.stamps[0].Sequence + 1, state: w.State, base: l.recordedBase, last: l.hidden.index.last()}
	r.formerEnd = l.hidden.formerEnd
	r.state.Commit = max(r.state.Commit, l.hidden.commit)
	return r
}
