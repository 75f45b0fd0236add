package sim

import (
	"maps"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// debts are a second opinion on a region's corrections. They say by how much each
// account's trade abroad differs from what the other regions' histories show of it.
// They come of summing lines, and match no export with another.
type debts struct {
	*region
	here *store.View
	// owed is what each account, even one that is gone, has still to be given. A debt to the region is negative.
	owed map[charter.AccountID]charter.Amount
	// named are the accounts that an export or an outcome would name as a purse, if they were one.
	named map[charter.AccountID]bool
}

// judgeCorrections demands that every account has borne exactly what was paid out
// abroad in its name, and been given all that was sent to it. Nothing may be in flight.
func (r *region) judgeCorrections() {
	r.witness.look(func(here *store.View) {
		d := debts{r, here, map[charter.AccountID]charter.Amount{}, map[charter.AccountID]bool{}}
		for _, peer := range r.regions {
			if peer != r {
				peer.witness.look(d.addAbroad)
			}
		}
		d.checkLoans()
		d.notePursesPaid()
		d.mergeForgottenPurses() // First, so that what the treasury kept for a number is not counted as given.
		bookedByHand, destroyed, lentDry, treasuryRanDry := d.subtractHere()
		d.mergeRetiredPurses()
		unpaid := -lentDry
		for _, account := range slices.Sorted(maps.Keys(d.owed)) {
			if d.owed[account] > 0 || d.owed[account] < 0 && !treasuryRanDry {
				r.fail("P3, P8: after the corrections in r%d, account %d is still out by %d", r.id, account, d.owed[account])
			}
			unpaid += d.owed[account]
		}
		if treasury := here.Balance(charter.Treasury); destroyed > -unpaid || destroyed < -unpaid && treasury > 0 {
			r.fail("P8: in r%d, %d was held twice, and the treasury has given up %d and holds %d", r.id, -unpaid, destroyed, treasury)
		}
		if booked := here.Totals().Loss - bookedByHand - destroyed; booked != unpaid {
			r.fail("P8: the corrections in r%d booked a loss of %d, and left %v unpaid", r.id, booked, d.owed)
		}
		if unpaid != 0 {
			r.note("correction left unpaid", unpaid)
		}
	})
}

// notePursesPaid finds the numbers that a credit has tied to a purse's home.
func (d debts) notePursesPaid() {
	for event := range d.here.History() {
		if event.Order == nil {
			continue
		}
		for _, c := range acceptedReconcile(event).Exports {
			if c.PayeeHome.Region != 0 {
				d.named[c.Payee] = true
			}
		}
	}
}

// mergeForgottenPurses counts what was done under a purse's forgotten number as that
// purse's, if it traded with any peer. Otherwise nothing ties the two together.
func (d debts) mergeForgottenPurses() {
	for number, home := range d.purseHomes {
		_, remembered := d.here.Account(number)
		purse, reopened := d.here.Visitor(home)
		if reopened && !remembered && d.named[number] {
			d.owed[purse] += d.owed[number]
			delete(d.owed, number)
		}
	}
}

// mergeRetiredPurses counts all of a member's purses as her current one, since lines abroad do not tell them apart.
func (d debts) mergeRetiredPurses() {
	for account := range d.here.Accounts() {
		if current, _ := d.here.Visitor(account.Home); account.Retired && current != account.ID {
			d.owed[current] += d.owed[account.ID]
			delete(d.owed, account.ID)
		}
	}
}

func (d debts) addAbroad(there *store.View) {
	peer := there.Region()
	for event := range there.History() {
		line := event.Posting
		switch {
		case event.Order != nil:
			d.addCorrectedAbroad(peer, acceptedReconcile(event).Exports)
		case line.Amount == 0 || line.Counterparty.Region != d.id:
		case line.Kind == ledger.Exported || line.Kind == ledger.Returned:
			sent, _ := there.Export(d.id, line.Index)
			d.owed[d.payee(peer, sent.Record)] -= line.Amount
		default:
			taken := certificate.Export{Payer: line.Counterparty.Account, Payee: line.Account}
			if account, _ := there.Account(line.Account); line.Kind == ledger.MovedIn && !account.Visitor() && account.ID != charter.Treasury {
				taken.Purpose = certificate.Homecoming
			}
			d.owed[d.payer(peer, taken)] -= line.Amount
			d.named[taken.Payer] = true
		}
	}
}

// addCorrectedAbroad counts what a peer has itself forgotten, and put back.
func (d debts) addCorrectedAbroad(peer charter.RegionID, corrections []order.ExportCorrection) {
	for _, c := range corrections {
		export := certificate.Export{Payer: c.Payer, Payee: c.Payee, Purpose: certificate.Purpose(c.Purpose)}
		switch {
		case c.Peer != d.id:
		case c.Remedy.Outward():
			d.owed[d.payee(peer, export)] += c.Amount
		case c.Remedy == order.CreditPayee:
			d.owed[d.payer(peer, export)] -= c.Amount
			d.named[c.Payer] = true
		default:
			d.owed[d.payer(peer, export)] += c.Amount
		}
	}
}

func (d debts) payee(source charter.RegionID, e certificate.Export) charter.AccountID {
	if e.Purpose == certificate.Purse || e.Purpose == certificate.Grant {
		e.Payee, _ = d.here.Visitor(charter.Address{Region: source, Account: e.Payer})
	}
	return e.Payee
}

func (d debts) payer(destination charter.RegionID, e certificate.Export) charter.AccountID {
	if e.Purpose == certificate.Homecoming {
		e.Payer, _ = d.here.Visitor(charter.Address{Region: destination, Account: e.Payee})
	}
	return e.Payer
}

// subtractHere takes off what the region's own history has done about each debt.
func (d debts) subtractHere() (bookedByHand, destroyed, lentDry charter.Amount, treasuryRanDry bool) {
	balances := map[charter.AccountID]charter.Amount{}
	for event := range d.here.History() {
		line := event.Posting
		if event.Order != nil {
			reconcile := acceptedReconcile(event)
			bookedByHand += reconcile.Loss
			treasuryRanDry = treasuryRanDry || len(reconcile.Exports) > 0 && balances[charter.Treasury] == 0
			continue
		}
		balances[line.Account] = line.Balance
		switch {
		case isHeldTwiceRepaid(line):
			destroyed -= line.Amount
		case isAdvance(line):
			lentDry += line.Amount // What the treasury lends and does not have is held twice too.
		case line.Kind == ledger.Corrected && !strings.HasPrefix(line.Memo, "export ") && line.Memo != ledger.ReclaimedMemo:
		case line.Kind == ledger.Corrected && line.Counterparty.Account != charter.Treasury:
			d.checkStandIn(line, balances[line.Counterparty.Account])
			d.owed[line.Counterparty.Account] -= line.Amount
		case line.Kind == ledger.Corrected, line.Kind != ledger.Issued && line.Counterparty.Region != d.id:
			d.owed[line.Account] -= line.Amount
		}
	}
	return bookedByHand, destroyed, lentDry, treasuryRanDry
}

// checkLoans demands that the treasury pays for all that each order lends, unless that order finds or leaves it empty.
func (d debts) checkLoans() {
	var treasury, unfunded charter.Amount
	var wasEmpty bool
	endOrder := func() {
		if unfunded < 0 || unfunded > 0 && !wasEmpty {
			d.fail("P8: the treasury of r%d holds %d, and lent %d more than it gave", d.id, treasury, unfunded)
		}
		unfunded, wasEmpty = 0, treasury == 0
	}
	for event := range d.here.History() {
		line := event.Posting
		if event.Order != nil {
			endOrder()
			continue
		}
		if line.Account == charter.Treasury {
			treasury, wasEmpty = line.Balance, wasEmpty || line.Balance == 0
		}
		if isAdvance(line) {
			unfunded += line.Amount
		}
	}
	endOrder()
}

func isAdvance(line ledger.Posting) bool {
	return line.Kind == ledger.Corrected && line.Memo == ledger.AdvanceMemo
}

func isHeldTwiceRepaid(line ledger.Posting) bool {
	return line.Kind == ledger.Corrected && line.Memo == ledger.HeldTwiceMemo
}

// checkStandIn lets the treasury act only for an account that is gone, or has paid all that it had.
func (d debts) checkStandIn(line ledger.Posting, balance charter.Amount) {
	_, exists := d.here.Account(line.Counterparty.Account)
	if line.Account != charter.Treasury || exists && (line.Amount > 0 || balance > 0) {
		d.fail("r%d posts %+v for an account that holds %d", d.id, line, balance)
	}
	if _, wasPurse := d.purseHomes[line.Counterparty.Account]; wasPurse && !exists && line.Amount < 0 && line.Memo != ledger.ReclaimedMemo {
		d.fail("r%d posts %+v for a purse whose number it has forgotten", d.id, line)
	}
	d.note("treasury stood in", line)
}

func acceptedReconcile(event ledger.Event) order.Reconcile {
	if reconcile, is := event.Order.Body.(order.Reconcile); is && event.Receipt.Refusal == ledger.Accepted {
		return reconcile
	}
	return order.Reconcile{}
}
