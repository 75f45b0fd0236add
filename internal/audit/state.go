package audit

import (
	"context"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// The audit looks ahead at the accounts' rows, at what other regions were told, and at what
// they said of purses. There will be more of those next time, so it reads them afresh. A
// bookmark has what the history has made of the books, and how much of each it had used up.

func (d *deep) save() []byte {
	c := new(codec)
	d.codeArchive(c)
	d.codeBooks(c)
	return c.out
}

// restore takes the place of readArchive.
func (d *deep) restore(ctx context.Context, state []byte) error {
	c := decoder(state)
	d.codeArchive(c)
	d.skipArchive()
	d.readArchive(ctx)
	for len(d.changes) > 0 && d.changes[0].before(d.heardUpTo) {
		d.hearNext()
	}
	d.codeBooks(c)
	if c.in.Close() != nil {
		return errMisfit
	}
	return nil
}

func (d *deep) codeArchive(c *codec) {
	numbers(c, &d.archive.drawnOn, &d.heardUpTo.archived, &d.heardUpTo.index)
	c.intervals(&d.archive.exports)
	table(c, d.archive.loads, (*codec).address, number)
}

func (d *deep) codeBooks(c *codec) {
	numbers(c, &d.official, &d.booked, &d.repayingAt)
	number(c, &d.lastOpened)
	numbers(c, &d.issued, &d.loss, &d.report.Balances)
	number(c, &d.restoredInto)
	list(c, &d.unclaimed, codePosting)
	list(c, &d.repaying, codePosting)

	inForce, accounts := slices.Index(d.charters, d.inForce), len(d.accounts)
	numbers(c, &inForce, &accounts)
	if inForce >= len(d.charters) || accounts > len(d.accounts) {
		c.in.Fail("fewer amendments or accounts than before")
		return
	}
	d.inForce = d.charters[max(inForce, 0)]
	for slot := range accounts {
		codeAccount(c, &d.accounts[slot])
	}

	table(c, d.issues, number, (*codec).flag)
	table(c, d.invitations, (*codec).key, pointed(codeInvitation))
	table(c, d.allowances, codeAllowanceKey, pointed(codeAllowance))
	table(c, d.revoked, codeHeldKey, (*codec).flag)
	table(c, d.refunded, codePayment, number)
	table(c, d.corrected, codeCorrectedExport, number)
	table(c, d.forgotten, number, codeForgottenNumber)
	table(c, d.last, codeSubject, func(c *codec, id *order.ID) { c.fixed(id[:]) })
	table(c, d.trade, number, codeTrade)
}

func codeAccount(c *codec, a *account) {
	// These were compared with the order that opened it, which will not be read again.
	row := a.row
	number(c, &row.ID)
	c.address(&row.Home)
	c.text(&row.Name)
	if row.ID != a.row.ID || row.Home != a.row.Home || row.Name != a.row.Name {
		c.in.Fail("account %d is another than before", row.ID)
	}
	mentioned := a.opened
	c.flags(&a.opened, &a.frozen, &a.closed)
	a.opened = a.opened || mentioned
	numbers(c, &a.balance, &a.debt.amount)
	number(c, &a.debt.generation)
	number(c, &a.lines)
	number(c, &a.budget)
	c.keys(&a.keys)
	c.keys(&a.readers)
	list(c, &a.pursesIn, number)
	for i := range c.length(len(a.briefings)) {
		codeBriefing(c, a, i)
	}
	if p := a.purse; p != nil {
		c.flags(&p.frozen, &p.heard.frozen)
		c.keys(&p.heard.keys)
		number(c, &p.heard.rank)
		number(c, &p.recalled)
		number(c, &p.stranded)
	}
}

func codeBriefing(c *codec, a *account, i int) {
	var b briefing
	if !c.reads() {
		b = *a.briefings[i]
	}
	number(c, &b.peer)
	numbers(c, &b.matched, &b.outdated)
	for _, change := range []*certificate.VisitorChange{&b.last, &b.believed} {
		c.keys(&change.Keys)
		c.flag(&change.Frozen)
	}
	if !c.reads() {
		return
	}
	switch told := a.briefingOf(b.peer); {
	case told != nil:
		b.last = told.last
		b.unmatched = slices.DeleteFunc(told.unmatched, func(change toldAt) bool { return change.index < b.matched })
		*told = b
	case b.matched == 0:
		a.briefings = append(a.briefings, &b)
	default:
		c.in.Fail("region %d has been told less than before", b.peer)
	}
}

func codeTrade(c *codec, pointer **trade) {
	if *pointer == nil {
		*pointer = newTrade()
	}
	t := *pointer
	number(c, &t.nextExport)
	c.intervals(&t.credited, &t.returned, &t.cancelled, &t.granted)
	table(c, t.tallies, number, pointed(func(c *codec, all *tallies) {
		for _, tally := range []*certificate.Tally{&all.imported, &all.exported, &all.refunded} {
			numbers(c, &tally.Count, &tally.Sum, &tally.Digest[0], &tally.Digest[1])
		}
	}))
}

func codePosting(c *codec, p *ledger.Posting) {
	number(c, &p.Account)
	number(c, &p.Time)
	number(c, &p.Kind)
	numbers(c, &p.Seq, &p.Index)
	numbers(c, &p.Amount, &p.Balance)
	c.address(&p.Counterparty)
	c.fixed(p.Order[:])
	c.text(&p.Memo)
}

func codeInvitation(c *codec, i *invitation) {
	c.text(&i.name)
	c.keys(&i.by)
	number(c, &i.until)
	c.flags(&i.withdrawn, &i.used)
}

func codeAllowanceKey(c *codec, key *allowanceKey) {
	number(c, &key.account)
	number(c, &key.region)
}

func codeAllowance(c *codec, a *allowance) {
	numbers(c, &a.left, &a.high)
	number(c, &a.firstExport)
}

func codeHeldKey(c *codec, held *heldKey) {
	number(c, &held.account)
	c.key(&held.key)
}

func codePayment(c *codec, p *payment) {
	number(c, &p.payee)
	number(c, &p.source)
	number(c, &p.number)
}

func codeCorrectedExport(c *codec, e *correctedExport) {
	number(c, &e.peer)
	c.flag(&e.outward)
	numbers(c, &e.index, &e.mark)
}

func codeForgottenNumber(c *codec, n *forgottenNumber) {
	number(c, &n.purse)
	number(c, &n.held)
}

func codeSubject(c *codec, s *order.Subject) {
	number(c, &s.Kind)
	number(c, &s.Number)
}
