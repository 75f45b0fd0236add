package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/migrate/opening"
	"kestrelsound.coop/islandline/order"
)

// A region that was migrated from an earlier release begins from an [opening.Opening], and not empty.
// Its streams begin in a new generation, and hold nothing of the old ones.

// An Opener fills new books, before any log: first [Opener.Begin], then [Opener.Carry] for each record of
// the history file, and last [Opener.End]. The books may be committed between any two calls.
type Opener struct {
	*opening.Opening
	events uint64
	closed map[ExportID]opening.Export
	block  carriedBlock
}

// Begin keeps the opening's document for the deep audit, and opens its accounts with no money.
func (o *Opener) Begin(l *Ledger, document []byte, secret opening.Secret) {
	l.AddEntropy(Entropy(secret))
	for i, part := range slices.Collect(slices.Chunk(document, openingPartBytes)) {
		l.books.Shelve(openingPartKey(i), part)
	}
	for _, p := range l.exchange.peers {
		l.putCount(openingTable, key(uint64(p.Region)), p.floor())
		p.shelved = [2]uint64{p.floor(), p.floor()}
	}
	for i := range o.Accounts {
		l.openCarried(&o.Accounts[i])
	}
	o.closed = map[ExportID]opening.Export{}
	for _, e := range o.Closed {
		o.closed[ExportID{e.Destination, e.Index}] = e
	}
}

func (l *Ledger) openCarried(a *opening.Account) {
	if a.ID != charter.Treasury {
		l.openAccount(Account{ID: a.ID, Name: a.Name, Home: a.Home})
	}
	account := l.accounts.edit(a.ID)
	account.Frozen, account.Closed, account.Budget = a.Frozen, a.Closed, a.Budget
	if account.Visitor() {
		account.Anchor = certificate.Deed{Founders: a.Founders}.Anchor(a.Home)
		account.FrozenAtHome, account.Loaded = a.FrozenAtHome, true
		account.keysAsOf = OpeningRank(l.peer(a.Home.Region).Generation)
		l.putCount(visitorTable, addressKey(a.Home), uint64(a.ID))
	}
	for _, held := range a.Keys {
		l.giveKey(account, AccountKey{Key: held.Key, ReadOnly: held.ReadOnly})
		if held.Revoked {
			l.takeKey(account, held.Key, forEver)
		}
	}
	l.saveAccount(account)
}

// inOpeningGeneration reports whether the region has not been restarted since its migration. That lost no line, so history keeps its name.
func (l *Ledger) inOpeningGeneration() bool {
	_, migrated := l.charter.Openings[l.summary.Region]
	return migrated && l.home().Generation == l.charter.At(0).Region(l.summary.Region).Generation
}

// OpeningRank is that of a purse's keys in an opening, given its streams' first generation. It outranks the loads that are sent
// again, which would undo a freeze, and no word that home says afterwards.
func OpeningRank(generation uint32) uint64 { return certificate.Floor(generation) + 1 }

// End takes on the rest of the state, returns the exports that go back, and sends the others again.
func (o *Opener) End(l *Ledger) {
	o.block.shelve(l)
	l.now = o.Time
	for _, a := range o.Accounts {
		if l.Balance(a.ID) != a.Balance {
			broken("the history of account %d comes to %d, and the opening says %d", a.ID, l.Balance(a.ID), a.Balance)
		}
	}
	o.carryOffices(l)
	o.carryPurses(l)
	for _, of := range o.Refunded {
		payment := importKey(of.Payee, of.Source, of.Number, 0)
		if of.Source == o.Region {
			payment = localKey(of.Payee, of.Number)
		}
		l.addRefunded(payment, of.Amount)
	}
	for _, line := range Returns(o.Opening) {
		l.post(line)
	}
	for _, e := range o.Resent {
		l.resend(e)
	}
	for _, p := range l.exchange.peers {
		l.resume(p)
		l.changed(p)
	}
	l.summary.Fence.Generation, l.summary.Generation = o.Restored, o.Numbering
	l.summary.Issued, l.summary.Loss = o.Issued, o.Loss
	l.summary.Holdings = l.sumOfBalances() + l.sumOfPending()
	l.summary.Carried = l.summary.Holdings - o.Issued
}

func (o *Opener) carryOffices(l *Ledger) {
	for _, issue := range o.Issues {
		l.putCount(issueTable, key(issue.Number), uint64(issue.Amount))
		l.summary.LastIssue = max(l.summary.LastIssue, issue.Number)
	}
	for _, i := range o.Invitations {
		id := order.EnrolID(i.Key)
		l.offices.invitations[i.Key] = true
		l.put(invitationTable, id[:], &invitation{
			Key: i.Key, Name: i.Name, Until: i.Until, UntilElapsed: int64(max(i.Until-o.Time, 0)), Withdrawn: i.Withdrawn, By: i.By,
		})
	}
	for _, last := range o.LastOrders {
		l.put(lastOrderTable, key(uint64(last.Kind), last.Number), (*lastOrder)(&last.ID))
	}
	for _, c := range o.Caps {
		l.beginCap(l.peer(c.Source), c.Cap)
		l.peer(c.Source).Inflow = c.Inflow
	}
}

// carryPurses leaves it to Release to tell each purse, as in any new generation.
func (o *Opener) carryPurses(l *Ledger) {
	for _, p := range o.Purses {
		abroad := purse{account: p.Account, region: p.Region, deed: certificate.Deed{Founders: p.Founders}}
		if p.Recalled {
			abroad.stamp, abroad.recalledAt = certificate.FirstStamp(l.home().Generation)+1, o.Time
		}
		l.savePurse(abroad)
	}
	for _, s := range o.Standings {
		l.saveStanding(&Standing{Account: s.Account, Region: s.Region, Cap: s.Cap, Low: s.Low, High: s.High, Granted: s.Granted, Ended: s.Ended})
	}
	for _, a := range o.Allowances {
		held := Allowance{Holder: a.Holder, From: a.From, Low: a.Low, High: a.High, Ended: a.Ended}
		l.purses.allowances[a.Holder] = append(l.purses.allowances[a.Holder], held)
		l.saveAllowance(&held)
	}
}

// Returns gives the lines that follow a migrated history, without their numbers and balances.
func Returns(o *opening.Opening) (lines []Posting) {
	for _, closed := range o.Closed {
		if e := exportOf(closed); e.State == Refunded {
			line := e.posting(Returned, closed.Amount)
			line.Time = o.Time
			lines = append(lines, line)
		}
	}
	return lines
}

// resend keeps an export's date, and has its old index lead to the new.
func (l *Ledger) resend(old opening.Export) {
	to, payer := l.peer(old.Destination), l.accounts.get(old.Payer)
	e := exportOf(old)
	switch old.Purpose {
	case certificate.Purse:
		e.Record = l.loadOf(payer, to, old.Amount)
		l.notePurse(payer.ID, to)
	case certificate.Homecoming:
		e.Record.Ref = 0
	default:
		e.Record.Home = payer.Home
	}
	l.now = old.Made
	l.enqueue(to, &e)
	l.putCount(openingTable, key(uint64(to.Region), old.Index), e.Index)
}
