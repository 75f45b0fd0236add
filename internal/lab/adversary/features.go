package adversary

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A trip is a member, and another region in which to use everything.
type trip struct {
	member     charter.Address
	home, away *region
}

func (t trip) purse() charter.AccountID {
	id, _ := t.away.View.Visitor(t.member)
	return id
}

// A feature gives its orders, and returns what must hold once the boats have sailed.
type feature func(trip) (worked func() bool)

// useEveryFeature does so for every member whom the adversary could reach. All take
// each step together, so that the boats need sail only once for it.
func (w *world) useEveryFeature() {
	for _, r := range w.regions {
		w.asTrustees(r, r.Reconciled()) // The last step of a recovery. Recalls wait for it.
		w.useOffices(r)
	}
	w.settle()
	trips := w.trips()
	for _, step := range []struct {
		name string
		use  feature
	}{
		{"a payment abroad", w.payAbroad}, {"a cancel", w.cancel}, {"a purse's load", w.loadPurse},
		{"a payment from a purse", w.payFromPurse}, {"a refund", w.refund},
		{"a standing allowance", w.topUp}, {"sending a purse home", w.sendHome},
	} {
		w.log("everyone tries %s", step.name)
		var checks []func() bool
		for _, t := range trips {
			checks = append(checks, step.use(t))
		}
		w.settle()
		for i, worked := range checks {
			if !worked() {
				fail("%s does not work for %+v in r%d", step.name, trips[i].member, trips[i].away.ID)
			}
		}
	}
	w.changeKeys()
}

// trips leaves out what a registrar has closed, which is for good.
func (w *world) trips() (trips []trip) {
	for _, member := range w.members {
		for _, away := range []*region{w.region(insiders), w.region(2), w.region(robbed)} {
			t := trip{member, w.region(member.Region), away}
			account, _ := t.home.Account(member.Account)
			purse, _ := away.Account(t.purse())
			if t.home == away || member.Region == 3 || account.Closed || purse.Closed {
				continue
			}
			if w.revokedAt[purseName{member, away.ID}] {
				w.recover(member) // The thief may have revoked the member's key there.
			}
			if t.home.ID == w.burnt {
				w.forgive(t.home, member.Account)
			}
			w.as(charter.Address{Region: member.Region}, order.PayMany{Shares: []order.Share{{To: member.Account, Amount: 100}}})
			if away.ID == w.burnt || t.home.ID == robbed {
				w.forgive(away, t.purse())
			}
			trips = append(trips, t)
		}
	}
	return trips
}

// forgive ends an account's debt, or what it is given next would go to repay that. A restore or a cure leaves one if it takes back
// forged money that the account had sent away. That may be more than the treasury has, so it is issued first.
func (w *world) forgive(in *region, account charter.AccountID) {
	if debt := in.View.Indexes().Debts[account]; debt > 0 {
		overdrawn := in.View.Indexes().Debts[charter.Treasury]
		w.asTrustees(in, order.Issue{Number: in.View.Totals().NextIssue, Amount: overdrawn + debt})
		w.as(charter.Address{Region: in.ID}, order.PayMany{Shares: []order.Share{{To: account, Amount: debt}}})
	}
}

func (w *world) useOffices(r *region) {
	var overdrawn charter.Amount
	if r.ID == w.burnt {
		overdrawn = r.View.Indexes().Debts[charter.Treasury] // A restore's corrections may leave that, and an issue covers it first.
	}
	w.asTrustees(r, order.Issue{Number: r.View.Totals().NextIssue, Amount: overdrawn + 1000})
	guest := w.newSecret()
	w.asRegistrars(r, order.Invite{Invitation: guest.Key(), Name: "A guest"})
	enrol := r.Sign(charter.Treasury, order.Enrol{Key: guest.Key()}).Order
	enrol.ID = order.EnrolID(guest.Key())
	receipt, _, err := w.submit(r, must(enrol.Sign(guest)))
	if err != nil || receipt.Refusal != ledger.Accepted {
		fail("nobody can enrol in r%d: %+v, %v", r.ID, receipt, err)
	}
	w.asRegistrars(r, order.Close{Account: charter.AccountID(receipt.Number)})
}

// endsAs returns a check of an export's state.
func endsAs(state ledger.ExportState, from, to *region, index uint64) func() bool {
	return func() bool {
		export, _ := from.View.Export(to.ID, index)
		return export.State == state
	}
}

func (w *world) payAbroad(t trip) func() bool {
	paid := w.as(t.member, order.Pay{To: charter.Address{Region: t.away.ID}, Amount: 2})
	return endsAs(ledger.Delivered, t.home, t.away, paid.Number)
}

func (w *world) cancel(t trip) func() bool {
	paid := w.as(t.member, order.Pay{To: charter.Address{Region: t.away.ID}, Amount: 2})
	w.as(t.member, order.Cancel{Destination: t.away.ID, Index: paid.Number})
	return endsAs(ledger.Refunded, t.home, t.away, paid.Number)
}

func (w *world) loadPurse(t trip) func() bool {
	return endsAs(ledger.Delivered, t.home, t.away, w.as(t.member, order.LoadPurse{Region: t.away.ID, Amount: 5}).Number)
}

func (w *world) payFromPurse(t trip) func() bool {
	paid := w.insist(t.away, t.purse(), order.Pay{To: t.member, Amount: 2}, w.keys[t.member])
	return endsAs(ledger.Delivered, t.away, t.home, paid.Number)
}

// refund gives back some of what payFromPurse paid.
func (w *world) refund(t trip) func() bool {
	var received ledger.Posting
	for _, line := range t.home.Books.Postings(t.member.Account) {
		if line.Kind == ledger.Imported && line.Counterparty.Region == t.away.ID {
			received = line
		}
	}
	return endsAs(ledger.Delivered, t.home, t.away, w.as(t.member, order.Refund{Posting: received.Seq, Amount: 1}).Number)
}

func (w *world) topUp(t trip) func() bool {
	high := t.away.Balance(t.purse()) + 9
	w.as(t.member, order.Standing{Region: t.away.ID, Cap: 50, Low: high, High: high})
	return func() bool { return t.away.Balance(t.purse()) == high }
}

func (w *world) sendHome(t trip) func() bool {
	w.as(t.member, order.SendHome{Region: t.away.ID})
	return func() bool { return t.away.Balance(t.purse()) == 0 }
}

// changeKeys has every purse follow a recovery, a new device and a freeze, and then a revocation and a thaw.
func (w *world) changeKeys() {
	device := w.newSecret().Key()
	for _, member := range w.members {
		w.recover(member)
		w.as(member, order.AddKey{Key: device})
		w.asRegistrars(w.region(member.Region), order.Freeze{Account: member.Account, Frozen: true})
	}
	w.settle()
	w.judgePurses()
	for _, member := range w.members {
		w.as(member, order.RevokeKey{Key: device})
		w.asRegistrars(w.region(member.Region), order.Freeze{Account: member.Account})
	}
	w.settle()
	w.judgePurses()
}
