package ledger

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A region that has lost history, or whose peer was robbed, may hold money that a correction will take away.
// Until the trustees mark its trade with a peer as reconciled, it sends nothing there of its own accord.

// unreconciledTable has a row for each such peer.
const unreconciledTable Table = 64

// Unreconciled reports whether the region has lost history, or a peer has been cured of stolen keys, since the two were last reconciled.
// A loss from before the switch to level 2 does not count.
func (v View) Unreconciled(peer charter.RegionID) bool {
	return v.Get(unreconciledTable, key(uint64(peer))) != nil
}

func (l *Ledger) awaitReconciliation(p *peer) {
	if l.Switched() {
		l.putCount(unreconciledTable, key(uint64(p.Region)), 1)
		p.unreconciled = true
	}
}

func (l *Ledger) mayMarkReconciled(pairs []order.Pair) Refusal {
	for _, pair := range pairs {
		switch with := l.peer(pair.Peer); {
		case with == nil:
			return UnknownRegion
		case pair.Generation != with.Generation:
			return CorrectionOutdated
		}
	}
	return Accepted
}

func (l *Ledger) markReconciled(pair order.Pair) {
	if l.view.Unreconciled(pair.Peer) {
		l.books.Delete(unreconciledTable, key(uint64(pair.Peer)))
		l.peer(pair.Peer).unreconciled = false
	}
	if with := l.peer(pair.Peer); with.Uncounted {
		with.Uncounted, with.unsaved = false, true
	}
}
