package losses

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// Two merchants trade under the charter's cap, and nothing else crosses.

const (
	tradeCap       charter.Amount = 30
	consignment    charter.Amount = 20
	merchantsFunds charter.Amount = 1000
)

// openTrade comes before the first backup.
func (w *world) openTrade() bool {
	for _, r := range w.Ledgers {
		w.merchants = append(w.merchants, enrol(r, "merchant", merchantsFunds))
	}
	return true
}

// trade has one region's merchant pay the other.
func (w *world) trade(from charter.RegionID, amount charter.Amount) bool {
	return w.submit(w.sign(w.merchants[from-1], order.Pay{To: w.merchants[home+holder-from-1].Address, Amount: amount}))
}

// netInflow is what a region has taken in all histories together, less what it has paid.
func (w *world) netInflow(to charter.RegionID) charter.Amount {
	return w.position(w.merchants[to-1]) - merchantsFunds
}

// judgeRoom demands that each cap has the room that the trade which stands has left, and no more. The trustees then lift it.
func (w *world) judgeRoom() {
	if w.merchants == nil {
		return
	}
	for _, to := range []charter.RegionID{home, holder} {
		trial, from := w.clone(), home+holder-to
		taken := trial.netInflow(to)
		if room := tradeCap - max(taken, 0); room > 0 {
			demand(trial.trade(from, room), "caps: a merchant cannot pay", from)
			trial.settle()
			demand(trial.netInflow(to) >= taken+room, "caps: forgotten trade has used room that it left free", to, taken, room)
		}
		trial.trade(from, max(tradeCap-trial.netInflow(to), 0)+1)
		trial.settle()
		// Each time that a region goes back unawares, it can fill the cap again. Once that is known it must take no more.
		most := min(max(taken, tradeCap), tradeCap*charter.Amount(1+w.fate(to).rollbacks))
		if w.bothForgotTrade(to, from) {
			most = max(taken, tradeCap)
		}
		demand(trial.netInflow(to) <= most, "caps: more came in than the charter allows", to, trial.netInflow(to))
	}
	w.announce(w.region(holder), w.SetInflowCap(charter.MaxAmount))
	w.settle()
}

// bothForgotTrade reports whether a region may hold credits that no books can weigh against their room. Either it had booked only
// the credits of a round when its peer lost the rest, or the peer's second loss brought back credits that both had forgotten.
func (w *world) bothForgotTrade(to, from charter.RegionID) bool {
	taker, giver := w.fate(to), w.fate(from)
	return taker.setbacks > 0 && (taker.leftHalfDone && giver.setbacks > 0 || giver.setbacks > 1)
}
