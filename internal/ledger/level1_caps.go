package ledger

import (
	"iter"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// At level 1 a restored region guesses at its forgotten caps from its own last statement.

// recallCaps takes back the caps in the region's newest statement, if a restore has forgotten that. It only
// tightens, since a still later order may be lost too, and it leaves alone what the trustees have set since.
// It waits for the restore's amendment, which may say that a thief had the keys that signed it.
func (l *Ledger) recallCaps() {
	if l.Switched() || l.summary.Fence.Generation == 0 {
		return
	}
	home := l.home()
	held, found := first(l.view.NoticesOf(Statement, home.ID))
	forgotten := l.summary.LastStatement < held.Number && held.Number <= certificate.Floor(l.restoredInto())
	if !found || !forgotten || held.Epoch < home.FirstEpoch {
		return
	}
	note, err := certificate.ReopenNotice(held.Raw)
	if err != nil {
		broken("this region's own statement: %v", err)
	}
	lost := note.(*certificate.Statement)
	backup, _ := l.view.count(backupTable, key(0)) // Trustees who had left by then gave no order that it lacks.
	tightened := false
	for _, pair := range lost.Pairs {
		from := l.peer(pair.Peer)
		if from == nil || from.capOrdered || pair.Cap == 0 || from.Cap != 0 && from.Cap <= pair.Cap {
			continue
		}
		signed, ordered := OrderOfCap(l.charter, backup, home.ID, pair.Peer, pair.Cap, pair.CapOrder)
		if !ordered || l.hasLeftBehind(signed, pair.Peer) {
			continue
		}
		l.books.Put(capOrderTable, key(uint64(pair.Peer)), pair.CapOrder)
		from.Cap = pair.Cap
		from.fillCap()
		l.changed(from)
		tightened = true
	}
	if tightened {
		l.put(recalledTable, key(uint64(lost.Epoch), lost.Number), &held)
	}
}

// OrderOfCap reads an order, and reports whether it was signed for just that cap by the trustees of some charter,
// from a given number on. A statement rests only on its nodes' keys, which a thief may have.
func OrderOfCap(network *charter.Charter, since uint64, region, source charter.RegionID, limit charter.Amount, raw []byte) (*order.Signed, bool) {
	signed, err := order.Parse(raw)
	if err != nil || signed.CheckFor(network.Network, region) != nil {
		return nil, false
	}
	if set, sets := signed.Body.(order.SetCap); !sets || set.Source != source || set.Cap != limit {
		return nil, false
	}
	for past := range network.History() {
		if past.Number >= since && signersAmong(signed, past.Trustees.Keys) >= past.Trustees.Quorum {
			return signed, signed.Verify() == nil
		}
	}
	return nil, false
}

// hasLeftBehind reports whether these books show an order to be older than their own last word on a
// peer's cap. They have answered it, or the restart after a restore or a fork had made it void
// before that word was signed.
func (l *Ledger) hasLeftBehind(signed *order.Signed, peer charter.RegionID) bool {
	if _, _, answered := l.view.Answered(signed); answered {
		return true
	}
	last, err := order.Parse(l.view.CapOrder(peer))
	if err != nil {
		return false // There has been none.
	}
	for past := range l.charter.History() {
		made := past.MadeBy()
		if made.Region == nil || made.Region.ID != l.summary.Region || made.Fence == 0 && !endsFork(past, made.Region.ID) {
			continue
		}
		if began := made.Region.Generation; signed.Generation < began && began <= last.Generation {
			return true
		}
	}
	return false
}

// mostCapOrders keeps a statement small enough to open. It is three times the regions that there are.
const mostCapOrders = 128

// addCapOrders gives the caps in a statement their orders.
func (l *Ledger) addCapOrders(pairs []certificate.Pair) {
	if l.Switched() {
		return
	}
	var added int
	for i := range pairs {
		if pairs[i].Cap != 0 && added < mostCapOrders {
			pairs[i].CapOrder = l.view.CapOrder(pairs[i].Peer)
			added++
		}
	}
}

// restoredInto returns the generation that the last restore began, or zero. That restore
// cannot have forgotten a statement of this generation, or of any that a restart began since.
func (l *Ledger) restoredInto() (generation uint32) {
	fence := l.lastFence()
	if fence == 0 {
		return 0
	}
	// Several amendments may name one fence. History goes backwards, and so ends with the first.
	for past := range l.charter.History() {
		if made := past.MadeBy(); made.Fence == fence && made.Region.ID == l.summary.Region {
			generation = made.Region.Generation
		}
	}
	return generation
}

// LostStatements yields the signed statements from which caps were taken back.
func (v View) LostStatements() iter.Seq[Notice] { return rows[Notice](v, recalledTable, nil, nil) }

// noteLastOpen records the charter under which a fence goes up. Books that are behind
// one already may still lack the caps that they lacked then.
func (l *Ledger) noteLastOpen() {
	if !l.Switched() && !l.summary.Fence.Up {
		l.putCount(backupTable, key(0), l.charter.Number)
	}
}
