package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// Recovery is one loop. In each round a region's trustees book what is drafted, and let cargo flow.
// A round drafts corrections if there are any, and otherwise adjustments.

// A Draft is one round's work for one region.
type Draft struct {
	// Plan is what the confirmations alone call for.
	Plan Plan

	// These are to be booked.
	Corrections []order.ExportCorrection
	Stops       []order.Stop
	Reconciled  []order.Pair
	Adjustments []order.Adjustment

	// Drafted are the questions behind those. Open need an answer, and Offers may be given one.
	Drafted, Open, Offers []Question
	// Waiting are the cases that cannot be drafted yet.
	Waiting []Case
	// Debtors are the regions whose purses owe something here. Their own rounds collect what can be.
	Debtors []charter.RegionID
	// Uncollected is what each of those purses owes.
	Uncollected []Uncollected
	// Uncollectable need no answer.
	Uncollectable []Uncollectable
	// Obstacles are why cases were not worked out, or may yet change.
	Obstacles []Obstacle

	booked uint64
	decide func(Question) Answer
	// holds is what each payer has left, after the adjustments so far.
	holds map[charter.AccountID]charter.Amount
}

// An Obstacle keeps a round from being the last.
type Obstacle string

// The obstacles. Their texts are stable.
const (
	NoBooks    Obstacle = "no_backup"
	StaleBooks Obstacle = "stale_backup"
	Fenced     Obstacle = "fenced"
	// AwaitsCargo means that a stream is halted, or that an export which could change a case is still pending.
	AwaitsCargo Obstacle = "awaits_cargo"
)

// ErrNotSwitched means that the network must still recover by the rules of level 1, which this program does not draft.
var ErrNotSwitched = errors.New("the network has not switched to level 2, and this version drafts corrections only for one that has")

// Round works out what a region should book next. Books are the region's own, such as a backup that
// has passed the deep audit. Without them it drafts only corrections. Decide gives the trustees' answers.
func Round(ctx context.Context, known *charter.Charter, region charter.RegionID, held *Confirmations, books audit.Books, decide func(Question) Answer) (*Draft, error) {
	if !known.Switched() {
		return nil, ErrNotSwitched
	}
	d := &Draft{Plan: Corrections(known, region, held), decide: decide, holds: map[charter.AccountID]charter.Amount{}}
	d.draftCorrections(region)
	if books == nil {
		d.Obstacles = []Obstacle{NoBooks}
		return d, nil
	}
	view := ledger.View{Reader: books}
	if view.Region() != region {
		return nil, fmt.Errorf("the books are those of region %d, and not of %s", view.Region(), known.Region(region).Name)
	}
	switch {
	case d.Plan.outdates(known, view):
		d.Obstacles = []Obstacle{StaleBooks}
	case view.Fenced():
		d.Obstacles = []Obstacle{Fenced}
	case len(d.Corrections) == 0:
		return d, d.draftCases(ctx, known, held, books)
	}
	return d, nil
}

// Final reports whether nothing is left to do in the region, as far as these confirmations show.
func (d *Draft) Final() bool {
	unfinished := len(d.Open) + len(d.Waiting) + len(d.Obstacles) + len(d.Plan.Missing) + len(d.Plan.Disputed) + len(d.Plan.Others)
	return unfinished == 0 && len(d.Orders("")) == 0
}

// Orders returns the reconciliations to sign. They must be booked in that order.
func (d *Draft) Orders(reason string) []order.Reconcile {
	orders := WithStops(Orders(d.Corrections, reason), d.Stops, reason)
	booked := d.booked
	for part := range slices.Chunk(d.Adjustments, order.MaxAdjustments) {
		orders = append(orders, order.Reconcile{Adjustments: part, Booked: booked, Reason: reason})
		booked += uint64(len(part))
	}
	if len(d.Reconciled) > 0 {
		if len(orders) == 0 {
			orders = append(orders, order.Reconcile{Reason: reason})
		}
		orders[len(orders)-1].Reconciled = d.Reconciled
	}
	return orders
}

// ask files a question by its answer.
func (d *Draft) ask(q Question) Answer {
	answer := d.decide(q)
	switch {
	case q.Takes(answer):
	case q.Kind == Proved || q.Kind == Shortfall:
		answer = Approve
	case q.Kind.isOffer():
		d.Offers = append(d.Offers, q)
		return Undecided
	default:
		d.Open = append(d.Open, q)
		return Undecided
	}
	d.Drafted = append(d.Drafted, q)
	return answer
}

// draftCorrections marks as reconciled each peer about which it leaves nothing open.
func (d *Draft) draftCorrections(region charter.RegionID) {
	open := map[charter.RegionID]bool{}
	for _, c := range slices.Concat(d.Plan.Corrections, d.Plan.Unproved) {
		q := Question{Name: nameFor(c), Account: c.Payee, Amount: c.Amount, Correction: &c}
		if c.Remedy.Outward() {
			q.Account = c.Payer
		}
		if q.Why = d.Plan.doubts[c]; q.Why != "" {
			q.Kind = UnprovedCorrection
		}
		if answer := d.ask(q); answer == Undecided {
			open[c.Peer] = true
		} else {
			c.Waived = answer == Waive
			d.Corrections = append(d.Corrections, c)
		}
	}
	d.Stops = slices.Clone(d.Plan.Stops)
	for _, stop := range d.Plan.UnprovedStops {
		switch d.ask(Question{Name: nameFor(stop), Kind: UnprovedStop, Account: stop.Account, Why: "it rests on keys that are now void, or on a freeze that a registrar may have lifted", Stop: &stop}) {
		case Approve:
			d.Stops = append(d.Stops, stop)
		case Waive:
			d.Stops = append(d.Stops, order.Stop{Peer: stop.Peer, Account: stop.Account})
		}
	}
	for _, gap := range d.Plan.Unchecked {
		if d.ask(Question{Name: nameFor(gap), Kind: LostHistory, Why: "what lies there was not compared", Gap: &gap}) == Undecided {
			open[gap.From+gap.Of-region] = true
		}
	}
	d.Reconciled = slices.DeleteFunc(slices.Clone(d.Plan.Unreconciled), func(pair order.Pair) bool { return open[pair.Peer] })
}

func (d *Draft) draftCases(ctx context.Context, known *charter.Charter, held *Confirmations, books audit.Books) error {
	view := ledger.View{Reader: books}
	owed, err := Cases(ctx, known, books, &d.Plan)
	if err != nil {
		return err
	}
	if !known.HasRestarts() {
		owed.Exposed = nil // No region confirms anything yet.
	}
	d.Uncollectable = owed.Uncollectable
	for _, holder := range owed.Exposed {
		theirs := Corrections(known, holder, held)
		_, unconfirmed := held.books(known, holder, view.Region())
		theirs.Missing = append(theirs.Missing, unconfirmed...)
		d.awaitFinalDebts(owed.Cases, holder, theirs)
	}
	d.Debtors, d.Uncollected = visitorsDebts(view)
	d.booked = view.Booked()
	for _, c := range owed.Cases {
		d.draftCase(books, c)
	}
	if owed.Unsettled || awaitsCargo(view) {
		d.Obstacles = []Obstacle{AwaitsCargo}
	}
	return nil
}

func (d *Draft) draftCase(books audit.Books, c Case) {
	view := ledger.View{Reader: books}
	if peer, abroad := view.Peer(c.Other.Region); abroad && peer.Halted() && c.Adjustment.Kind == order.Settle {
		c.Waits = "a stream with that region is halted"
	}
	if c.Waits != "" {
		d.Waiting = append(d.Waiting, c)
		return
	}
	a := c.Adjustment
	q := Question{Name: nameFor(a), Kind: c.Kind, Account: a.Account, Amount: max(a.Amount, -a.Amount), Why: c.Why, Adjustment: &a}
	payer, pays := a.Payer()
	if _, known := d.holds[payer]; pays && !known {
		d.holds[payer] = books.Balance(payer)
	}
	if pays {
		q.Lacks = max(q.Amount-d.holds[payer], 0)
	}
	if q.Lacks > 0 && q.Kind == Proved {
		q.Kind = Shortfall
	}
	switch answer := d.ask(q); {
	case answer == Undecided:
		return
	case answer == Waive:
		a.Kind, a.Amount, a.DuplicateOf = order.Waive, max(q.Amount, 1), charter.PaymentName{}
		pays = false
	case answer == Advance || answer == Honour:
		a.Advance = q.Lacks
	case q.Lacks > 0:
		q.Kind = Shortfall
		d.Open = append(d.Open, q)
		if q.Lacks == q.Amount {
			d.Drafted = d.Drafted[:len(d.Drafted)-1]
			return
		}
	}
	if pays {
		d.holds[payer] -= q.Amount - q.Lacks
	}
	d.Adjustments = append(d.Adjustments, a)
}

// outdates reports whether books lack a restart, or a correction that the region's own confirmations show.
func (p *Plan) outdates(known *charter.Charter, view ledger.View) bool {
	for _, peer := range view.Peers() {
		other := known.Region(peer.Region)
		if other == nil || peer.Generation != known.Region(view.Region()).Generation+other.Generation {
			return true
		}
		newer := func(page filedPage) bool { return page.Booked > view.Booked() }
		if with := p.compared[peer.Region]; with != nil && slices.ContainsFunc(slices.Concat(with.ours.exports, with.ours.imports), newer) {
			return true
		}
	}
	return !view.Levels().Switch.Taken
}

// awaitFinalDebts holds back the debts of a peer that has more to correct. What a third region has
// yet to show may put a purse there in debt, or may pay the debt that it has.
func (d *Draft) awaitFinalDebts(cases []Case, holder charter.RegionID, theirs Plan) {
	for _, missing := range theirs.Missing {
		if !slices.Contains(d.Plan.Missing, missing) {
			d.Plan.Missing = append(d.Plan.Missing, missing)
		}
	}
	uncorrected := len(theirs.Corrections)+len(theirs.Unproved) > 0
	if uncorrected && !slices.Contains(d.Plan.Others, holder) {
		d.Plan.Others = append(d.Plan.Others, holder)
	}
	if !uncorrected && len(theirs.Missing) == 0 {
		return
	}
	d.Uncollectable = slices.DeleteFunc(d.Uncollectable, func(debt Uncollectable) bool { return debt.Purse.Region == holder })
	for i, c := range cases {
		if c.Payment.IsDebt() && c.Other.Region == holder {
			cases[i].Waits = "the purse's region may have more to correct"
		}
	}
}

// An Uncollected is the debt of a visitor's purse, as the region that holds the purse sees it.
type Uncollected struct {
	Home   charter.RegionID
	Purse  charter.Address
	Amount charter.Amount
	// Closed is set if the purse can be neither paid nor loaded.
	Closed bool
}

func visitorsDebts(view ledger.View) (homes []charter.RegionID, debts []Uncollected) {
	for _, id := range slices.Sorted(maps.Keys(view.Indexes().Debts)) {
		if debtor, _ := view.Account(id); debtor.Visitor() {
			homes = append(homes, debtor.Home.Region)
			debts = append(debts, Uncollected{debtor.Home.Region, charter.Address{Region: view.Region(), Account: id}, view.Debt(id), debtor.Closed})
		}
	}
	slices.Sort(homes)
	return slices.Compact(homes), debts
}

// awaitsCargo reports whether an export is pending that a restart stranded, or that is an adjustment or a debtor's.
func awaitsCargo(view ledger.View) bool {
	for _, peer := range view.Peers() {
		for e := range view.PendingTo(peer.Region) {
			if e.Index < certificate.Floor(peer.Generation) || e.Record.Purpose == certificate.Adjustment || view.Debt(e.Record.Payer) > 0 {
				return true
			}
		}
		if peer.Halted() {
			return true
		}
	}
	return false
}
