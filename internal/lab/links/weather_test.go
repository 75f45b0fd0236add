package links

import (
	"bytes"
	"slices"
	"time"

	"kestrelsound.coop/islandline/cargo"
)

// storm makes payments among faults, at gaps from a millisecond to half a minute.
func (w *world) storm(steps int) {
	var atSea [][]byte
	for range steps {
		a, b := w.twoIslands()
		switch event := pick(w, "pay", "pay", "cancel", "cancel", "links", "links", "links", "elect", "restart", "wipe", "cramp", "replace", "load", "unload"); event {
		case "pay":
			w.pay(a, b, pick[uint64](w, 1, 5, 200))
		case "cancel":
			w.payAndCancel(a, b, pick[uint64](w, 1, 5, 200))
		case "links":
			edges := append(slices.Clone(w.edges), between(a.region.ID, b.region.ID))
			edges = slices.DeleteFunc(edges, func(edge) bool { return w.dice.IntN(3) == 0 })
			w.tell("the links are %v", edges)
			w.network.openOnly(edges...)
		case "load":
			w.tell("a boat leaves %d", a.region.ID)
			atSea = append(atSea, w.load(a))
		case "unload":
			if len(atSea) > 0 {
				w.tell("a boat calls at %d", a.region.ID)
				w.unload(w.weathered(pick(w, atSea...)), a)
			}
		default:
			w.tell("%s at %d", event, a.region.ID)
			mishaps[event](a)
		}
		time.Sleep(time.Millisecond << w.dice.IntN(16))
	}
}

var mishaps = map[string]func(*island){
	"elect":   (*island).elect,
	"restart": (*island).restart,
	"replace": (*island).replaceOldestNode,
	"wipe":    func(i *island) { i.wipe(i.anyNode()) },
	"cramp":   func(i *island) { i.cramped.Store(!i.cramped.Load()) },
}

// weathered returns a boat's cargo with some frames gone, and no trace of them.
func (w *world) weathered(hold []byte) (left []byte) {
	reader := cargo.NewReader(bytes.NewReader(hold))
	for piece, err := reader.Next(); err == nil; piece, err = reader.Next() {
		if w.dice.IntN(4) > 0 {
			left = append(left, piece.Frame...)
		}
	}
	return left
}

// together is a round in which every link is open.
func (w *world) together() { w.open(hop, w.edges...) }

// byTurns returns a round in which each link has a window to itself. Some islands are off between windows.
func (w *world) byTurns(window time.Duration, sleepers ...*island) func() {
	return func() {
		for _, e := range w.edges {
			w.open(window, e)
			w.open(0)
			for _, i := range sleepers {
				i.switchOff()
			}
			time.Sleep(hop / 3)
			for _, i := range sleepers {
				i.switchOn()
			}
		}
	}
}

// anyCalm draws the way in which links work once the faults are over.
func (w *world) anyCalm() func() {
	if w.dice.IntN(3) == 0 {
		w.tell("%v stay open", w.edges)
		return w.together
	}
	window, sleepers := pick(w, hop, 2*hop, 4*hop), pick(w, nil, w.islands[1:len(w.islands)-1], w.islands)
	w.tell("%v open by turns for %v, with %d islands off in between", w.edges, window, len(sleepers))
	return w.byTurns(window, sleepers...)
}
