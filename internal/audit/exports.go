package audit

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// exported takes the next index of a stream, holds the record that the destination
// is sent to the one that was due, and returns the line that it calls for.
func (d *deep) exported(to charter.RegionID, index uint64, due certificate.Export, id order.ID, at charter.Time) ledger.Posting {
	t := d.tradeWith(to)
	if index != max(t.nextExport, certificate.Floor(generationOf(index))) {
		d.find(Unbalanced, "export %d to region %d is out of its turn", index, to)
	}
	t.nextExport = index + 1
	t.in(generationOf(index)).exported.Add(index, due.Amount)

	e, found := d.view.Export(to, index)
	due.Made = at
	if isLoad(due.Purpose) {
		due.KeysAsOf = e.Record.KeysAsOf
		d.checkKeysAsOf(to, index, due)
		due.Revoked, due.Purse = e.Record.Revoked, e.Record.Purse
		d.checkDeedOf(to, index, due)
		if payer := d.account(due.Payer); payer != nil && !payer.hasRevoked(due.Revoked) {
			d.find(UnorderedEntry, "export %d to region %d misstates which keys account %d had revoked", index, to, due.Payer)
		} else if payer != nil && due.Purse != nil && due.Limit() != payer.limit {
			d.find(UnorderedEntry, "export %d to region %d misstates the daily limit of account %d", index, to, due.Payer)
		} else if payer != nil && payer.misstatesConfined(&e.Record) {
			d.find(UnorderedEntry, "export %d to region %d misstates which keys of account %d are confined", index, to, due.Payer)
		}
	} else if payer := d.account(due.Payer); payer != nil {
		due.Purse = payer.row.AsPayer()
	}
	t.cap.makeRoom(&e)
	if e.State == ledger.Delivered && due.Home.Region != 0 && due.Home.Region != to && due.Purse == nil {
		own := certificate.PurseNumber{Account: due.Payee, Home: due.Home}
		d.purseExports = append(d.purseExports, purseExport{ledger.ExportID{Destination: to, Index: index}, e.Outcome, own})
	}
	if !found || e.Order != id || e.Made != at || string(e.Record.AppendLeaf(nil)) != string(due.AppendLeaf(nil)) {
		d.find(UnorderedEntry, "export %d to region %d is not the one that account %d was debited for", index, to, due.Payer)
	}
	e.Record.RefAmount = due.RefAmount // The record of a refund leaves it out if the payment has no mark.
	return explained(ledger.Posting{
		Account: due.Payer, Time: at, Kind: ledger.Exported, Amount: -due.Amount,
		Counterparty: charter.Address{Region: to, Account: due.Payee}, Order: id, Index: index, Memo: due.Memo,
	}, e.Meaning())
}

// checkUnorderedExport knows two that need no order of their own: a purse that
// its home has recalled, and a grant under an allowance.
func (d *deep) checkUnorderedExport(p *ledger.Posting) {
	to := p.Counterparty.Region
	payer := d.account(p.Account)
	e, _ := d.view.Export(to, p.Index)
	var due certificate.Export
	var allowed bool
	switch {
	case payer == nil:
	case payer.purse != nil:
		due = payer.homecoming()
		due.Amount = -p.Amount
		due.Ref = e.Record.Ref
		allowed = to == payer.row.Home.Region && due.Ref <= payer.purse.lastAsked && payer.sendsHome(due.Amount, d.pursesForward())
	default:
		due = certificate.Export{Amount: -p.Amount, Purpose: certificate.Grant, Ref: e.Record.Ref, Keys: payer.keys}
		of, day := allowanceKey{p.Account, to}, d.dayOfTopUp(p.Time)
		allowed = !payer.closed && d.grant(of, due) && payer.spend(due.Amount, day) && d.drawAlone(of, due.Amount, day)
	}
	due.Payer = p.Account
	if !allowed || payer.frozen || !sameLine(p, d.exported(to, p.Index, due, order.ID{}, p.Time)) {
		d.unexplained(p)
	}
}

// grant draws on an allowance, and reports whether its terms and a request that
// had not been answered allow that.
func (d *deep) grant(key allowanceKey, grant certificate.Export) bool {
	request, asked := d.controlAt(key.region, grant.Ref).(certificate.TopUpRequest)
	terms := d.allowances[key]
	if !asked || request.Account != key.account || terms == nil || !once(&d.tradeWith(key.region).granted, grant.Ref) {
		return false
	}
	terms.left -= grant.Amount
	return terms.left >= 0 && grant.Amount <= min(request.Amount, terms.high)
}

// checkReturn holds a refund to the export as it left, and to its destination's signed refusal.
func (d *deep) checkReturn(p *ledger.Posting) {
	to := p.Counterparty.Region
	t := d.tradeWith(to)
	e, found := d.view.Export(to, p.Index)
	due := ledger.Posting{
		Account: e.Record.Payer, Time: e.Settled, Kind: ledger.Returned, Amount: e.Record.Amount,
		Counterparty: charter.Address{Region: to, Account: e.Record.Payee}, Order: e.Order, Index: p.Index, Memo: e.Record.Memo,
	}
	due.Explain(e.Meaning())
	if !found || p.Index >= t.nextExport || !once(&t.returned, p.Index) || !sameLine(p, due) {
		d.find(NeverRefused, "%s returns export %d again, or not as it left", describe(p), p.Index)
		return
	}
	outcome, _ := d.controlAt(to, e.Outcome).(certificate.Outcome)
	verdict, decided := outcome.VerdictOn(p.Index)
	if !decided || !verdict.Refused() {
		d.find(NeverRefused, "%s returns export %d without that region's signed refusal", describe(p), p.Index)
	}
	if generationOf(e.Outcome) == generationOf(p.Index) { // A statement does not tally stranded exports.
		t.in(generationOf(p.Index)).refunded.Add(p.Index, p.Amount)
	}
	switch e.Record.Purpose {
	case certificate.Payment:
		d.returned[ledger.ExportID{Destination: to, Index: p.Index}] = d.view.ExportMark(to, p.Index)
	case certificate.Refund:
		d.returnRefund(p, &e, verdict)
	case certificate.Adjustment:
		d.addPaid(p.Account, to, e.Record.Case.Payment, -p.Amount)
	}
	strandedHomeward := e.Record.Purpose == certificate.Homecoming && generationOf(e.Outcome) != generationOf(p.Index)
	if a := d.account(p.Account); strandedHomeward && a != nil && a.purse != nil {
		a.purse.owe(p.Amount)
		if recalled := e.Order == (order.ID{}); recalled { // Level 1 sends no other again.
			a.purse.stranded = p.Amount
			if a.frozen {
				a.purse.heldBack = min(a.purse.heldBack+p.Amount, charter.MaxAmount)
			}
		}
	}
	terms := d.allowances[allowanceKey{p.Account, to}]
	if e.Record.Purpose == certificate.Grant && terms != nil && p.Index >= terms.firstExport {
		terms.left += p.Amount
	}
}
