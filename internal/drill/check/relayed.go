package check

import (
	"slices"

	"kestrelsound.coop/islandline/internal/drill/record"
)

// checkWithholding demands that the calls under one id were told the balance if, and
// only if, they were not relayed. It then replaces each relayed call by a copy that has
// the balance which the payer read, so that every other check treats it as any order.
func (m *model) checkWithholding(calls []*record.Order) {
	read := slices.IndexFunc(calls, func(o *record.Order) bool { return o.Kind == record.Lookup && o.Answer.Decided() })
	for i, call := range calls {
		if !call.Relayed || !call.Answer.Decided() {
			if call.Withheld {
				m.fail(Refusals, "the balance was withheld from %v", call)
			}
			continue
		}
		m.count(Access, 1)
		if !call.Withheld || call.Balance != 0 {
			m.fail(Access, "a till was told its buyer's balance: %v", call)
		}
		if read < 0 {
			m.fail(Evidence, "the payer never read the receipt of %v", call)
			continue
		}
		whole := *call
		whole.Withheld = false
		whole.Balance = calls[read].Balance
		calls[i] = &whole
	}
}
