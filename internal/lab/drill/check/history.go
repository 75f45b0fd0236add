package check

import (
	"cmp"
	"slices"
	"sort"
	"sync/atomic"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// A history is what is known of an account's lines, in order. It starts with an
// entry for "no lines yet", so that in a whole one, entries[n] is line n.
type history struct {
	entries []entry
	whole   bool
	// tallies are made on first use, and only where lines are missing.
	tallies *tallies
}

// An entry is a line that a page or a feed showed.
type entry struct {
	seq     uint64
	balance charter.Amount
	line    *record.Line
	// posting has no step if the line is from before the drill, or untrue.
	posting
	// Taking the lines around it into account, it was written in this span.
	notBefore, notAfter record.Time
}

// assembleHistory lays every sighting of each line side by side.
func (m *model) assembleHistory(a *account) *history {
	entries := []entry{{line: &record.Line{}}}
	add := func(lines []record.Line) {
		for i := range lines {
			entries = append(entries, entry{seq: lines[i].Seq, balance: lines[i].Balance, line: &lines[i]})
		}
	}
	for _, page := range a.pages {
		add(page.Lines)
	}
	for _, feed := range a.feeds {
		add(feed.Lines)
	}
	slices.SortFunc(entries, func(x, y entry) int { return cmp.Compare(x.seq, y.seq) })
	entries = slices.CompactFunc(entries, func(x, y entry) bool {
		if x.seq == y.seq && *x.line != *y.line {
			m.fail(P1, "%v showed both %v and %v", a.address, x.line, y.line)
		}
		return x.seq == y.seq
	})
	last := entries[len(entries)-1]
	if a.final != nil && last.seq > a.final.Seq {
		m.fail(P1, "%v showed %v, but it ends as %v", a.address, last.line, a.final)
	}
	a.readWhole = a.final != nil && last.seq == a.final.Seq && uint64(len(entries)) == 1+last.seq
	atomic.AddInt64(&m.counts.Lines, int64(len(entries)-1))
	return &history{entries: entries, whole: a.readWhole}
}

// upTo returns the place of the last entry that is not after a line.
func (h *history) upTo(seq uint64) int {
	i, found := slices.BinarySearchFunc(h.entries, seq, func(e entry, seq uint64) int { return cmp.Compare(e.seq, seq) })
	if !found {
		i--
	}
	return i
}

// link tells the timeline in what order the account saw its steps, and works
// out the span of each line.
func (h *history) link() {
	var previous *entry
	var notBefore record.Time
	for i := range h.entries {
		e := &h.entries[i]
		if e.step != nil {
			if previous != nil {
				previous.step.precede(previous.side(), e.step)
			}
			previous, notBefore = e, max(notBefore, e.step.sent)
		}
		e.notBefore = notBefore
	}
	notAfter := never
	for i := len(h.entries) - 1; i >= 0; i-- {
		e := &h.entries[i]
		if e.step != nil {
			notAfter = min(notAfter, e.step.done)
		}
		e.notAfter = notAfter
	}
}

func (p posting) side() int {
	if p.amount < 0 {
		return debitSide
	}
	return creditSide
}

// possibleLines bounds the newest line at any instant during a call, by the
// lines that were surely written before it began or after it ended.
func (m *model) possibleLines(h *history, call record.Call) (least, most uint64) {
	firstOpen := sort.Search(len(h.entries), func(i int) bool { return !m.after(call.Sent, h.entries[i].notAfter) })
	firstLater := sort.Search(len(h.entries), func(i int) bool { return m.after(h.entries[i].notBefore, call.Done) })
	least = h.entries[max(firstOpen-1, 0)].seq
	switch {
	case firstLater < len(h.entries):
		return least, h.entries[firstLater].seq - 1
	case h.whole:
		return least, h.entries[firstLater-1].seq
	}
	return least, unbounded
}
