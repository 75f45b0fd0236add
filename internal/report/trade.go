package report

import (
	"sort"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// Trade is what crossed to and from one other region. Its Opening and Closing are the net
// position: all that has ever come from there, less all that has gone there and not returned.
// Corrected is the trade that the trustees booked after a restore or a theft.
type Trade struct {
	Peer charter.RegionID
	Flows
	// Sent is all that has ever gone there and not returned, and Amended is the corrections' part in the position.
	Sent, Amended charter.Amount
	// Pending is the value of the exports whose outcome this region had not heard.
	Pending Ages
	// Generations divide the trade by the generation of its stream. What a restore forgot, and
	// the trustees booked as a loss, leaves two regions' books apart in that generation for good.
	Generations map[uint32]Traded `json:",omitempty"`
	// Later has, by generation, what the trustees have booked since the period's end for exports from before it.
	Later map[uint32]Traded `json:",omitempty"`
}

// Traded is a part of a [Trade].
type Traded struct{ Sent, Got, Pending charter.Amount }

func (t *Trade) count(export uint64, more Traded) {
	t.Generations = counting(t.Generations, export, more)
}

func counting(sums map[uint32]Traded, export uint64, more Traded) map[uint32]Traded {
	if sums == nil {
		sums = map[uint32]Traded{}
	}
	generation := certificate.GenerationOf(export)
	sum := sums[generation]
	sums[generation] = Traded{sum.Sent + more.Sent, sum.Got + more.Got, sum.Pending + more.Pending}
	return sums
}

func (t Trade) whole() Traded { return Traded{t.Sent, t.Got(), t.Pending.Sum()} }

// isDivided is false for the trade in a file of release 0.4.
func (t Trade) isDivided() bool {
	var sum Traded
	for _, part := range t.Generations {
		sum = Traded{sum.Sent + part.Sent, sum.Got + part.Got, sum.Pending + part.Pending}
	}
	return sum == t.whole()
}

// Got is all that has ever come from there.
func (t Trade) Got() charter.Amount { return t.Closing() + t.Sent }

// ageLimits part a day's link from a week's boat, a long split, and what is overdue in any case.
var ageLimits = [...]charter.Time{dayMs, 7 * dayMs, 30 * dayMs, 90 * dayMs}

var ageColumns = []string{"under_1_day", "1_to_7_days", "7_to_30_days", "30_to_90_days", "over_90_days"}

// Ages has a sum for each band of age, the newest first.
type Ages [len(ageLimits) + 1]charter.Amount

// Sum adds up the bands.
func (a Ages) Sum() (sum charter.Amount) {
	for _, value := range a {
		sum += value
	}
	return sum
}

func (a Ages) cells() (cells []any) {
	for _, value := range a {
		cells = append(cells, value)
	}
	return cells
}

type peer struct {
	Trade
	exported, returned certificate.Intervals
}

func (p *peer) follow(line *ledger.Posting) {
	export := certificate.Interval{First: line.Index, End: line.Index + 1}
	switch line.Kind {
	case ledger.Exported:
		p.exported.Add(export)
	case ledger.Returned:
		p.returned.Add(export)
	default:
		if line.Amount != 0 {
			p.count(line.Index, Traded{Got: line.Amount})
		}
		return
	}
	p.Sent -= line.Amount
	p.count(line.Index, Traded{Sent: -line.Amount})
}

// takeCorrection counts trade that a restore forgot, or a thief forged. Its lines name no other region.
func (r *reader) takeCorrection(at charter.Time, c order.ExportCorrection) {
	other := r.peers[c.Peer]
	if other == nil || c.Remedy.AmendsPurse() {
		return
	}
	export := ledger.CorrectedExport{Peer: c.Peer, Outward: c.Remedy.Outward(), Index: c.Index, Mark: c.Mark}
	change := changeOfPosition(c, r.remedies[export])
	r.remedies[export] = c.Remedy
	traded := Traded{Got: change}
	if export.Outward {
		traded = Traded{Sent: -change}
	}
	if r.ended {
		if c.Made < r.Until {
			other.Later = counting(other.Later, c.Index, traded)
			r.CorrectedLater++
		}
		return
	}
	other.Amended += change
	other.Sent += traded.Sent
	other.count(c.Index, traded)
	if at < r.From {
		other.Opening += change
	} else {
		other.Corrected += change
	}
}

// changeOfPosition needs the export's last remedy, since a refund that level 1 has voided still counts as credited.
func changeOfPosition(c order.ExportCorrection, last order.Remedy) charter.Amount {
	switch {
	case c.Remedy == order.VoidRefund && !last.TakesBack(), c.Remedy == order.CreditPayee && last == order.VoidRefund:
		return 0
	case c.Remedy == order.VoidRefund, c.Remedy == order.CreditPayee:
		return c.Amount
	}
	return -c.Amount
}

// agePending sorts the exports that had neither come back by the period's end, nor been heard to have arrived.
func (r *reader) agePending(to *peer) {
	for run := range to.exported.All() {
		for export := range r.view.ExportsAmong(to.Peer, run) {
			if to.returned.Contains(export.Index) || export.State == ledger.Delivered && r.settledInTime(&export) {
				continue
			}
			age := r.Until - 1 - export.Made
			to.Pending[sort.Search(len(ageLimits), func(band int) bool { return age < ageLimits[band] })] += export.Record.Amount
			to.count(export.Index, Traded{Pending: export.Record.Amount})
		}
	}
}
