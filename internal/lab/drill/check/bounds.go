package check

import (
	"cmp"
	"slices"
	"sort"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// A total is a number of postings and their sum.
type total struct {
	count uint64
	sum   charter.Amount
}

func (t *total) addIf(counts bool, amount charter.Amount) {
	if counts {
		t.count++
		t.sum += amount
	}
}

// A tally holds running totals of postings, in order of some time of theirs.
type tally []moment

type moment struct {
	at record.Time
	total
}

func newTally(postings []posting, side int, at func(*step) record.Time) (t tally) {
	for _, p := range postings {
		if p.side() == side {
			t = append(t, moment{at(p.step), total{1, p.amount}})
		}
	}
	slices.SortFunc(t, func(x, y moment) int { return cmp.Compare(x.at, y.at) })
	for i := 1; i < len(t); i++ {
		t[i].count += t[i-1].count
		t[i].sum += t[i-1].sum
	}
	return t
}

func (t tally) before(at record.Time) total {
	if n := sort.Search(len(t), func(i int) bool { return t[i].at >= at }); n > 0 {
		return t[n-1].total
	}
	return total{}
}

// Tallies bound an account whose history was too long to read back: a call sees
// all that was done before it began, and at most what was sent before it ended.
type tallies struct{ sent, done [2]tally }

// during returns, for debits and credits, what a call must and may have seen.
func (m *model) during(a *account, h *history, call record.Call) (surely, perhaps [2]total) {
	if h.tallies == nil {
		h.tallies = new(tallies)
		for side := range 2 {
			h.tallies.sent[side] = newTally(a.postings, side, func(s *step) record.Time { return s.sent })
			h.tallies.done[side] = newTally(a.postings, side, func(s *step) record.Time { return s.done })
		}
	}
	for side := range 2 {
		surely[side] = h.tallies.done[side].before(call.Sent - m.Skew)
		perhaps[side] = h.tallies.sent[side].before(call.Done + m.Skew + 1)
	}
	if !m.after(a.backlogOffered, call.Done) {
		perhaps[creditSide].count += a.backlogCount
		perhaps[creditSide].sum += a.backlogSum
	}
	return surely, perhaps
}

func (m *model) balanceBounds(a *account, h *history, call record.Call) (least, most charter.Amount) {
	surely, perhaps := m.during(a, h, call)
	return a.opening.Balance + surely[creditSide].sum + perhaps[debitSide].sum,
		a.opening.Balance + perhaps[creditSide].sum + surely[debitSide].sum
}

// narrowLines tightens bounds on the number of lines during a call.
func (m *model) narrowLines(a *account, h *history, call record.Call, least, most uint64) (uint64, uint64) {
	surely, perhaps := m.during(a, h, call)
	return max(least, a.opening.Lines+surely[debitSide].count+surely[creditSide].count),
		min(most, a.opening.Lines+perhaps[debitSide].count+perhaps[creditSide].count)
}
