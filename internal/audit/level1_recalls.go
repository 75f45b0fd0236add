package audit

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// A level1Purse is what the audit keeps only of a purse with no anchor.
type level1Purse struct {
	// lastAsked is one more than the highest number of a recall that it knows of. No homecoming may answer a later one.
	lastAsked uint64
	// histories are home's lists of the account's keys, in the whole archive.
	histories []ledger.KeyHistory
	// disowned are the keys whose revocation here one of those may undo, and a later one make again.
	disowned []charter.Key
	cure     cure
	// stranded is what a recall had sent home, and has just come back. It may be sent again.
	stranded charter.Amount
	// heldBack is all that has come back so while it was frozen here, for the thaw to send.
	heldBack charter.Amount
}

func (p *purse) noteSendHome(index uint64, request certificate.SendHome) {
	r := recall{index: index, before: min(request.Before, certificate.Ceiling(index)), highestBefore: request.Before}
	if len(p.recalls) > 0 {
		r.highestBefore = max(r.highestBefore, p.recalls[len(p.recalls)-1].highestBefore)
	}
	p.recalls = append(p.recalls, r)
	p.lastAsked = max(p.lastAsked, min(request.Number, index)+1)
}

// noteLoadAtLevel1 has two things to say that a load followed a recall: its index, and its rank. They agree
// unless home was restored or has lied.
func (p *purse) noteLoadAtLevel1(index, rank uint64, amount charter.Amount) {
	for i := range p.recalls {
		r := &p.recalls[i]
		if index >= r.before {
			r.most = min(r.most+amount, charter.MaxAmount)
		}
		if index >= r.highestBefore && rank > r.index {
			r.least = min(r.least+amount, charter.MaxAmount)
		}
	}
}

func (p *purse) sendsHomeAtLevel1(amount, balance charter.Amount) bool {
	again := amount == min(p.stranded, balance) || amount <= min(p.heldBack, balance)
	p.stranded = 0
	p.heldBack = 0
	if again {
		return amount > 0
	}
	return p.useRecall(balance - amount)
}
