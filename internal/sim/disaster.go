package sim

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

func (r *region) keepBackup() {
	m := r.anyMember()
	if m.boot == nil {
		r.after(second/4, r.keepBackup)
		return
	}
	r.kept = r.takeBackup(m.boot.Store)
}

// loseAndRestore follows the runbook for a region that has lost all five disks.
func (r *region) loseAndRestore() {
	r.errands, r.books = nil, crossings{abandoned: true}
	r.restore()
	r.loss = 0 // The backup is older than any reconciliation.
	pay := order.Pay{To: charter.Address{Region: r.anyOther().id}, Amount: 1}
	early := r.give(charter.Treasury, pay, r.network.Regions[r.id].Treasurer)
	if answer := r.await(early); !errors.Is(answer.Err, ledger.ErrFenced) {
		r.fail("P7: a restored region answers a payment with %+v", answer)
	}
	r.liftFence(early)
	r.bookLoss()
	r.note("region restored")
}

// restore founds the region again from its backup, with today's five nodes. One
// may be left empty, or restored as if it alone had been lost.
func (r *region) restore() {
	lost := r.serving()
	for _, m := range lost {
		m.retire()
	}
	r.must(r.witness.Store.Close(), "closing the witness")
	books := vfs.NewMem()
	bookmark := r.unpack(r.kept, books, true)
	r.members, r.witness = nil, newWitness(r, books)
	for i, was := range lost {
		m := r.hire(was.id, was.keys)
		if founds := i > 0 || r.chance(50); founds {
			r.unpack(r.kept, m.disk.store, true)
			r.must(consensus.FoundAgain(m.diskConfig(), bookmark), "founding again")
		} else if r.chance(50) {
			r.unpack(r.kept, m.disk.store, false)
		}
		m.start()
	}
}

func (r *region) unpack(kept []byte, onto vfs.FS, fenced bool) (bookmark []byte) {
	books := r.openReplica(onto, 0, nil).Store
	_, err := books.Install(bytes.NewReader(kept))
	if err == nil && fenced {
		_, err = r.papers().Fence(books)
	}
	bookmark = books.Applied().Consensus
	r.must(errors.Join(err, books.Close()), "restoring")
	return bookmark
}

// liftFence has an order that was turned away sent again, just as the fence comes down.
func (r *region) liftFence(early *errand) {
	var lift order.Reconcile
	for began := r.now; lift.Fence == 0; {
		if r.now-began > 20*second {
			r.fail("a restored region does not number its fence: %s", r.describe())
		}
		r.doChores()
		r.pass(second)
		r.witness.look(func(view *store.View) { lift.Fence = view.Totals().Fence.Number })
	}
	r.raiseGeneration(lift.Fence)
	if !r.until(120*second, r.allAmended) {
		r.fail("a restored region takes no amendments: %s", r.describe())
	}
	late := r.give(charter.Treasury, early.signed.Body, r.network.Regions[r.id].Treasurer)
	r.await(late)
	r.after(r.between(0, r.settings.Latency), early.send)
	r.after(r.between(0, r.settings.Latency), late.send)
	r.reconcile(lift)
}

func (w *world) await(e *errand) node.Answer {
	if !w.until(60*second, func() bool { return e.answer != nil }) {
		w.fail("P9: an order has no answer: %s", w.describe())
	}
	return *e.answer
}
