package audit

import (
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// premises are what the rows said when old lines were judged by them. No honest ledger changes
// those. If some books have, the verdicts on the old lines no longer stand.
type premises struct {
	charter charter.Hash // the last in force
	rows    [sha256.Size]byte
}

// hashPremises gives the same for all later books, while the audit's state is the same.
func (d *deep) hashPremises() premises {
	rows := sha256.New()
	for number := range d.inForce.Number {
		fmt.Fprintln(rows, d.view.InForceAfter(number+1))
	}
	for official := range d.official {
		fmt.Fprintln(rows, d.view.ArchivedBeforeCap(official))
	}
	for _, step := range []ledger.Step{d.view.Levels().Activation, d.view.Levels().Switch} {
		if !step.Taken {
			step = ledger.Step{Official: d.official, Archived: d.report.Slices}
		}
		fmt.Fprintln(rows, min(step.Official, d.official), min(step.Archived, d.report.Slices))
	}
	for place, record := range d.view.UnreadableOrders() {
		fmt.Fprintf(rows, "%d %x\n", place, record)
	}
	for _, peer := range slices.Sorted(maps.Keys(d.trade)) {
		d.hashSent(rows, peer)
		d.hashArrivals(rows, peer, certificate.Exports, &d.trade[peer].credited)
		d.hashArrivals(rows, peer, certificate.Controls, &d.trade[peer].controls)
		starts := slices.Collect(d.view.CapStarts(peer))
		fmt.Fprintln(rows, starts[:min(len(starts), d.trade[peer].capHistory.known)])
	}
	return premises{d.inForce.Hash(), [sha256.Size]byte(rows.Sum(nil))}
}

func (d *deep) hashSent(to io.Writer, peer charter.RegionID) {
	t := d.trade[peer]
	for index, e := range d.exportsFrom(peer, 0) {
		fmt.Fprintf(to, "%d %d %d %x %d %x\n", index, e.Destination, e.Index, e.Order[:], e.Made, e.Record.AppendLeaf(nil))
		if !t.open.Contains(index) {
			fmt.Fprintf(to, "%d %d %d\n", e.State, e.Settled, e.Outcome)
		}
	}
	for row := range d.view.TreeRows(peer, t.nextExport) {
		fmt.Fprintf(to, "%x\n", row)
	}
	for leaf := range d.view.ControlLeaves(peer, certificate.Interval{First: t.unshelved[certificate.Controls], End: t.told}) {
		fmt.Fprintf(to, "%x\n", leaf)
	}
}

func (d *deep) hashArrivals(to io.Writer, source charter.RegionID, kind certificate.Kind, records *certificate.Intervals) {
	for in := range records.All() {
		for index := in.First; index < in.End; {
			run, archived := d.view.Arrival(certificate.Stream{Source: source, Kind: kind}, index)
			fmt.Fprintln(to, run.First, run.End, archived)
			index = max(index+1, run.End)
		}
	}
}

// keepsItsRows reports whether the books still have every account and slice, and no row for a record that had been shelved.
func (d *deep) keepsItsRows() bool {
	for peer, t := range d.trade {
		for kind, first := range t.unshelved {
			if d.view.FirstUnshelved(peer, certificate.Kind(kind)) < first {
				return false
			}
		}
	}
	kept := 0
	for row := range d.view.Accounts() {
		if kept == len(d.accounts) || !continues(&row, &d.accounts[kept].row) {
			break
		}
		kept++
	}
	return kept == len(d.accounts) && d.totals.Archived >= d.report.Slices
}

// continues compares what never changes in an account's row. That includes its first keys, since history names those by their places.
func continues(row, was *ledger.Account) bool {
	fixed := was.Keys[:min(len(was.Keys), ledger.FixedKeys)]
	sameKey := func(a, b ledger.AccountKey) bool { return a.Key == b.Key }
	return row.ID == was.ID && row.Name == was.Name && row.Home == was.Home && row.Anchor == was.Anchor && row.Downtime == was.Downtime &&
		len(row.Keys) >= len(fixed) && slices.EqualFunc(row.Keys[:len(fixed)], fixed, sameKey)
}
