package ledger

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// The charter's cap bounds the inflow from every peer that has no cap of its own.

const (
	networkCappedTable Table = 96 // peer: present while its cap is the charter's
	capStartTable      Table = 97 // peer, amendment
)

// A CapStart is where, in the trade with one peer, a count under the charter's cap began.
type CapStart struct {
	Amendment  uint64
	Generation uint32
	Imported   uint64 // how many exports of that generation had been credited
	Archived   uint64 // how many slices had been archived
}

func (s *CapStart) code(c *coder) {
	number(c, &s.Amendment, &s.Imported, &s.Archived)
	number(c, &s.Generation)
}

// CapStarts yields those of one peer, oldest first.
func (v View) CapStarts(peer charter.RegionID) iter.Seq[CapStart] {
	return under[CapStart](v, capStartTable, key(uint64(peer)))
}

// OwnCap returns the cap that the trustees have set on one peer, or zero if only the charter's applies.
func (v View) OwnCap(p Peer) charter.Amount {
	if v.Get(networkCappedTable, key(uint64(p.Region))) != nil {
		return 0
	}
	return p.Cap
}

// followNetworkCap gives the charter's cap to new peers. An amendment that names the cap begins every count under it afresh.
func (l *Ledger) followNetworkCap() {
	renewed := l.charter.MadeBy().InflowCap != 0
	for _, p := range l.exchange.peers {
		if l.charter.InflowCap == 0 || l.view.OwnCap(p.Peer) != 0 || p.Cap != 0 && !renewed {
			continue
		}
		l.beginCap(p, 0)
		start := CapStart{Amendment: l.charter.Number, Generation: p.Generation, Imported: p.Imported.Count, Archived: l.summary.Archived}
		l.put(capStartTable, key(uint64(p.Region), start.Amendment), &start)
	}
}

// afterLostHistory stands for the first index that the lost history cannot have used, until the restart gives it.
const afterLostHistory = math.MaxUint64

// inLostGeneration reports whether the books were restored, and still share their indexes with the history that was lost.
func (l *Ledger) inLostGeneration() bool {
	return l.summary.Fence.Up && l.summary.Fence.Generation == 0
}

// beginCap counts a peer's inflow afresh, under a cap of its own or, for zero, the charter's.
func (l *Ledger) beginCap(from *peer, own charter.Amount) {
	from.Cap = cmp.Or(own, l.charter.InflowCap)
	if own == 0 && from.Cap != 0 {
		l.putCount(networkCappedTable, key(uint64(from.Region)), 1)
	} else {
		l.books.Delete(networkCappedTable, key(uint64(from.Region)))
	}
	from.Inflow = 0
	if l.Level() >= charter.GateDatedCapCounts {
		from.countBegan = l.now
		from.countsOurs, from.countsTheirs = from.sizes[certificate.Exports], from.received[certificate.Exports].Last().End
		if l.inLostGeneration() {
			from.countsOurs = afterLostHistory
		}
	}
	from.capFilled, from.Uncounted = false, false
	from.sweep = sweep{all: from.leastWaiting != 0}
	l.changed(from)
}

// checkStatesCaps rejects a lift that leaves the caps to the backup, which may have forgotten some.
func (l *Ledger) checkStatesCaps(body order.Body) error {
	if lift, ok := body.(order.Reconcile); ok && lift.Fence != 0 && !lift.StatesCaps && l.summary.Fence.Up {
		return ErrCapsUnstated
	}
	return nil
}

func (l *Ledger) mayStateCaps(lift order.Reconcile) Refusal {
	switch {
	case lift.StatesCaps && lift.Fence == 0:
		return NotFenced
	case slices.ContainsFunc(lift.Caps, func(c order.Cap) bool { return l.peer(c.Source) == nil }):
		return UnknownRegion
	}
	return Accepted
}

// stateCaps puts a lift's caps in place of the backup's, and gives no new room under them. A lift may be drafted
// days before it is submitted, so it never loosens a cap that was ordered for its own generation.
func (l *Ledger) stateCaps(o *order.Order, lift order.Reconcile) {
	if !lift.StatesCaps {
		return
	}
	l.putCount(capSetTable, key(l.summary.Official), l.summary.Archived)
	for _, p := range l.exchange.peers {
		var ordered charter.Amount
		if last, err := order.Parse(l.view.CapOrder(p.Region)); err == nil && last.Generation == o.Generation {
			ordered = last.Body.(order.SetCap).Cap
		}
		own := order.TighterCap(lift.CapOn(p.Region), ordered)
		if own == 0 && l.view.OwnCap(p.Peer) == 0 {
			continue
		}
		l.beginCap(p, own)
		if ordered == 0 {
			p.fillCap()
		}
	}
}
