package audit

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// checkImport holds a credit from abroad to the export that its source signed.
func (d *deep) checkImport(p *ledger.Posting) {
	source := p.Counterparty.Region
	t := d.tradeWith(source)
	if !once(&t.credited, p.Index) {
		d.find(DecidedTwice, "export %d from region %d was credited twice", p.Index, source)
	}
	s := d.sliceWith(source, certificate.Exports, p.Index)
	if s == nil {
		d.disown(len(d.unclaimed), nil)
		d.find(NeverExported, "%s credits export %d, which that region never signed", describe(p), p.Index)
		return
	}
	// These outlast the slice, which the lines before this one may close.
	export := s.Exports()[p.Index-s.Records().First]
	archived := d.archive.number
	var mark uint64 // It takes some hashing, and only a sale needs it.
	if export.Sale != 0 {
		mark = s.MarkOf(p.Index)
	}

	due := ledger.Posting{
		Account: export.Payee, Time: p.Time, Kind: ledger.Imported, Amount: export.Amount,
		Counterparty: charter.Address{Region: source, Account: export.Payer}, Index: p.Index, Memo: export.Memo,
	}
	due.Explain(ledger.MeaningOf(&export, d.report.Region))
	var load *word
	switch export.Purpose {
	case certificate.Refund:
		due.Kind = ledger.RefundReceived
	case certificate.Adjustment:
		due.Account = d.successor(export.Payee)
		due.Kind = ledger.RefundReceived
		if export.Case.Payment.IsDebt() {
			due.Kind = ledger.MovedIn
		}
	case certificate.Homecoming:
		d.addCameHome(ledger.PurseAbroad{Account: export.Payee, Peer: source}, export.Amount)
		due.Kind = ledger.MovedIn
	case certificate.Purse, certificate.Grant:
		due.Kind = ledger.MovedIn
		due.Account = charter.Treasury
		if a := d.purseFor(due.Counterparty, export.Anchor()); a != nil {
			due.Account = a.row.ID
			load = &word{
				purse: a, rank: min(export.KeysAsOf, certificate.Ceiling(p.Index)),
				keys: slices.Clone(export.Keys), revoked: slices.Clone(export.Revoked), limit: export.Limit(),
				confined: export.Confined().Among(export.Keys),
			}
		} else if export.Payer != charter.Treasury {
			d.find(NeverExported, "%s is a load, and there is no purse for it", describe(p))
		}
	}
	d.disown(len(d.unclaimed), load)
	d.hearBefore(archived)
	if load != nil {
		load.hearLoad()
		load.purse.purse.noteNamed(p.Index, load.revoked, true)
		load.purse.purse.sayings = append(load.purse.purse.sayings, saying{rank: load.rank, generation: generationOf(p.Index)})
		load.purse.purse.loaded = true
		if export.Purse == nil {
			load.purse.purse.noteLoadAtLevel1(p.Index, load.rank, export.Amount)
		} else {
			loaded := load.purse.purse
			mayBeUnwanted := loaded.emptied && export.Purpose == certificate.Grant && d.level5At(p.Time)
			loaded.noteLoad(d.stampWithin(p.Counterparty.Region, p.Index, export.Trip()), export.Amount)
			loaded.emptied = loaded.emptied || mayBeUnwanted
		}
	}
	t.in(generationOf(p.Index)).imported.Add(p.Index, p.Amount)
	d.countInflow(p)
	d.importSale(source, p.Index, mark, export)
	if export.Purpose == certificate.Refund {
		d.importRefund(source, p.Index, export) // Only now is every return before it booked.
	}
	if export.Purpose == certificate.Adjustment {
		d.addPaid(due.Account, source, export.Case.Payment, -export.Amount)
	}

	payee := d.account(p.Account)
	switch {
	case !sameLine(p, due):
		d.find(NeverExported, "%s is not export %d as that region signed it", describe(p), p.Index)
	case export.DeliverBy != 0 && p.Time > export.DeliverBy:
		d.find(ForbiddenOrder, "%s was credited after its deadline", describe(p))
	case payee != nil && payee.closed && (export.Purpose == certificate.Payment || isLoad(export.Purpose)):
		d.find(ForbiddenOrder, "%s was credited to a closed account", describe(p))
	}
}
