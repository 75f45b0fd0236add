package audit

import (
	"context"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// At level 1 a refund of a payment that did not stand was settled through the supply: the payee's region
// spared him that much, and the payer's made it void. Where both were done, nothing is left to do.
// Where only one was, the payee's region finishes the job.

// allowForLevel1 goes through the whole history, if it has any correction of that level.
func (j *judge) allowForLevel1(ctx context.Context, books Books) error {
	past := newDeep(j.known.At(0), books)
	corrected := j.view.Corrected()
	if slices.ContainsFunc(corrected, func(c ledger.Crossed) bool { return !c.Plain }) {
		j.partial = j.partial || !ledger.InReach(func() { past.read(ctx) })
	}
	voided := map[ledger.CaseKey]charter.Amount{}
	for peer, with := range j.plan.compared {
		for _, refund := range with.voided {
			name, _ := j.paymentOf(peer, true, refund)
			at := ledger.CaseKey{Peer: peer, Payment: name}
			voided[at] = bounded(voided[at] + refund.Amount)
		}
	}
	reopened := map[sale]bool{}
	for _, c := range corrected {
		name, _ := j.paymentOf(c.Peer, c.Outward, c.Export)
		if d := j.all[ledger.CaseKey{Account: c.Party, Peer: c.Peer, Payment: name}]; d != nil && c.Plain && c.Remedy.TakesBack() && !d.closed {
			reopened[d.sale] = true
		}
	}
	for _, d := range j.inOrder() {
		if !d.OfPayee() {
			continue
		}
		d.spared = past.level1.spared[payment{d.Account, d.Peer, d.Payment.Number, d.Payment.Mark}]
		d.voided = min(voided[ledger.CaseKey{Peer: d.Peer, Payment: d.Payment}], d.refunded)
		d.refunded -= d.voided
		if past.level1.settled[d.sale] {
			if reopened[d.sale] && !d.stands {
				j.open(d, order.Waive, d.amount, UnprovedAdjustment, "a correction of level 1 gave back the other payment of its sale, and this one has been undone since: settle it by hand")
			}
			d.closed = true
		}
	}
	return ctx.Err()
}

// judgeSupply takes what the payee holds beyond his due, before counting what he was spared.
func (j *judge) judgeSupply(d *deal, excess charter.Amount) {
	over := d.spared + d.record.Supplied - d.voided
	switch held := over + min(excess, 0); {
	case held > 0:
		j.open(d, order.Supply, held, Proved, "an earlier correction spared a refund, which has come back since")
	case over < 0:
		j.open(d, order.Supply, over, UnprovedAdjustment, "only the payer's region says that it made the refund void")
	}
}
