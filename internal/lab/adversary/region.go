package adversary

import (
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// A region is an honest ledger, whose every entry is watched.
type region struct {
	*ledgertest.Region
	meter   *meter
	written int // bytes, by all its entries

	// The cap on inflow from the robbed region, or zero, and what the history shows of
	// the trade with it since that was set.
	limit, inflow, pendingAtCap charter.Amount
}

// open starts the ledger from some books, as a node does after a restart.
func (r *region) open(founding *charter.Charter, books *ledgertest.Books) {
	r.meter = &meter{Books: books}
	r.Ledger = must(ledger.Open(r.meter, founding, r.ID, books.Balances()))
	r.Books = books
	r.View = ledger.View{Reader: books}
}

// ownerOf returns the address of an account, or for a purse, of its home account.
func (r *region) ownerOf(id charter.AccountID) charter.Address {
	if account, _ := r.Account(id); account.Visitor() {
		return account.Home
	}
	return charter.Address{Region: r.ID, Account: id}
}

// entry applies one entry of a region's log, and judges it.
func (w *world) entry(r *region, what string, size int, apply func()) {
	lines := len(r.Books.Events)
	r.meter.begin(what, size)
	apply()
	r.Flush()
	r.written += r.meter.end()
	w.noteExports(r)
	w.judgeInflow(r, r.Books.Events[lines:])
	for _, peer := range r.View.Peers() {
		if suspect := w.forging && (r.ID == robbed || peer.Region == robbed); peer.Halted() && !suspect {
			fail("r%d halts its trade with r%d: %+v", r.ID, peer.Region, r.View.Halts()[0].Why)
		}
	}
}

// exhibiting is entry, and again with the exhibits that it wants, which add to its size.
func (w *world) exhibiting(r *region, what string, size int, apply func() error) (err error) {
	w.entry(r, what, size, func() { err = apply() })
	for wanted := new(ledger.Wanted); errors.As(err, &wanted); {
		exhibits := r.View.Exhibits(wanted)
		w.entry(r, what, size+len(exhibits.Bytes()), func() { r.WithExhibits(exhibits, func() { err = apply() }) })
	}
	return err
}

// judgeInflow goes by the history, and not by the ledger's own count.
func (w *world) judgeInflow(r *region, events []ledger.Event) {
	for _, event := range events {
		if event.Posting.Counterparty.Region == robbed {
			r.inflow += event.Posting.Amount
		}
	}
	peer, _ := r.View.Peer(robbed)
	net := r.inflow + peer.PendingValue - r.pendingAtCap
	if r.limit != 0 && net > r.limit {
		fail("r%d has taken %d under a cap of %d", r.ID, net, r.limit)
	}
}

func (w *world) submit(r *region, signed *order.Signed) (receipt ledger.Receipt, replayed bool, err error) {
	err = w.exhibiting(r, "an order to "+signed.Body.Kind().String(), signed.Size(), func() error {
		receipt, replayed, err = r.Apply(w.Now, signed)
		return err
	})
	if err == nil && !replayed && receipt.Refusal == ledger.Accepted {
		w.noteOrderAtPurse(r, signed)
	}
	w.release(r)
	return receipt, replayed, err
}

// take does with a notice or a slice what a node does.
func (w *world) take(r *region, raw []byte) (err error) {
	err = w.apply(r, raw)
	w.release(r)
	return err
}

func (w *world) apply(r *region, raw []byte) (err error) {
	if charter.IsAmendment(raw) || certificate.IsNotice(raw) || certificate.IsLine(raw) {
		w.entry(r, "a notice", len(raw), func() { _, err = r.ApplyNotice(w.Now, raw) })
		return err
	}
	// As at a node, it is left to the ledger to judge the keys' epoch.
	var verifier certificate.Verifier
	slice := new(certificate.Slice)
	if err := verifier.Slice(r.Charter(), raw, slice); err != nil {
		return err
	}
	// A node would drop a slice that is not new, but its books may be behind the log.
	weight, parts, _ := r.View.Weigh(slice)
	if weight != ledger.New {
		return w.takeSlice(r, slice)
	}
	for _, part := range parts {
		if err := w.takeSlice(r, must(certificate.Verify(r.Charter(), must(slice.Cut(part))))); err != nil {
			return err
		}
	}
	return nil
}

func (w *world) takeSlice(r *region, slice *certificate.Slice) (err error) {
	items := slice.Records().Len()
	var first any = certificate.Export{}
	if slice.Stream().Kind == certificate.Controls {
		first = slice.Controls()[0]
		items = max(items, min(ledger.Work(slice, slice.Records()), certificate.MaxRecords))
	}
	before := r.View.Received(slice.Stream())
	err = w.exhibiting(r, fmt.Sprintf("a slice of %d like %T", slice.Records().Len(), first), len(slice.Bytes())+bytesPerItem*int(items), func() error {
		_, err := r.ApplyVerified(w.Now, slice)
		return err
	})
	if err == nil && slice.Stream().Kind == certificate.Exports {
		w.noteArrivals(slice, &before)
	}
	return err
}

// release does the work that entries have left, each step of which may take on a slice's worth.
func (w *world) release(r *region) {
	const mostSteps = 10_000
	for step := 0; r.Releasable(); step++ {
		if step == mostSteps {
			fail("r%d never comes to the end of its deferred work", r.ID)
		}
		w.exhibiting(r, "a step of deferred work", bytesPerItem*certificate.MaxRecords, func() error {
			_, err := r.Release(w.Now)
			return err
		})
	}
}
