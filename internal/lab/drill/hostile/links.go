package hostile

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// answerLinksFalsely tells whoever calls the captured region that it has record 0 of
// a kind of stream that does not exist.
func answerLinksFalsely(_ context.Context, r *raid) error {
	have := binary.BigEndian.AppendUint16([]byte{1}, uint16(r.home.ID))
	have = binary.BigEndian.AppendUint16(have, uint16(r.captured.ID))
	have = append(have, 2, 0, 1)
	r.serve(r.captured, func(kind byte, body []byte) (byte, []byte) {
		if kind != helloMessage {
			r.fail("a call went on after an answer that means nothing")
			return receiptMessage, receipt(cargo.Delivery{})
		}
		answer := welcome(body, have)
		r.count(len(answer), "called")
		return answerMessage, answer
	})
	return nil
}

// crowdTheLink has members with no money give standing allowances in the neighbour,
// each of which is sent there. An honest member's exports need the same link.
func crowdTheLink(ctx context.Context, r *raid) error {
	members, err := r.enlist(ctx, r.scaled(20), 0)
	if err != nil {
		return err
	}
	r.repeat(10, func(ctx context.Context, turn int) {
		var orders []*order.Signed
		for range 256 {
			high := 1 + rand.N(charter.MaxAmount) // Random terms cannot be compressed.
			terms := order.Standing{Region: r.neighbour.ID, Cap: 1, Low: 1 + rand.N(high), High: high}
			orders = append(orders, r.sign(members[turn%len(members)], terms, 1)...)
		}
		r.give(ctx, turn, orders, accepted)
	})
	return r.timeExports(ctx)
}

// timeExports makes an export each second, and times it until the neighbour has it.
// One that is still on its way when the attack ends counts as having arrived then,
// but the attack does not end before the first has.
func (r *raid) timeExports(ctx context.Context) error {
	members, err := r.enlist(ctx, 1, 1e6)
	if err != nil {
		return err
	}
	var (
		mu      sync.Mutex
		arrived certificate.Intervals
	)
	r.serve(r.neighbour, func(kind byte, body []byte) (byte, []byte) {
		if kind == helloMessage {
			return answerMessage, welcome(body, []byte{0})
		}
		r.add("link_bytes", len(body))
		piece, err := cargo.Parse(body)
		if err != nil || piece.Parcel == nil {
			return receiptMessage, receipt(cargo.Delivery{})
		}
		if piece.Parcel.Stream.Kind == certificate.Exports && piece.Parcel.Stream.Destination == r.neighbour.ID {
			mu.Lock()
			defer mu.Unlock()
			arrived.Add(piece.Parcel.Records)
		}
		return receiptMessage, receipt(cargo.Delivery{Parcels: 1})
	})
	hasArrived := func(index uint64) bool {
		mu.Lock()
		defer mu.Unlock()
		return arrived.Contains(index)
	}
	r.proof = "honest_exports"
	export := order.Pay{To: charter.Address{Region: r.neighbour.ID, Account: 1}, Amount: 1}
	r.workers = append(r.workers, func(ctx, going context.Context) {
		for pause(going, time.Second) {
			bounded, cancel := context.WithTimeout(ctx, patience)
			made, err := r.insist(bounded, r.sign(members[0], export, 1), accepted)
			cancel()
			if err != nil {
				r.fail("%v", err)
				return
			}
			since := time.Now()
			for !hasArrived(made.Export.Index) && pause(going, 10*time.Millisecond) {
			}
			if hasArrived(made.Export.Index) {
				r.add("honest_exports", 1)
			}
			r.noteWait("longest_export_wait_ms", since)
		}
	})
	return nil
}
