package sim

import (
	"errors"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// toldEra is the region's era as a client would hear it: from the first node that is ready.
func (r *region) toldEra() order.Era {
	for _, m := range r.awakeMembers() {
		if m.boot.core.Status().Ready {
			return order.EraAfter(m.boot.core.Time().SetBacks)
		}
	}
	return order.EraAfter(r.witness.entries[len(r.witness.entries)-1].SetBacks)
}

// sendAnExpiredOrderLate lets an order with no era expire in a false future, and sends it once the clocks are right.
func (r *region) sendAnExpiredOrderLate() {
	r.setClocks(1000 * day)
	r.pass(2 * second)
	treasurer := r.network.Regions[r.id].Treasurer
	unsigned := r.sign(r.newID(), charter.Treasury, order.Pay{To: charter.Address{Region: r.id}, Amount: 1}, treasurer).Order
	unsigned.NotAfter = charter.Time(r.toldTime())
	signed, err := unsigned.Sign(treasurer)
	r.must(err, "signing")
	r.pass(2 * second)
	r.await(r.issue(1)) // The witness sees the deadline pass.

	r.setClocks(0)
	r.pass(2 * second)
	r.await(r.giveSigned(signed))
}

// judgeDeadline holds an order's answer to the dates of the entries before it.
func (w *witness) judgeDeadline(entry consensus.Entry, proposal []byte, answer replica.Answer) {
	r := w.region
	signed, _, err := order.Next(proposal[1:])
	r.must(err, "the witness")
	notAfter, era := int64(signed.NotAfter), order.EraAfter(entry.SetBacks)
	named := signed.Era != 0 && signed.Era <= era
	late := notAfter != 0 && entry.Time > notAfter || signed.EraEnded(era, order.EraAfter(entry.SetBacks-entry.Restarts))
	passedAt := func(earlier witnessed) bool { return earlier.Time > notAfter+second } // A second back begins no era.
	switch {
	case errors.Is(answer.Err, ledger.ErrEraNeeded):
		if named || late || notAfter == 0 || notAfter >= entry.TakenBack || !r.couldHaveReached(entry.TakenBack) {
			r.fail("P6: order %v of era %d, good until %d, needs an era at %+v", signed.ID, signed.Era, notAfter, entry)
		}
		r.note("era needed")
	case answer.Err != nil || answer.Replayed:
	case late != (answer.Receipt.Refusal == ledger.Expired):
		r.fail("order %v of era %d, good until %d, got %+v in era %d", signed.ID, signed.Era, notAfter, answer, era)
	case !late && !named && notAfter != 0 && (notAfter < entry.TakenBack || slices.ContainsFunc(w.entries, passedAt)):
		r.fail("order %v names no era, and got %+v though its deadline had once passed", signed.ID, answer)
	}
}

// couldHaveReached reports whether three of the clocks were ever so far ahead as to have said that date by now.
func (r *region) couldHaveReached(date int64) bool {
	reached := func(offset int64) bool { return epoch+r.now+offset+dateSlack >= date }
	return slices.ContainsFunc(r.agreedOffsets(), reached)
}

// agreedOffsets returns the furthest that three of today's clocks have been ahead. For a restored
// region it adds the same of the lost machines, up to the making of its backup.
func (r *region) agreedOffsets() []int64 {
	var furthest []int64
	for _, m := range r.members {
		if len(m.offsets) > 0 {
			furthest = append(furthest, slices.Max(m.offsets))
		}
	}
	if slices.Sort(furthest); len(furthest) < 3 {
		return r.restoredOffsets
	}
	return append(slices.Clone(r.restoredOffsets), furthest[len(furthest)-3])
}
