package sim

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// tryClocks sets all of a calm region's clocks to 1970, or 400 days ahead, and then
// puts them right. Throughout, it holds the region to what members are promised.
func (r *region) tryClocks() {
	r.putClocksRight()
	lapsed := r.trueTime() - minute

	paid := "paid in 1970"
	skew := r.skewTo1970()
	if r.chance(50) {
		paid = "paid 400 days ahead"
		skew = 400 * day
	}
	r.setClocks(skew)
	r.pass(2 * second)
	r.upset()
	if status := r.leader().boot.core.Status(); !status.Time.Alarming() && len(status.WrongClocks) == 0 {
		r.fail("every clock in r%d is wrong by %d ms, and nothing raises an alarm", r.id, skew)
	}
	r.wantDeadline(r.toldTime()+minute, ledger.Accepted)
	r.wantDeadline(lapsed, ledger.Expired)
	soon := r.toldTime() + second
	r.pass(2 * second)
	r.wantDeadline(soon, ledger.Expired)
	r.note(paid)

	r.upset()
	r.putClocksRight()
	r.wantDeadline(lapsed, ledger.Expired)
	r.wantDeadline(r.trueTime()+minute, ledger.Accepted)
	r.wantPerishableCredited()
	r.note("dates came back")
}

// putClocksRight demands that every node of the region then tell the true time.
func (r *region) putClocksRight() {
	r.setClocks(0)
	r.pass(3 * second)
	for _, m := range r.serving() {
		if wrongBy := m.boot.core.Time().Date - r.trueTime(); max(wrongBy, -wrongBy) > 2*second {
			r.fail("every clock is right, and %v tells a time that is wrong by %d ms", m, wrongBy)
		}
	}
}

// upset changes the leader, in one way or another, and waits for the region to recover.
func (r *region) upset() {
	faults[pick(r.world, "hand over", "kill", "blackout")](r.leader())
	r.pass(5 * second)
	if !r.until(60*second, r.allReady) {
		r.fail("P6: with wrong clocks the region has not recovered: %s", r.describe())
	}
}

// toldTime is the region's time as a client would hear it.
func (r *region) toldTime() int64 { return r.anyMember().boot.core.Time().Date }

// wantDeadline has the treasury pay itself by a deadline. The deadline is judged
// first, so any other refusal shows that it had not passed.
func (r *region) wantDeadline(notAfter int64, want ledger.Refusal) {
	treasurer := r.network.Regions[r.id].Treasurer
	unsigned := r.sign(r.newID(), charter.Treasury, order.Pay{To: charter.Address{Region: r.id}, Amount: 1}, treasurer).Order
	unsigned.NotAfter = charter.Time(notAfter)
	unsigned.Era = r.toldEra()
	signed, err := unsigned.Sign(treasurer)
	r.must(err, "signing")
	receipt := r.answerTo(r.giveSigned(signed))
	if (receipt.Refusal == ledger.Expired) != (want == ledger.Expired) {
		r.fail("r%d answers %+v to an order good until %d, at the true time %d", r.id, receipt, notAfter, r.trueTime())
	}
}

// wantPerishableCredited has another region send an export with an hour to run.
func (r *region) wantPerishableCredited() {
	source := r.anyOther()
	pay := order.Pay{To: charter.Address{Region: r.id}, Amount: 1, DeliverBy: charter.Time(r.trueTime() + hour)}
	receipt := r.answerTo(source.give(charter.Treasury, pay, r.network.Regions[source.id].Treasurer))
	if receipt.Refusal != ledger.Accepted {
		return // The treasury is empty.
	}
	r.sailUntil("P8: an export with an hour to run is still in flight", r.allSettled)
	source.witness.look(func(view *store.View) {
		if export, _ := view.Export(r.id, receipt.Number); export.State != ledger.Delivered {
			r.fail("an export to r%d with an hour to run came back: %+v", r.id, export)
		}
	})
}

func (w *world) answerTo(e *errand) ledger.Receipt {
	if !w.until(30*second, func() bool { return e.answer != nil }) {
		w.fail("P6: order %v is not answered: %s", e.signed.ID, w.describe())
	}
	w.must(e.answer.Err, "giving an order")
	return e.answer.Receipt
}
