package losses

import (
	"context"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

const (
	// tightCap lets one later load through, and no sale.
	tightCap charter.Amount = 10
	// tightCharterCap has room for her first load and one more.
	tightCharterCap = firstLoad + laterLoad
	// mostRounds is more than a tired operator should be asked for.
	mostRounds = 10
)

// book gives the trustees' order, which must be carried out.
func (w *world) book(r *ledgertest.Region, body order.Body) {
	refusal := r.AsTrustees(body).Refusal
	demand(refusal == ledger.Accepted, "the trustees' order is refused as "+refusal.Code(), r.ID, body)
}

// markReconciled lets money leave before any correction, as trustees may if a region never confirms.
func (w *world) markReconciled(r *ledgertest.Region) bool {
	w.book(r, r.Reconciled())
	return true
}

func (w *world) setCap(r *ledgertest.Region, limit charter.Amount) bool {
	source := home + holder - r.ID
	if peer, _ := r.View.Peer(source); r.View.OwnCap(peer) == limit && w.fate(r.ID).cap == limit {
		return false
	}
	w.fate(r.ID).cap = limit
	w.book(r, order.SetCap{Source: source, Cap: limit})
	return true
}

func (w *world) liftFence(r *ledgertest.Region) bool {
	if !r.Fence().Up {
		return false
	}
	w.book(r, order.Reconcile{Fence: r.Fence().Number})
	if peer, found := r.View.Peer(home + holder - r.ID); found {
		demand(r.View.OwnCap(peer) == w.fate(r.ID).cap, "caps: a restored region has another than the trustees set", r.ID, peer.Cap)
	}
	return true
}

// dismissRegistrars replaces both of home's. Their keys go to the thief.
func (w *world) dismissRegistrars() bool {
	region, secrets := *w.Charter.Region(home), w.Regions[home]
	w.thief.dismissed = secrets.Registrars
	secrets.Registrars = []*charter.Secret{w.Secret("successor", w.step, 0), w.Secret("successor", w.step, 1)}
	region.Registrars = []charter.Key{secrets.Registrars[0].Key(), secrets.Registrars[1].Key()}
	w.announce(w.region(home), w.Amend(region))
	return true
}

func (w *world) activate(r *ledgertest.Region) bool {
	was := r.Level()
	r.Activate()
	return r.Level() != was
}

// signSwitch makes the amendment that switches the network to the newest level, and gives it to no region.
func (w *world) signSwitch() bool {
	if w.Charter.NetworkLevel() == charter.NewestLevel {
		return false
	}
	for _, r := range w.Ledgers {
		r.Activate()
	}
	w.amendments = append(w.amendments, w.Switch())
	return true
}

// A policy is how the trustees answer what a draft asks them.
type policy = func(recovery.Question) recovery.Answer

// honestly believes every region, and lends whatever is lacking. But it spares Ada a load that she says she never sent.
func (w *world) honestly(q recovery.Question) recovery.Answer {
	c := q.Correction
	if q.Kind == recovery.UnprovedCorrection && c.Remedy == order.ChargePayer && c.Amount == forgedLoad && c.Purpose == uint8(certificate.Purse) {
		w.thief.waived = true
		return recovery.Waive
	}
	if w.spares && q.Kind == recovery.UnprovedCorrection && c.Remedy == order.ChargePayer && c.Purpose == uint8(certificate.Refund) {
		return recovery.Waive
	}
	if q.Kind == recovery.DoubtedCharge && q.Amount == forgedLoad { // It was booked before the theft was known.
		w.thief.waived = true
		return recovery.Honour
	}
	if q.Kind == recovery.ForgedPayment && w.honours {
		return recovery.Honour
	}
	return recovery.ApproveAll(q)
}

// warily takes nobody's word.
func warily(recovery.Question) recovery.Answer { return recovery.Undecided }

// confirmations returns every region's to every other.
func (w *world) confirmations() (file []byte) {
	for _, r := range w.Ledgers {
		for _, peer := range w.peersOf(r) {
			file = append(file, r.Confirm(peer)...)
		}
	}
	return file
}

func (w *world) draft(r *ledgertest.Region, confirmations []byte, decide policy) *recovery.Draft {
	var held recovery.Confirmations
	if len(confirmations) > 0 {
		err := held.Add(w.Charter, confirmations)
		demand(err == nil, "a confirmation cannot be read", err)
	}
	return must(recovery.Round(context.Background(), w.Charter, r.ID, &held, r.Books, decide))
}

// correct books one round for a region. If it is left half done, that is the first half of its corrections.
func (w *world) correct(r *ledgertest.Region, half bool) bool {
	if !half {
		return len(w.bookRound(r, w.honestly).Orders("")) > 0
	}
	all := w.draft(r, w.confirmations(), w.honestly).Corrections
	for _, reconcile := range recovery.Orders(all[:len(all)/2], "half") {
		w.book(r, reconcile)
		w.fate(r.ID).leftHalfDone = true
	}
	return len(all) > 1
}

func (w *world) bookRound(r *ledgertest.Region, decide policy) *recovery.Draft {
	confirmations := w.confirmations()
	draft := w.draft(r, confirmations, decide)
	if w.liars {
		w.tryLies(r, confirmations, draft)
	}
	w.judgeCollections(r, confirmations, draft)
	for _, reconcile := range draft.Orders("a loss") {
		w.book(r, reconcile)
		if len(reconcile.Exports)+len(reconcile.Adjustments) > 0 { // A tired operator signs it again.
			demand(r.AsTrustees(reconcile).Refusal != ledger.Accepted, "a draft is booked twice", r.ID, reconcile)
		}
	}
	return draft
}

// judgeCollections demands that the region which holds a purse does not think its recovery over while home can collect what came back.
func (w *world) judgeCollections(r *ledgertest.Region, confirmations []byte, draft *recovery.Draft) {
	if r.ID == home && slices.ContainsFunc(draft.Drafted, func(q recovery.Question) bool { return q.Kind == recovery.PurseDebt }) {
		theirs := w.draft(w.region(holder), confirmations, warily)
		demand(!theirs.Final() || len(theirs.Uncollected) > 0, "money: a recovery ends with a debt that home can collect")
	}
}

// recoverNow follows the runbook in the middle of a story.
func (w *world) recoverNow() bool {
	return w.troubled() && w.runbook(w.honestly)
}

// runbook is all that the trustees are told to do. It ends when every region's round is final.
func (w *world) runbook(decide policy) bool {
	final, last := w.rounds(decide)
	demand(final, "the runbook is stuck", last)
	return true
}

// amendForLosses cures each region that is robbed, restarts each that has forked, and tells them all.
func (w *world) amendForLosses() {
	for _, r := range w.Ledgers {
		if f := w.fate(r.ID); f.robbedSince != 0 {
			w.cure(r)
		} else if f.forked {
			w.restart(r)
		}
	}
	for _, r := range w.Ledgers {
		w.hear(r)
	}
}

// rounds follows the runbook for as long as that changes anything. If it does not end, it says what is left.
func (w *world) rounds(decide policy) (final bool, left []any) {
	w.amendForLosses()
	for round := 0; ; round++ {
		demand(round < mostRounds, "the runbook comes to no end")
		w.tick()
		before := w.revision()
		left = nil
		for _, r := range w.Ledgers {
			if draft := w.bookRound(r, decide); !draft.Final() {
				left = append(left, r.ID, draft.Obstacles, draft.Open, draft.Waiting, draft.Plan.Missing, draft.Plan.Disputed)
			}
			w.liftFence(r)
		}
		// An operator stops here if all is final, so nothing that then arrives may call for more.
		w.setCap(w.region(home), 0)
		w.setCap(w.region(holder), 0)
		w.settle()
		if left == nil || w.revision() == before {
			w.mostRounds = max(w.mostRounds, round)
			return left == nil, left
		}
	}
}

// handOverUnclaimed has the treasurer pass on what the deep audit lists as paid to a number which only a thief's copy had
// given her purse. He asks the payers, as the runbook says. So Cai gets back his refund of a payment that has been undone,
// and her purse gets what home had sent for its debt.
func (w *world) handOverUnclaimed() {
	var collected charter.Amount
	for _, line := range w.region(home).Books.Postings(w.ada.Account) {
		if line.Kind == ledger.Exported && line.Memo == ledger.CollectionMemo {
			collected -= line.Amount
		}
	}
	othersPaid := w.ever("gift", "part", "whole")
	if !w.fate(holder).robbed || collected == 0 && !othersPaid {
		return
	}
	r := w.region(holder)
	handOver := func(to person, amount charter.Amount) {
		if amount > 0 {
			r.Treasury().Order(order.Pay{To: to.Address, Amount: amount})
		}
	}
	for _, unclaimed := range must(audit.Deep(context.Background(), w.Founding, r.Books)).Unclaimed {
		if !othersPaid { // No payer can account for more.
			unclaimed.Amount = min(unclaimed.Amount, collected)
		}
		refunded := min(unclaimed.Amount, max(-w.kept(), 0))
		owed := min(unclaimed.Amount-refunded, collected, w.debt(w.purse()))
		collected -= owed
		handOver(w.cai, refunded)
		handOver(w.purse(), owed)
		handOver(w.ada, unclaimed.Amount-refunded-owed)
		w.settle()
	}
}
