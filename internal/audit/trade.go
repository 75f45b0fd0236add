package audit

import (
	"context"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// trade is what a region's history and archive show of one other region.
type trade struct {
	floor uint64
	// Of the present generation, to set against the region's statements.
	imported, exported, refunded certificate.Tally

	credited, returned certificate.Intervals // by the history
	arrived, refused   certificate.Intervals // by the archive
	posted, certified  credits
}

// credits sum up which exports went to which accounts.
type credits struct{ amounts, payees certificate.Tally }

func (c *credits) add(index uint64, amount charter.Amount, payee charter.AccountID) {
	c.amounts.Add(index, amount)
	c.payees.Add(index, charter.Amount(payee))
}

func (t *trade) count(tally *certificate.Tally, index uint64, amount charter.Amount) {
	if index >= t.floor {
		tally.Add(index, amount)
	}
}

func (t *trade) tallies() []certificate.Tally {
	return []certificate.Tally{t.imported, t.exported, t.refunded}
}

func tallies(peer ledger.Peer) []certificate.Tally {
	return []certificate.Tally{peer.Imported, peer.Exported, peer.Refunded}
}

func (d *deep) tradeWith(region charter.RegionID) *trade {
	if d.trade[region] == nil {
		peer, _ := d.view.Peer(region)
		d.trade[region] = &trade{floor: certificate.Floor(peer.Generation)}
	}
	return d.trade[region]
}

// once adds an index to a set, and reports whether it was new.
func once(set *certificate.Intervals, index uint64) bool {
	defer set.Add(certificate.Interval{First: index, End: index + 1})
	return !set.Contains(index)
}

func (d *deep) checkImport(p ledger.Posting) {
	t := d.tradeWith(p.Counterparty.Region)
	if !once(&t.credited, p.Index) {
		d.find(DecidedTwice, "export %d from region %d was credited twice", p.Index, p.Counterparty.Region)
	}
	t.posted.add(p.Index, p.Amount, p.Account)
	t.count(&t.imported, p.Index, p.Amount)
}

// checkExport lets two kinds of export pass without an order of their own: a
// grant within a cap that the payer signed, and a purse going to its home.
func (d *deep) checkExport(p ledger.Posting) {
	to := p.Counterparty.Region
	t := d.tradeWith(to)
	t.count(&t.exported, p.Index, -p.Amount)
	e, found := d.view.Export(to, p.Index)
	switch record := e.Record; {
	case !found || record.Payer != p.Account || record.Payee != p.Counterparty.Account || record.Amount != -p.Amount:
		d.find(Unbalanced, "line %d of account %d is not export %d of the stream to region %d", p.Seq, p.Account, p.Index, to)
	case record.Purpose == certificate.Grant:
		if d.granted[allowance{p.Account, to}] -= record.Amount; d.granted[allowance{p.Account, to}] < 0 {
			d.find(UnorderedEntry, "line %d of account %d is a grant beyond any cap that it signed", p.Seq, p.Account)
		}
	case record.Purpose != certificate.Homecoming || d.accounts[p.Account.Slot()].Home != p.Counterparty:
		d.unproved = append(d.unproved, move{p.Account, p.Amount, p.Counterparty})
	}
}

func (d *deep) checkReturn(p ledger.Posting) {
	to := p.Counterparty.Region
	t := d.tradeWith(to)
	t.count(&t.refunded, p.Index, p.Amount)
	e, _ := d.view.Export(to, p.Index)
	if !once(&t.returned, p.Index) || e.Record.Payer != p.Account || e.Record.Amount != p.Amount {
		d.find(NeverRefused, "line %d of account %d returns export %d again, or not as it left", p.Seq, p.Account, p.Index)
	}
	if e.Record.Purpose == certificate.Grant {
		d.granted[allowance{p.Account, to}] += p.Amount
	}
}

// checkArchive verifies every slice again, and demands that they certify all
// that the history credited and returned.
func (d *deep) checkArchive(ctx context.Context) {
	var verifier certificate.Verifier
	var slice certificate.Slice
	for number := uint64(0); number < d.totals.Archived && ctx.Err() == nil; number++ {
		raw := d.books.Archived(number)
		d.report.Slices++
		if err := verifier.Slice(d.newest, raw, &slice); err != nil || slice.Stream().Destination != d.report.Region {
			d.find(ForgedCargo, "slice %d of the archive is not another region's word to this one", number)
			continue
		}
		d.noteSlice(&slice)
	}
	for _, region := range slices.Sorted(maps.Keys(d.trade)) {
		t := d.trade[region]
		if t.posted != t.certified {
			d.find(NeverExported, "the credits from region %d are not the exports that it signed", region)
		}
		for returned := range t.returned.All() {
			for unrefused := range t.refused.Missing(returned) {
				d.find(NeverRefused, "exports %v to region %d were refunded without its signed refusal", unrefused, region)
			}
		}
	}
}

func (d *deep) noteSlice(s *certificate.Slice) {
	source := s.Stream().Source
	t := d.tradeWith(source)
	for _, record := range s.Controls() {
		outcome, _ := record.(certificate.Outcome)
		for _, run := range outcome.Runs {
			if run.Verdict.Refused() {
				t.refused.Add(certificate.Interval{First: run.First, End: run.First + run.Count})
			}
		}
	}
	for i, export := range s.Exports() {
		index, payee := s.Records().First+uint64(i), export.Payee
		if t.arrived.Contains(index) || !t.credited.Contains(index) {
			continue
		}
		if export.Purpose == certificate.Purse || export.Purpose == certificate.Grant {
			payee, _ = d.view.Visitor(charter.Address{Region: source, Account: export.Payer})
		}
		t.certified.add(index, export.Amount, payee)
	}
	if s.Stream().Kind == certificate.Exports {
		t.arrived.Add(s.Records())
	}
}
