package sim

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// limits are the rules' part for standing allowances, and for caps on inflow.
type limits struct {
	allowed map[purse]*charter.Amount // what is left of each cap
	granted map[request]bool
	caps    map[charter.RegionID]*inflow
}

type purse struct {
	payer  charter.AccountID
	holder charter.RegionID
}

type request struct {
	holder charter.RegionID
	number uint64
}

// An inflow is counted from when its cap was set. An export makes no room under
// the cap while it is pending.
type inflow struct {
	cap, posted, pendingBefore charter.Amount
	waiting                    uint64
	credited                   certificate.Intervals
}

func newLimits() limits {
	return limits{map[purse]*charter.Amount{}, map[request]bool{}, map[charter.RegionID]*inflow{}}
}

func (r *rules) followGrant(id exportID, grant certificate.Export) {
	answered := request{id.destination, grant.Ref}
	if r.granted[answered] {
		r.fail("r%d grants %+v a second time", r.id, answered)
	}
	r.granted[answered] = true
	r.note("allowance topped up")
	left := r.allowed[purse{grant.Payer, id.destination}]
	if left == nil {
		return // The terms are older than this witness.
	}
	if *left -= grant.Amount; *left < 0 {
		r.fail("r%d grants %+v, which is %d more than its allowance had left", r.id, grant, -*left)
	}
	r.undo[id] = func() { *left += grant.Amount }
}

func (r *rules) followCap(view *store.View, set order.SetCap) {
	if delete(r.caps, set.Source); set.Cap > 0 {
		source, _ := view.Peer(set.Source)
		r.caps[set.Source] = &inflow{cap: set.Cap, pendingBefore: source.PendingValue}
	}
}

// stateCaps has a lift state the caps that the books have, as the command line does.
func stateCaps(view *store.View, lift *order.Reconcile) {
	lift.StatesCaps = lift.Fence != 0
	for _, peer := range view.Peers() {
		if own := view.OwnCap(peer); lift.StatesCaps && own != 0 {
			lift.Caps = append(lift.Caps, order.Cap{Source: peer.Region, Cap: own})
		}
	}
}

func (r *rules) followStatedCaps(view *store.View, lift order.Reconcile) {
	for _, peer := range view.Peers() {
		if lift.StatesCaps {
			r.followCap(view, order.SetCap{Source: peer.Region, Cap: lift.CapOn(peer.Region)})
		}
	}
}

func (in *inflow) follow(line ledger.Posting) {
	in.posted += line.Amount
	if line.Amount > 0 && line.Kind != ledger.Returned {
		in.credited.Add(certificate.Interval{First: line.Index, End: line.Index + 1})
	}
}

// followTakenBack takes a credit that was undone off the count that had it. An older one makes no room.
func (r *rules) followTakenBack(booked order.Reconcile) {
	for _, c := range booked.Exports {
		if capped := r.caps[c.Peer]; capped != nil && c.Remedy == order.ChargePayee && capped.credited.Contains(c.Index) {
			capped.posted -= c.Amount
		}
	}
}

func (r *rules) checkCaps(view *store.View) {
	for _, other := range r.regions {
		capped := r.caps[other.id]
		if capped == nil {
			continue
		}
		source, _ := view.Peer(other.id)
		if net := capped.posted + source.PendingValue - capped.pendingBefore; net > capped.cap {
			r.fail("r%d has let in a net %d from r%d, whose cap is %d", r.id, net, other.id, capped.cap)
		}
		if source.Waiting > capped.waiting {
			r.note("import held by a cap")
		}
		capped.waiting = source.Waiting
	}
}
