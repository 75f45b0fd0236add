package audit

import (
	"cmp"
	"crypto/sha256"
	"hash"
	"maps"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/migrate/opening"
	"kestrelsound.coop/islandline/order"
)

// A migrated region's audit begins from the opening that the trustees signed for. The history before that
// was audited by its own release, under rules that are gone. Here it need only be the very history that the opening names.

// carried is what is left to read of such a history.
type carried struct {
	opening.History
	read       uint64
	hash       hash.Hash
	record     []byte
	unreadable map[uint64][]byte
	returns    []ledger.Posting
}

// readOpening comes once the rows of accounts and the briefings have been read.
func (d *deep) readOpening() {
	named, migrated := d.charters[0].Openings[d.report.Region]
	if !migrated {
		return
	}
	document := d.view.Opening()
	o, err := opening.Parse(document)
	if err != nil || sha256.Sum256(document) != named || len(o.Accounts) > len(d.accounts) {
		d.find(NotAsStated, "these books do not begin from the opening that the charter names")
		return
	}
	d.carried = carried{History: o.History, hash: sha256.New(), unreadable: maps.Collect(d.view.UnreadableOrders()), returns: ledger.Returns(o)}
	d.passUnreadable()
	for slot := range o.Accounts {
		d.openCarried(&d.accounts[slot], &o.Accounts[slot])
	}
	d.lastOpened = len(o.Accounts) - 1
	d.carryOffices(o)
	d.carryTrade(o)
}

// firstGeneration is that of the streams with a peer at the founding.
func (d *deep) firstGeneration(peer charter.RegionID) uint32 {
	return d.charters[0].Region(peer).Generation + d.charters[0].Region(d.report.Region).Generation
}

func (d *deep) openCarried(a *account, was *opening.Account) {
	anchor := certificate.Deed{Founders: was.Founders}.Anchor(was.Home)
	if a.row.ID != was.ID || a.row.Name != was.Name || a.row.Home != was.Home || a.row.Anchor != anchor {
		d.find(ForgedAccount, "account %d is not the one that the opening has in its place", a.row.ID)
		return
	}
	a.opened, a.frozen, a.closed, a.budget = true, was.Frozen, was.Closed, was.Budget
	for _, held := range was.Keys {
		if held.ReadOnly {
			a.readers = append(a.readers, held.Key)
		} else {
			a.keys = append(a.keys, held.Key)
		}
		if held.Revoked {
			a.revoke(held.Key)
		}
		if a.purse != nil {
			a.purse.admit(held.Key)
		}
	}
	if p := a.purse; p != nil {
		generation := d.firstGeneration(was.Home.Region)
		p.heard = word{purse: a, rank: ledger.OpeningRank(generation), keys: was.Founders, frozen: was.FrozenAtHome}
		p.sayings = append(p.sayings, saying{rank: p.heard.rank, generation: generation, frozen: was.FrozenAtHome})
		if p.loaded, p.frozen = true, was.FrozenAtHome; p.frozen {
			p.freezes++
		}
	}
}

func (d *deep) carryOffices(o *opening.Opening) {
	d.issued, d.loss, d.restoredInto = o.Issued, o.Loss, o.Restored
	for _, issue := range o.Issues {
		d.issues[issue.Number] = true
	}
	for _, i := range o.Invitations {
		d.invitations[i.Key] = &invitation{name: i.Name, by: i.By, until: i.Until, withdrawn: i.Withdrawn, used: i.Used}
	}
	for _, last := range o.LastOrders {
		d.last[order.Subject{Kind: last.Kind, Number: last.Number}] = last.ID
	}
	for _, of := range o.Refunded {
		d.refunded[payment{payee: of.Payee, source: of.Source, number: of.Number}] = of.Amount
	}
}

func (d *deep) carryTrade(o *opening.Opening) {
	for _, peer := range d.charters[0].Regions {
		if peer.ID != d.report.Region {
			t := d.tradeWith(peer.ID)
			t.nextExport = certificate.Floor(d.firstGeneration(peer.ID))
			t.cap.oldestOpen = t.nextExport
		}
	}
	for _, c := range o.Caps {
		t := d.tradeWith(c.Source)
		d.caps[c.Source], t.cap.limit, t.cap.inflow = c.Cap, c.Cap, c.Inflow
	}
	for _, purse := range o.Purses {
		if a := d.account(purse.Account); a != nil {
			a.notePurse(purse.Region)
		}
	}
	for _, terms := range o.Standings {
		if !terms.Ended {
			d.allowances[allowanceKey{terms.Account, terms.Region}] = &allowance{left: terms.Cap - terms.Granted, high: terms.High}
		}
	}
	for _, old := range o.Resent {
		d.checkResent(old)
	}
}

// checkResent expects the export that an opening calls for, which has no line.
func (d *deep) checkResent(old opening.Export) {
	payer := d.account(old.Payer)
	if payer == nil {
		return // Its row has been reported.
	}
	due := certificate.Export{Payer: old.Payer, Payee: old.Payee, Amount: old.Amount, Purpose: old.Purpose, DeliverBy: old.DeliverBy, Memo: old.Memo}
	switch old.Purpose {
	case certificate.Purse:
		due.Keys = payer.keys
	case certificate.Homecoming:
	default:
		due.Ref, due.Home, due.Sale = old.Ref, payer.row.Home, old.Sale
	}
	e, _ := d.view.Export(old.Destination, old.Index)
	d.exported(old.Destination, e.Index, due, old.Order, old.Made)
}

// takeCarried books an event and reports true, unless the opening has been passed.
func (d *deep) takeCarried(event *ledger.Event) bool {
	c := &d.carried
	switch {
	case c.read < c.Events:
		c.record = opening.Append(c.record[:0], event.Record())
		c.hash.Write(c.record)
		c.read++
		d.passUnreadable()
	case len(c.returns) > 0:
		if event.Order != nil || !sameLine(&event.Posting, c.returns[0]) {
			d.find(NotAsStated, "the history does not return export %d as the opening says", c.returns[0].Index)
		}
		c.returns = c.returns[1:]
	default:
		return false
	}
	if event.Order == nil {
		d.report.Postings++
		d.carrySales(&event.Posting)
		d.book(&event.Posting)
	} else {
		d.report.Orders++
		d.ids.add(d.nameOf(event.Order, event.Receipt))
	}
	if c.done() {
		d.passStatements()
	}
	return true
}

// carrySales comes before the line is booked.
func (d *deep) carrySales(line *ledger.Posting) {
	homeOf := func(payer charter.AccountID) (home charter.Address) {
		if a := d.account(payer); a != nil {
			home = a.row.Home
		}
		return home
	}
	for _, paid := range ledger.CarriedSales(d.report.Region, line, homeOf) {
		s, by := sale{paid.Home, paid.Payee, paid.Amount, paid.Name}, payment{payee: line.Account, source: d.report.Region, number: line.Seq}
		if line.Kind == ledger.Imported {
			by.source, by.number = line.Counterparty.Region, line.Index
		}
		if !d.isOnlyPayment(s, by) {
			d.sales[s] = cmp.Or(d.sales[s], by)
		}
	}
}

func (d *deep) passUnreadable() {
	for c := &d.carried; c.read < c.Events && c.unreadable[c.read] != nil; c.read++ {
		c.hash.Write(c.unreadable[c.read])
	}
}

func (c *carried) done() bool { return c.read == c.Events && len(c.returns) == 0 }

// checkCarried comes after the whole history.
func (d *deep) checkCarried() {
	if c := &d.carried; c.hash != nil && (!c.done() || opening.Hash(c.hash.Sum(nil)) != c.Hash) {
		d.find(NotAsStated, "the history from before the migration is not the one that the opening names")
	}
}
