package check

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// A flood's credits have no known times, so the bounds on a history that was not read
// back are wide. What one call saw of it must still stand for every later call.

// checkGrowth demands that no call saw fewer lines than one that had already ended.
func (m *model) checkGrowth(a *account, sights []sight) {
	byStart := slices.SortedFunc(slices.Values(sights), func(x, y sight) int { return cmp.Compare(x.Sent, y.Sent) })
	ended := slices.SortedFunc(slices.Values(sights), func(x, y sight) int { return cmp.Compare(x.Done, y.Done) })
	var longest sight
	for _, s := range byStart {
		for ; len(ended) > 0 && m.after(s.Sent, ended[0].Done); ended = ended[1:] {
			if ended[0].least > longest.least {
				longest = ended[0]
			}
		}
		if s.most < longest.least {
			m.fail(P1, "lines of %v vanished: after %v came %v", a.address, longest.what, s.what)
			m.suspectDisk(a.address, s.Call)
		}
	}
}

// checkMovements takes the reads in the order of their lines, and demands that from
// each to the next the balance moved by no more than could have been posted between.
func (m *model) checkMovements(a *account, h *history) {
	reads := slices.SortedFunc(slices.Values(a.reads), func(x, y *record.AccountRead) int {
		return cmp.Or(cmp.Compare(x.Seq, y.Seq), cmp.Compare(x.Sent, y.Sent))
	})
	for i := 1; i < len(reads); i++ {
		earlier := reads[i-1]
		later := reads[i]
		moved := later.Balance - earlier.Balance
		possible := moved == 0
		if later.Seq != earlier.Seq {
			surely, _ := m.during(a, h, earlier.Call)
			_, perhaps := m.during(a, h, later.Call)
			possible = moved >= perhaps[debitSide].sum-surely[debitSide].sum && moved <= perhaps[creditSide].sum-surely[creditSide].sum
		}
		if !possible {
			m.fail(P5, "nothing leads from the %v to the %v", earlier, later)
		}
	}
}
