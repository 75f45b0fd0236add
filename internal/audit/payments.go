package audit

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func (d *deep) maySpend(r *ruling) {
	frozenAtHome := r.by.purse != nil && (r.by.purse.frozen || r.by.purse.heard.frozen)
	d.forbid(r, r.by.frozen || frozenAtHome, "the account was frozen")
}

func (d *deep) pay(r *ruling, pay order.Pay) {
	if pay.To.Region == d.report.Region {
		d.paySale(r)
		d.payMany(r, order.PayMany{Shares: []order.Share{{To: pay.To.Account, Amount: pay.Amount, Memo: pay.Memo}}})
		return
	}
	d.maySpend(r)
	d.export(r, pay.To.Region, certificate.Export{Payee: pay.To.Account, Amount: pay.Amount, DeliverBy: pay.DeliverBy, Memo: pay.Memo, Sale: d.saleName(r, pay)})
}

func (d *deep) payMany(r *ruling, payroll order.PayMany) {
	d.maySpend(r)
	for _, share := range payroll.Shares {
		payee := d.account(share.To)
		d.forbid(r, payee != nil && payee.closed, "the payee was closed")
		r.post(ledger.Posting{Account: r.Account, Kind: ledger.Paid, Explained: true, Amount: -share.Amount, Counterparty: d.here(share.To), Memo: share.Memo})
		r.post(ledger.Posting{Account: share.To, Kind: ledger.Received, Amount: share.Amount, Counterparty: d.here(r.Account), Memo: share.Memo})
	}
}

func (d *deep) refund(r *ruling, refund order.Refund) {
	d.maySpend(r)
	original, found := d.books.Posting(r.Account, refund.Posting)
	d.forbid(r, found && refund.Received != 0 && refund.Received != original.Time, "its line is of another time")
	d.forbid(r, d.past4 && refund.Received != original.Time, "it does not give its line's time")
	corrected, credited := d.cases.CorrectedLines[ledger.Line{Account: r.Account, Seq: refund.Posting}]
	if credited {
		export := d.corrected[corrected].Export
		original = ledger.Posting{Kind: ledger.Imported, Amount: export.Amount, Counterparty: charter.Address{Region: corrected.Peer, Account: export.Payer}, Index: export.Index}
	}
	received := original.Kind == ledger.Received || original.Kind == ledger.Imported
	d.forbid(r, !found || !received || refund.Posting > r.by.lines, "it names no payment that the account had received")
	payer := original.Counterparty
	sale := payment{payee: r.Account, source: payer.Region, number: original.Index}
	if payer.Region == d.report.Region {
		sale.number = refund.Posting
	} else if credited {
		sale.mark = corrected.Mark
	} else if s := d.sliceWith(payer.Region, certificate.Exports, original.Index); s != nil {
		sale.mark = s.MarkOf(original.Index)
	}
	d.refunded[sale] += refund.Amount
	d.forbid(r, d.gaveBack(sale) > original.Amount, "the refunds then exceeded the payment")

	if payer.Region != d.report.Region {
		d.export(r, payer.Region, certificate.Export{
			Payee: payer.Account, Amount: refund.Amount, Purpose: certificate.Refund, Ref: original.Index, RefMark: sale.mark, RefAmount: original.Amount, Memo: refund.Memo,
		})
		return
	}
	r.post(ledger.Posting{
		Account: r.Account, Kind: ledger.RefundSent, Explained: true, Amount: -refund.Amount, Counterparty: payer, Index: refund.Posting, Memo: refund.Memo,
	})
	r.post(explained(ledger.Posting{
		Account: payer.Account, Kind: ledger.RefundReceived, Amount: refund.Amount, Counterparty: d.here(r.Account), Memo: refund.Memo,
	}, ledger.MeaningOfRefund(&original)))
}

func (d *deep) mayCommit(r *ruling) {
	d.maySpend(r)
	d.forbid(r, r.by.purse != nil || r.by.closed, "the account was closed, or is itself a purse")
}

func (d *deep) loadPurse(r *ruling, load order.LoadPurse) {
	d.mayCommit(r)
	r.by.noteLoad(load.Region)
	d.export(r, load.Region, certificate.Export{Amount: load.Amount, Purpose: certificate.Purse, Keys: r.by.keys})
}

func (d *deep) sendHome(r *ruling, send order.SendHome) {
	if r.by.purse == nil {
		d.forbid(r, send.Region == d.report.Region || d.newest().Region(send.Region) == nil, "it can have no purse there")
		r.by.notePurse(send.Region)
		delete(d.allowances, allowanceKey{r.Account, send.Region})
		return
	}
	d.forbid(r, send.Region != d.report.Region, "the purse is not in that region")
	d.forbid(r, r.by.frozen, "the account was frozen")
	r.by.purse.emptied = true
	if r.by.balance == 0 && d.past5 {
		r.number = ledger.NoExport
		return
	}
	d.export(r, r.by.row.Home.Region, r.by.homecoming())
}

func (a *account) homecoming() certificate.Export {
	return certificate.Export{Payee: a.row.Home.Account, Amount: a.balance, Purpose: certificate.Homecoming}
}

// An allowance is what is left of an account's leave for one region to ask it for top-ups.
type allowance struct {
	left, high charter.Amount
	// firstExport is the lowest index that a grant under these terms can have.
	firstExport uint64
	alone       bool // so its top-ups count against the treasury's limit
}

type allowanceKey struct {
	account charter.AccountID
	region  charter.RegionID
}

func (d *deep) beginAllowance(r *ruling, terms order.Standing) {
	d.mayCommit(r)
	r.by.notePurse(terms.Region)
	d.allowances[allowanceKey{r.Account, terms.Region}] = &allowance{terms.Cap, terms.High, d.tradeWith(terms.Region).nextExport, r.countsWhenDrawn}
}

// export expects the order to have made one, under the index that its receipt gives.
func (d *deep) export(r *ruling, to charter.RegionID, record certificate.Export) {
	record.Payer = r.Account
	if record.Purpose != certificate.Homecoming {
		record.Home = r.by.row.Home
	}
	r.number = r.receipt.Number
	record.IDHash = d.idHashDue(r.ID, to, r.number)
	r.lines = append(r.lines, d.exported(to, r.number, record, r.ID, r.receipt.Time))
}
