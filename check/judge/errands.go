package judge

import (
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/client"
)

type transfer struct {
	payer charter.Address
	record.Share
}

func (j *judge) indexErrands() {
	j.errandsOf = map[transfer][]*record.Errand{}
	for _, e := range j.Errands {
		key := transfer{e.Payer, e.Share}
		j.errandsOf[key] = append(j.errandsOf[key], e)
	}
}

// errandOf returns the one of which a line is either end, or nil.
func (j *judge) errandOf(l *line) *record.Errand {
	var key transfer
	switch l.Kind {
	case client.KindPaid, client.KindExported, client.KindRefundSent, client.KindCollected:
		key = transfer{l.account.Address, record.Share{To: l.other, Amount: -l.Amount}}
	case client.KindReceived, client.KindImported, client.KindRefundReceived:
		key = transfer{l.other, record.Share{To: l.account.Address, Amount: l.Amount}}
	}
	for _, e := range j.errandsOf[key] {
		if strings.Contains(l.Memo, e.Memo) {
			return e
		}
	}
	return nil
}

func (j *judge) areErrands(lines []*line) bool {
	return !slices.ContainsFunc(lines, func(l *line) bool { return j.errandOf(l) == nil })
}

// errands demands that each was paid at most once, at both ends, and that all that was said of it was true.
// If some books are missing, what the others show still counts.
func (j *judge) errands() {
	debits, credits := map[*record.Errand]int{}, map[*record.Errand]int{}
	for _, b := range j.books {
		if b == nil || b.GivenUp != 0 {
			continue
		}
		for _, a := range b.accounts {
			for _, l := range a.lines {
				if l.Amount < 0 {
					debits[j.errandOf(l)]++
				} else {
					credits[j.errandOf(l)]++
				}
			}
		}
	}
	for _, e := range j.Errands {
		paid := debits[e]
		once := paid <= 1 && (credits[e] == paid || credits[e] == 0 && !j.Settled)
		truthful := paid > 0 && len(e.NotPaid) == 0 || paid == 0 && len(e.Paid) == 0
		if seen := max(paid, credits[e]); !j.haveAllBooks() && (seen == 0 || seen == 1 && len(e.NotPaid) == 0) {
			continue
		}
		j.demand(e.Promise, once && truthful, "%d from %s to %s (%q) was debited %d times and credited %d. Said to be paid: %q. Said not to be: %q",
			e.Amount, j.name(e.Payer), j.name(e.To), e.Memo, paid, credits[e], e.Paid, e.NotPaid)
	}
}
