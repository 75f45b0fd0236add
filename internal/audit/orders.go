package audit

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A move is the part of a posting that an order must answer for.
type move struct {
	account      charter.AccountID
	amount       charter.Amount
	counterparty charter.Address
}

// checkOrder holds an order against the postings just before its receipt.
func (d *deep) checkOrder(signed *order.Signed, receipt ledger.Receipt) {
	if signed.Account == charter.Treasury {
		d.followOffices()
	}
	if signed.CheckFor(d.inForce.Network, d.report.Region) != nil || !d.mayHaveSigned(signed) {
		d.find(ForgedOrder, "order %s of account %d is not signed by anyone who could give it here", signed.ID, signed.Account)
	}
	var ordered []move
	if receipt.Refusal == ledger.Accepted {
		ordered = d.movesOf(&signed.Order)
		d.noteTerms(&signed.Order)
		d.followKeys(&signed.Order, receipt)
	}
	d.expect(ordered, "order "+signed.ID.String())
}

func (d *deep) expect(ordered []move, by string) {
	if !slices.Equal(ordered, d.unproved) {
		d.find(UnorderedEntry, "%s accounts for %v, and the history has %v", by, ordered[:min(3, len(ordered))], d.unproved[:min(3, len(d.unproved))])
	}
	d.unproved = d.unproved[:0]
}

func (d *deep) movesOf(o *order.Order) (moves []move) {
	here := func(account charter.AccountID) charter.Address {
		return charter.Address{Region: o.Region, Account: account}
	}
	pay := func(to charter.Address, amount charter.Amount) {
		if moves = append(moves, move{o.Account, -amount, to}); to.Region == o.Region {
			moves = append(moves, move{to.Account, amount, here(o.Account)})
		}
	}
	switch body := o.Body.(type) {
	case order.Pay:
		pay(body.To, body.Amount)
	case order.PayMany:
		for _, share := range body.Shares {
			pay(here(share.To), share.Amount)
		}
	case order.Refund:
		original, _ := d.books.Posting(o.Account, body.Posting)
		pay(original.Counterparty, body.Amount)
	case order.LoadPurse:
		pay(charter.Address{Region: body.Region}, body.Amount)
	case order.Issue:
		moves = append(moves, move{account: charter.Treasury, amount: body.Amount})
	case order.Reconcile:
		moves = d.movesOfReconcile(body)
	}
	return moves
}

// An allowance is an account's leave for one region to ask it for top-ups.
type allowance struct {
	account charter.AccountID
	region  charter.RegionID
}

// noteTerms remembers what an order allows later lines and orders to do.
func (d *deep) noteTerms(o *order.Order) {
	switch body := o.Body.(type) {
	case order.Issue:
		d.issued += body.Amount
	case order.Invite:
		d.invited[body.Invitation] = true
	case order.Standing:
		d.granted[allowance{o.Account, body.Region}] = body.Cap
	}
}

// mayHaveSigned asks whether the signers had the right at this point of the history.
func (d *deep) mayHaveSigned(signed *order.Signed) bool {
	signers, kind, home := signed.Keys(), signed.Body.Kind(), d.inForce.Region(d.report.Region)
	switch {
	case !d.opened(signed.Account) || home == nil:
		return false
	case signed.Account != charter.Treasury:
		return kind < order.KindOpen && charter.CountAmong(d.keys[signed.Account.Slot()], signers) > 0
	case kind == order.KindEnrol:
		return slices.ContainsFunc(signers, func(key charter.Key) bool { return d.invited[key] })
	case kind >= order.KindIssue:
		return d.inForce.Trustees.Approve(signers)
	case kind == order.KindRecover:
		return charter.CountAmong(home.Registrars, signers) >= order.RecoveryQuorum
	case kind >= order.KindOpen:
		return charter.CountAmong(home.Registrars, signers) > 0
	default:
		return charter.CountAmong(home.Treasurers, signers) > 0
	}
}
