package recovery

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// Corrections know nothing of sales, refunds or purses. A case is what is still owed because of
// those: a target, less what has been booked. So nothing is drafted twice, and after another
// loss the new difference is drafted, which may undo an earlier adjustment. There are four targets.
//
//   - A payee holds what stands of a payment, less its refunds. Of one sale he keeps one payment.
//   - A payer has had no more back than she paid.
//   - A purse owes nothing while money that it sent home is uncollected.
//   - The treasury has made good no more than a thief took, and for one sale only once.
//
// Each region works out its own members' cases, and charges nobody else.

// A Case is an adjustment that is due.
type Case struct {
	order.Adjustment
	// Kind is [Proved] unless the trustees must decide it by name.
	Kind QuestionKind
	Why  string
	// Waits, unless empty, is why it cannot be drafted yet. It may then turn out otherwise.
	Waits string
}

// Unaudited are books that the deep audit could not check, since they lack a volume. Nothing that rests on them is proved.
type Unaudited struct{ audit.Books }

// Owed is what a region's members owe.
type Owed struct {
	Cases []Case
	// Exposed are the peers whose word could open another case: members have loaded purses there, or have had duplicates back.
	Exposed []charter.RegionID
	// Uncollectable are the debts that no adjustment will pay.
	Uncollectable []Uncollectable
	// Unsettled is set while an export is on its way that bears on a payment which a loss has touched. It may open a case at either end.
	Unsettled bool
}

// Cases works from a region's books, and from the confirmations that a plan was made from. It changes nothing, and fails only if ctx ends.
func Cases(ctx context.Context, known *charter.Charter, books audit.Books, plan *Plan) (Owed, error) {
	j := &judge{deals: readDeals(known, ledger.View{Reader: books}), known: known, plan: plan}
	_, unaudited := books.(Unaudited)
	j.partial = j.partial || unaudited
	j.readConfirmations()
	if err := j.allowForLevel1(ctx, books); err != nil {
		return Owed{}, err
	}
	all := j.inOrder()
	j.Unsettled = slices.ContainsFunc(all, func(d *deal) bool { return d.touched && d.inFlight && !d.closed })
	keepers := j.keepers(all)
	all = slices.DeleteFunc(all, func(d *deal) bool {
		_, exists := j.view.Account(d.Account) // The treasury holds a forgotten number's money until it is claimed.
		return !exists || d.closed || d.Payment.IsDebt()
	})
	for _, d := range all {
		if d.OfPayee() {
			j.judgePayee(d, keepers[d.sale])
		} else {
			j.judgePayer(d)
		}
	}
	j.judgeHonours(all, keepers)
	for _, peer := range slices.Sorted(maps.Keys(plan.compared)) {
		j.judgeDebts(peer)
	}
	j.Exposed = slices.Sorted(maps.Keys(j.exposed))
	return j.Owed, ctx.Err()
}

type judge struct {
	*deals
	known *charter.Charter
	plan  *Plan
	// differing are the payments on which an uncorrected export bears, and claims are the peers'. Their keys have no account.
	differing map[ledger.CaseKey]bool
	claims    map[ledger.CaseKey]charter.Amount
	Owed
}

func (j *judge) readConfirmations() {
	j.differing = map[ledger.CaseKey]bool{}
	j.claims = map[ledger.CaseKey]charter.Amount{}
	for peer, with := range j.plan.compared {
		for i, d := range slices.Concat(with.outward, with.inward) {
			if name, bears := j.paymentOf(peer, i < len(with.outward), d.Entry); bears {
				j.differing[ledger.CaseKey{Peer: peer, Payment: name}] = true
			}
		}
		claims := func(page *filedPage) []certificate.Claim { return page.Claims }
		for _, claim := range listedIn(with.theirs.imports, claims, func(c certificate.Claim) charter.AccountID { return c.Payer }) {
			j.claims[ledger.CaseKey{Peer: peer, Payment: charter.PaymentName{Source: j.region, Number: claim.Index, Mark: claim.Mark}}] = claim.Amount
		}
	}
}

// keepers chooses the payment of each sale that its payee keeps, and has the others name that.
func (j *judge) keepers(all []*deal) map[sale]*deal {
	rivals := map[sale][]*deal{}
	waits := map[sale]string{}
	all = slices.DeleteFunc(slices.Clone(all), func(d *deal) bool { return !d.OfPayee() || d.sale.name == 0 || d.closed })
	for _, d := range all {
		waits[d.sale] = cmp.Or(waits[d.sale], j.waits(d))
		if d.remainder() > 0 && !j.isDuplicate(d) {
			rivals[d.sale] = append(rivals[d.sale], d)
		}
	}
	for _, d := range all {
		d.waits = waits[d.sale]
	}
	keepers := map[sale]*deal{}
	for s, payments := range rivals {
		keepers[s] = slices.MinFunc(payments, j.rank)
		for _, d := range payments {
			d.duplicateOf = keepers[s].Payment
		}
		keepers[s].duplicateOf = charter.PaymentName{}
	}
	return keepers
}

// isDuplicate reports whether a payment was returned as one, and what it duplicated still
// stands. That may have been refunded since, and then the payee has chosen to keep neither.
func (j *judge) isDuplicate(d *deal) bool {
	for seen := map[*deal]bool{}; d.adjusted() > 0 && !seen[d]; {
		seen[d] = true
		d = j.all[ledger.CaseKey{Account: d.Account, Peer: d.duplicateOf.Source, Payment: d.duplicateOf}]
		if d == nil || !d.stands {
			return false
		}
		if d.adjusted() <= 0 {
			return true
		}
	}
	return false
}

// rank puts first the payment that a payee would have, had nothing been lost. A part refund leaves
// a sale paid, so that is the one with the smallest remainder. A whole one lets the buyer pay
// again, so such a payment comes last, even if its refund came back.
func (j *judge) rank(a, b *deal) int {
	released := func(d *deal) bool { return d.fitting()+d.refundsBack >= d.amount }
	return cmp.Or(
		falseFirst(released(a), released(b)),
		cmp.Compare(a.remainder(), b.remainder()),
		cmp.Compare(a.adjusted(), b.adjusted()),
		falseFirst(a.Peer == j.region, b.Peer == j.region), // A local payment goes back at once.
		falseFirst(a.Peer == a.sale.home.Region, b.Peer == b.sale.home.Region))
}

func falseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}

// judgePayee takes the payment that the payee keeps of the deal's sale, if there is one.
func (j *judge) judgePayee(d, keeper *deal) {
	var keeps charter.Amount
	if d.sale.name == 0 || d == keeper {
		keeps = d.remainder()
	}
	excess := d.paid() - d.refunded - d.adjusted() - keeps
	switch {
	case excess > 0 && d.received > d.sent+d.overRefunded():
		j.open(d, order.Settle, excess, UnprovedAdjustment, "more has come from the payer by adjustment than these books show was due")
	case excess > 0 && d.voided > 0:
		j.open(d, order.Settle, excess, UnprovedAdjustment, "the payment stands, and only the payer's region says that it made the refund void")
	case excess > 0:
		j.open(d, order.Settle, excess, Proved, "its sale was paid twice")
	case excess < 0 && d.Peer == j.region:
		j.open(d, order.Settle, excess, Proved, "it went back as a duplicate, and the other payment has been undone")
	}
	if d.Peer != j.region {
		j.judgeClaim(d, keeps > 0)
		j.judgeSupply(d, excess)
	}
}

// judgeClaim asks the payer's region to undo all that went back of a payment that its payee now keeps, but for what made up for void refunds.
func (j *judge) judgeClaim(d *deal, kept bool) {
	switch claimed := j.view.Claimed(ledger.ClaimOf(j.adjustment(d, order.Claim, 0))); {
	case kept && d.adjusted() > d.voided && claimed != d.sent-d.voided:
		j.open(d, order.Claim, d.sent-d.voided, Proved, "it went back as a duplicate, and the other payment has been undone")
	case !kept && claimed > d.received:
		j.open(d, order.Claim, 0, Proved, "it is a duplicate again")
	}
}

// judgePayer never charges more than these books saw come back.
func (j *judge) judgePayer(d *deal) {
	if d.received > 0 {
		j.exposed[d.Peer] = true
	}
	hadBack := d.refunded - d.adjusted()
	over := hadBack - min(d.fitting()+d.received, d.paid())
	claimed := min(j.claims[ledger.CaseKey{Peer: d.Peer, Payment: d.Payment}], d.received) + d.overRefunded() - d.sent
	switch {
	case claimed > max(over, 0):
		j.open(d, order.Settle, claimed, UnprovedAdjustment, "it came back as a duplicate, and only the payee's region says that it is none")
	case over <= 0:
	case d.amount == 0:
		j.open(d, order.Settle, over, UnprovedAdjustment, "this came back of a payment that the account never made")
	case over+d.sent > d.amount:
		j.open(d, order.Settle, over, UnprovedAdjustment, "far more has come back than was paid, so some of that may be forged")
	default:
		j.open(d, order.Settle, over, Proved, "more has come back than was paid")
	}
}

func (j *judge) adjustment(d *deal, kind order.AdjustmentKind, amount charter.Amount) order.Adjustment {
	a := order.Adjustment{
		Kind: kind, Account: d.Account, Other: charter.Address{Region: d.Peer, Account: d.other},
		Case: charter.Case{Payment: d.Payment}, Amount: bounded(amount), Refunded: j.view.RefundedIn(d.CaseKey),
	}
	if kind == order.Settle && d.OfPayee() {
		a.DuplicateOf = d.duplicateOf
	}
	return a
}

func (j *judge) open(d *deal, kind order.AdjustmentKind, amount charter.Amount, asks QuestionKind, why string) {
	c := Case{Adjustment: j.adjustment(d, kind, amount), Kind: asks, Why: why, Waits: j.waits(d)}
	doubt := d.doubt
	if with := j.plan.compared[d.Peer]; j.partial || with != nil && (with.ours.isPartial() || with.theirs.isPartial()) {
		doubt = "history that could change it is lost"
	}
	if doubt != "" && kind != order.Claim {
		c.Kind = cmp.Or(asks, UnprovedAdjustment)
		c.Why += "; " + doubt
	}
	if kind == order.Honour { // A shopkeeper need not wait. Any change is made up later.
		c.Waits = ""
	}
	j.Cases = append(j.Cases, c)
}

// waits says why a deal cannot be judged yet, if so.
func (j *judge) waits(d *deal) string {
	restarted := d.Peer != j.region && j.known.Region(j.region).Generation+j.known.Region(d.Peer).Generation > 0
	switch {
	case restarted && j.plan.compared[d.Peer] == nil:
		return "a confirmation is missing"
	case j.differing[ledger.CaseKey{Peer: d.Peer, Payment: d.Payment}]:
		return "an export that bears on it is still to be corrected"
	case d.inFlight:
		return "some of it is still on its way"
	}
	return d.waits
}
