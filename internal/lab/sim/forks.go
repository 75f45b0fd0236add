package sim

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
)

// fork puts all five of the region's machines back, marks and all, to before some
// trade that a peer remembers. Nothing tells the region, which trades on through
// another storm. Both ends must halt with evidence, and the manual reopen them.
func (r *region) fork() {
	peer, revert := r.anyOther(), r.freezeFrame()
	forgotten := pick(r.world, route{r, peer}, route{peer, r})
	r.trade(forgotten)
	r.forgetErrands()
	r.books.strike(r.id)
	checkFollower := r.followFork()
	r.forked = r
	revert()
	if forgotten.from == r && r.chance(70) {
		r.reuseAnIndex(peer)
	}
	if r.chance(70) {
		r.issue(opening)
		r.blow(r.between(0, 3*second))
	}
	r.recover()
	r.sailUntil("the fork is not found", func() bool { return r.allHeard() && r.haltedWith(peer) && peer.haltedWith(r) })
	checkFollower()
	for _, each := range r.regions {
		each.checkEvidence()
	}
	r.payAlong(route{r, r}, route{peer, peer})
	if !r.haltedWith(peer) || !peer.haltedWith(r) {
		r.fail("r%d and r%d trade again without the trustees' word", r.id, peer.id)
	}

	r.raiseGeneration(0)
	r.sailUntil("the new generation is not heard of", r.allHeard)
	r.forked = nil
	r.bookLoss()
	r.note("fork reconciled")
}

// reuseAnIndex has a rolled-back region export again, and sends the slices ahead of any
// statement, which would otherwise nearly always be first to give the fork away.
func (r *region) reuseAnIndex(peer *region) {
	r.awaitAll()
	r.payAlong(route{r, peer})
	r.awaitAll()
	unloaded := false
	peer.anyMember().unload(r.anyMember().loadParcels(), func() { unloaded = true })
	r.until(5*second, func() bool { return unloaded })
}

// freezeFrame returns a function that takes the region back to this instant.
func (r *region) freezeFrame() (revert func()) {
	nodes, was := r.serving(), *r.witness
	books, disks := r.takeBackup(was.Store), make([]backup, len(nodes))
	for i, m := range nodes {
		disks[i] = *r.copyData(m.disk)
		disks[i].log = r.photograph(m.disk.log.CrashClone(vfs.CrashCloneCfg{})).without(runDir)
	}
	return func() {
		for i, m := range nodes {
			m.crash(true)
			m.disk = &disk{log: r.develop(disks[i].log), store: r.develop(disks[i].store)}
		}
		r.pass(second) // What the lost history still had on the wire dies away.
		r.must(r.witness.Store.Close(), "closing the witness")
		fs := vfs.NewMem()
		r.unpack(books, fs)
		r.witness = newWitness(r, fs)
		r.witness.entries, r.witness.seen = was.entries, was.seen
		for _, m := range nodes {
			m.start()
		}
	}
}

func (r *region) haltedWith(other *region) (halted bool) {
	r.witness.look(func(view *store.View) {
		peer, _ := view.Peer(other.id)
		halted = peer.Halted()
	})
	return halted
}

// followHalts notes which streams may carry nothing more. Only those to and from
// a region that has forked may halt at all.
func (r *rules) followHalts(view *store.View) {
	halted := map[certificate.Stream]bool{}
	for _, halt := range view.Halts() {
		if r.forked == nil || r.forked.id != halt.Stream.Source && r.forked.id != halt.Stream.Destination {
			r.fail("P9: r%d halted an honest stream: %s", r.id, halt.Why)
		}
		if halted[halt.Stream] = true; !r.halted[halt.Stream] {
			r.note("stream halted", r.id, halt.Stream, halt.Why)
		}
	}
	r.halted = halted
}

func (r *rules) checkOpen(line ledger.Posting) {
	stream := certificate.Stream{Source: line.Counterparty.Region, Destination: r.id, Kind: certificate.Exports}
	if line.Kind == ledger.Exported {
		stream.Source, stream.Destination = stream.Destination, stream.Source
	}
	if (line.Kind == ledger.Exported || line.Kind == ledger.Imported || line.Kind == ledger.MovedIn) && r.halted[stream] {
		r.fail("P3: r%d posts %+v, though %v is halted", r.id, line, stream)
	}
}

// checkEvidence demands that a stranger could verify what each halt has kept.
func (r *region) checkEvidence() {
	r.witness.look(func(view *store.View) {
		for _, halt := range view.Halts() {
			var held []*certificate.Slice
			for _, piece := range halt.Evidence {
				if slice, err := certificate.Verify(r.charter, piece); err == nil {
					held = append(held, slice)
				} else if _, err := certificate.OpenNotice(r.charter, piece); err != nil {
					r.fail("r%d halted %v on evidence that does not verify: %s", r.id, halt.Stream, halt.Why)
				}
			}
			if len(halt.Evidence) == 0 {
				r.fail("r%d halted %v without evidence: %s", r.id, halt.Stream, halt.Why)
			}
			if len(held) == 2 && held[0].Stream() == held[1].Stream() {
				if _, forked := held[0].ForksFrom(held[1]); !forked {
					r.fail("r%d halted %v on two slices that agree: %s", r.id, halt.Stream, halt.Why)
				}
				r.note("fork proved by two slices")
			}
		}
	})
}
