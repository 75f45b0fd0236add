package losses

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

// A lie alters a page of a captured region's confirmation.
type lie struct {
	name string
	tell func(*world, *certificate.Confirmation)
}

func ofEachEntry(alter func(*world, *certificate.Entry)) func(*world, *certificate.Confirmation) {
	return func(w *world, c *certificate.Confirmation) {
		for i := range c.Entries {
			alter(w, &c.Entries[i])
			if !c.Outward {
				c.Entries[i].State = certificate.Paid
			}
		}
	}
}

var lies = []lie{
	{"it lists nothing", func(_ *world, c *certificate.Confirmation) { c.Entries = nil }},
	{"it leaves out the last", func(_ *world, c *certificate.Confirmation) { c.Entries = c.Entries[:max(len(c.Entries), 1)-1] }},
	{"it makes one up", func(w *world, c *certificate.Confirmation) {
		c.Entries = append(c.Entries, certificate.Entry{Index: c.Covers.End - 1, Payer: 1, Payee: 1, Amount: 900, State: certificate.Paid})
	}},
	{"it raises amounts", ofEachEntry(func(_ *world, e *certificate.Entry) { e.Amount += 900 })},
	{"it names other accounts", ofEachEntry(func(_ *world, e *certificate.Entry) { e.Payer, e.Payee = e.Payer+1, e.Payee+1 })},
	{"it names other purses", ofEachEntry(func(_ *world, e *certificate.Entry) { e.Anchor[0]++ })},
	{"it names other payees' purses", ofEachEntry(func(_ *world, e *certificate.Entry) { e.PayeeAnchor[0]++ })},
	{"it names other trips", ofEachEntry(func(_ *world, e *certificate.Entry) { e.Trip++ })},
	{"it names other sales", ofEachEntry(func(_ *world, e *certificate.Entry) { e.Sale *= 3 })},
	{"it names other cases", ofEachEntry(func(_ *world, e *certificate.Entry) { e.Case.Payment.Mark++ })},
	{"it says that all came back", ofEachEntry(func(w *world, e *certificate.Entry) { e.State, e.Date = certificate.Returned, w.Now })},
	{"it says that all arrived", ofEachEntry(func(_ *world, e *certificate.Entry) { e.State = certificate.Paid })},
	{"it says that her purse owes", func(w *world, c *certificate.Confirmation) {
		if purse := w.account(w.purse()); !c.Outward {
			c.Debts = []certificate.Debt{{Home: w.ada.Account, Purse: purse.ID, Anchor: purse.Anchor, Owes: 900}}
		}
	}},
	{"it claims each payment again", func(_ *world, c *certificate.Confirmation) {
		for _, e := range c.Entries {
			if !c.Outward {
				c.Claims = append(c.Claims, certificate.Claim{Payer: e.Payer, Payee: e.Payee, Index: e.Index, Mark: e.Mark, Amount: 900})
			}
		}
	}},
}

// tryLies drafts a region's round again under each lie of each peer. A later page replaces the true one.
func (w *world) tryLies(r *ledgertest.Region, confirmations []byte, truth *recovery.Draft) {
	for _, liar := range w.peersOf(r) {
		for _, l := range lies {
			told := slices.Clone(confirmations)
			for _, outward := range []bool{true, false} {
				if page, proofs, err := liar.View.Confirm(w.Charter, ledger.Page{Peer: r.ID, Outward: outward}); err == nil && page.Generation > 0 {
					l.tell(w, page)
					told = append(told, page.Seal(w.Quorum(liar.ID, page), proofs)...)
				}
			}
			w.judgeLie(l.name, liar.ID, w.draft(r, told, warily), truth)
		}
	}
}

// judgeLie demands that a peer's word alone moves no money, and that trustees who take it lose a member no more than she sent there.
func (w *world) judgeLie(name string, liar charter.RegionID, misled, truth *recovery.Draft) {
	for _, c := range misled.Corrections {
		// A region that was robbed may disown whatever was signed since. The first load is older than any theft.
		disowns := w.fate(liar).robbed && c.Remedy.UndoesForgery() && !(c.Purpose == uint8(certificate.Purse) && c.Index == 0)
		due := slices.ContainsFunc(truth.Corrections, func(d order.ExportCorrection) bool {
			if d.Remedy == order.ChargePayer { // The peer's word on its own payee is only kept, to be given back to it.
				d.PayeeAnchor = c.PayeeAnchor
			}
			return d == c
		})
		demand(disowns || due, "lie: a false correction is drafted unasked, when "+name, c)
	}
	for _, a := range misled.Adjustments {
		// To hide a difference lets a case be judged early, by the region's own books.
		early := len(truth.Corrections)+len(truth.Waiting) > 0
		due := slices.ContainsFunc(truth.Adjustments, func(b order.Adjustment) bool {
			return b.Account == a.Account && b.Payment == a.Payment && b.Amount >= a.Amount
		})
		demand(early || due, "lie: a false adjustment is drafted unasked, when "+name, a)
	}
	for _, q := range slices.Concat(misled.Drafted, misled.Open) {
		sent := sumOf(w.all("load", "sale", "part", "whole"))
		demand(q.Adjustment == nil || q.Amount <= sent*charter.Amount(1+w.Charter.Number), "lie: an adjustment has no bound, when "+name, q)
	}
}
