package sim

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

func (r *region) keepBackup() {
	m := r.anyMember()
	if m.boot == nil || !m.isWhole() {
		r.after(second/4, r.keepBackup)
		return
	}
	r.kept, r.keptOffsets = r.takeBackup(m.boot.Store), r.agreedOffsets()
}

// loseAndRestore follows the manual for a region that has lost all five disks.
func (r *region) loseAndRestore() {
	r.forgetErrands()
	r.books.strike(r.id)
	if len(r.charter.StandingSwaps(r.id)) > 0 {
		r.note("restore forgot a swap")
	}
	r.restore()
	r.loss = 0 // The backup is older than any reconciliation.
	pay := order.Pay{To: charter.Address{Region: r.anyOther().id}, Amount: 1}
	early := r.give(charter.Treasury, pay, r.network.Regions[r.id].Treasurer)
	if answer := r.await(early); !errors.Is(answer.Err, ledger.ErrFenced) {
		r.fail("P7: a restored region answers a payment with %+v", answer)
	}
	r.liftFence(early)
	r.bookLoss()
	r.haunt()
	r.note("region restored")
}

// restore founds the region again from its backup, with today's five nodes. One
// may be left out, and join as an empty node.
func (r *region) restore() {
	lost := r.serving()
	for _, m := range lost {
		m.retire()
	}
	r.must(r.witness.Store.Close(), "closing the witness")
	var absent []charter.NodeID
	if r.chance(50) {
		absent = append(absent, lost[0].id)
	}
	books := vfs.NewMem()
	r.unpackFenced(r.kept, books, absent)
	r.restoredOffsets = r.keptOffsets
	r.members, r.witness = nil, newWitness(r, books)
	for _, was := range lost {
		m := r.hire(was.id, was.keys)
		if !slices.Contains(absent, m.id) {
			founding, bookmark := r.unpackFenced(r.kept, m.disk.store, absent)
			r.must(consensus.FoundAgain(m.diskConfig(), founding, bookmark), "founding again")
		} else {
			m.tellLineage()
		}
		m.keepLostMark()
		m.start()
	}
}

// unpack fills a store from a backup, and returns the backup's lineage.
func (r *region) unpack(kept []byte, onto vfs.FS) consensus.ClusterID {
	books := r.openReplica(onto, 0, nil).Store
	at, err := books.Install(bytes.NewReader(kept))
	r.must(errors.Join(err, books.Close()), "restoring")
	lineage, err := consensus.ClusterIDOf(at.Consensus)
	r.must(err, "restoring")
	return lineage
}

// unpackFenced makes a store that of a founder of a restored region.
func (r *region) unpackFenced(kept []byte, onto vfs.FS, absent []charter.NodeID) (consensus.Founding, []byte) {
	r.unpack(kept, onto)
	books := r.openReplica(onto, 0, nil).Store
	founding, err := r.papers().Fence(books, r.share(), absent...)
	bookmark := books.Applied().Consensus
	r.must(errors.Join(err, books.Close()), "restoring")
	return founding, bookmark
}

// restartBehindFence has the trustees restart a restored region's streams, and returns its fence.
func (r *region) restartBehindFence() (fence charter.Time) {
	for began := r.now; fence == 0; {
		if r.now-began > 20*second {
			r.fail("a restored region does not number its fence: %s", r.describe())
		}
		r.doChores()
		r.pass(second)
		r.witness.look(func(view *store.View) { fence = view.Totals().Fence.Number })
	}
	r.raiseGeneration(fence)
	if !r.until(120*second, r.allAmended) {
		r.fail("a restored region takes no amendments: %s", r.describe())
	}
	return fence
}

// liftFence has an order that was turned away sent again, just as the fence comes down.
func (r *region) liftFence(early *errand) {
	lift := order.Reconcile{Fence: r.restartBehindFence()}
	local := order.Pay{To: charter.Address{Region: r.id}, Amount: 1} // One abroad would wait for more than the fence.
	late := r.give(charter.Treasury, local, r.network.Regions[r.id].Treasurer)
	r.await(late)
	r.after(r.between(0, r.settings.Latency), early.send)
	r.after(r.between(0, r.settings.Latency), late.send)
	r.reconcile(lift)
}

func (w *world) await(e *errand) replica.Answer {
	if !w.until(60*second, func() bool { return e.answer != nil }) {
		w.fail("P9: an order has no answer: %s", w.describe())
	}
	return *e.answer
}
