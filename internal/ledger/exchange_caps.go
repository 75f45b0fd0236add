package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// setCap bounds what a captured region could make this one hold.
func (l *Ledger) setCap(signed *order.Signed, set order.SetCap) Refusal {
	from := l.peer(set.Source)
	if from == nil {
		return UnknownRegion
	}
	if l.superseded(set, set.Replaces) {
		return Superseded
	}
	l.noteLast(&signed.Order)
	l.books.Put(capOrderTable, key(uint64(from.Region)), signed.Bytes())
	l.putCount(capSetTable, key(l.summary.Official), l.summary.Archived)
	l.beginCap(from, set.Cap)
	from.capOrdered = true
	return Accepted // What waits is left to a release, which waits for cancels that are still coming in.
}

// ArchivedBeforeCap gives a cap its place among the cargo, which dates cannot, since they may go back. It returns
// how many slices had been archived when the cap that followed so many of the treasury's orders was set.
func (v View) ArchivedBeforeCap(official uint64) (archived uint64) {
	archived, _ = v.count(capSetTable, key(official))
	return archived
}

// CapOrder returns the signed order that last set or lifted the cap on a peer, if any has.
func (v View) CapOrder(peer charter.RegionID) []byte {
	return slices.Clone(v.Get(capOrderTable, key(uint64(peer))))
}

// fillCap leaves no room, since a lost history may have used it all.
func (p *peer) fillCap() {
	if p.Cap != 0 {
		p.Inflow = p.Cap
		p.capFilled = true
		p.unsaved = true
	}
}

func (p *Peer) hasRoom(amount charter.Amount) bool {
	return p.Cap == 0 || !p.Uncounted && amount <= p.Cap-p.Inflow
}

// countForgotten follows a correction. Until the pair is reconciled every credit counts, since nothing says when it
// came. Otherwise an export counts only if it was made since the count began, or it might count in two.
// Clocks may have run ahead, so one makes room only if its index too is beyond the count's start.
// A count from before level 4 has no date, and is taken to begin at the activation.
func (l *Ledger) countForgotten(p *peer, c order.ExportCorrection) {
	ofThisCount := c.Made > max(p.countBegan, l.levels.Activation4.Time) && p.Cap != 0 && !p.capFilled
	makesRoom := c.Remedy == order.ChargePayer && c.Index >= p.countsOurs || c.Remedy == order.ChargePayee && c.Index >= p.countsTheirs
	switch {
	case c.Remedy == order.CreditPayee && (p.Uncounted || ofThisCount):
		p.Inflow = bounded(p.Inflow + c.Amount)
	case makesRoom && ofThisCount && c.Made <= l.now:
		p.addInflow(-c.Amount)
	default:
		return
	}
	p.unsaved = true
}

func (p *Peer) addInflow(amount charter.Amount) {
	if p.Cap != 0 {
		p.Inflow = max(p.Inflow+amount, -charter.MaxAmount)
	}
}

// makeRoom counts a delivery, unless a lost history may have counted it already.
func (p *Peer) makeRoom(delivered *Export) {
	if !p.capFilled || delivered.Index >= p.floor() {
		p.addInflow(-delivered.Record.Amount)
	}
}

// NearCap reports whether honest trade should be given more room soon.
func (p *Peer) NearCap() bool { return p.Cap != 0 && (p.Inflow >= p.Cap-p.Cap/4 || p.Waiting > 0) }

// Held returns indexes among which every open export was waiting under its
// destination's cap, as of that region's newest statement. It had received them,
// and none of the outcomes that it had written by then decides them. While one of
// those outcomes is still on its way, nothing is known.
func (v View) Held(destination charter.RegionID) (held certificate.Intervals) {
	newest, isLine := v.lineOf(destination)
	if !isLine {
		v.get(rankTable, key(uint64(destination)), &newest)
	}
	said := newest.waiting
	if len(said.received) == 0 {
		return held
	}
	to, _ := v.Peer(destination)
	controls, _ := first(v.spans(receivedTable, destination, certificate.Controls))
	missing := said.controlsMade > to.floor() && (controls.First > 0 || controls.End < said.controlsMade)
	if missing || said.generation != to.Generation || to.Halted() {
		return held
	}
	for _, in := range said.received {
		in.First = max(in.First, to.floor())
		if in.First < in.End {
			held.Add(in)
		}
	}
	return held
}

// waitingThere is all that Held needs of a statement. It is kept apart, because members'
// reads ask for it, and the statement's author chooses how long that is.
type waitingThere struct {
	generation   uint32
	controlsMade uint64
	received     []certificate.Interval
}

// mostHeldRuns is far more gaps than lost cargo leaves. An export in a run that is left
// out is called pending, as it is, and only not held.
const mostHeldRuns = 64

func waitingIn(pair *certificate.Pair) waitingThere {
	if pair == nil || pair.Waiting == 0 {
		return waitingThere{}
	}
	received, _ := abridge(&pair.ExportsReceived, mostHeldRuns)
	return waitingThere{pair.Generation, pair.ControlsMade, slices.Collect(received.All())}
}

func (w *waitingThere) code(c *coder) {
	number(c, &w.generation)
	number(c, &w.controlsMade)
	list(c, &w.received, func(in *certificate.Interval) { number(c, &in.First, &in.End) })
}
