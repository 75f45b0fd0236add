package sim

import (
	"errors"
	"io/fs"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/chunked"
)

var errUnanswered = errors.New("no answer")

// repair steps a node's Repairer for as long as this boot lasts. The node may lose its
// power after any step.
func (m *member) repair(b *boot) {
	if m.putsUpkeepOff(b) {
		m.later(50, m.repair)
		return
	}
	rotten := b.Store.CorruptFiles()
	pause, err := b.repairer.Step()
	if err != nil {
		m.note("repair interrupted", m)
	} else {
		m.judgeMending(rotten)
	}
	if pause == 0 && !m.calm && m.chance(3) {
		m.after(0, func() {
			if m.boot == b && !m.calm {
				m.note("crash in a repair", m)
				m.restart(m.chance(50))
			}
		})
	}
	m.later(pause.Milliseconds()+m.between(0, m.settings.Latency), m.repair)
}

// judgeMending reads each volume that a step has struck off the list of rotten files, and that the node still has.
func (m *member) judgeMending(rotten []chunked.File) {
	if len(rotten) == 0 || m.boot == nil {
		return
	}
	for _, label := range m.boot.Store.Volumes() {
		file := label.File()
		if !slices.Contains(rotten, file) || slices.Contains(m.boot.Store.CorruptFiles(), file) {
			continue
		}
		held, err := m.disk.store.Open(volumePath(label))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		m.must(err, "reading a volume")
		if file.Check(held) != nil {
			m.fail("P1: %v takes volume %d for mended, and it is still rotten", m, label.Number)
		}
		m.must(held.Close(), "reading a volume")
	}
}

// putsUpkeepOff stands for a long history: a node that has rejoined takes a while to fetch it.
func (m *member) putsUpkeepOff(b *boot) bool {
	slow := m.upkeepHeld || !m.calm && m.now < m.slowUpkeepUntil
	return slow && b.core.Need().Index == 0 && b.core.Status().Trust != consensus.Lost
}

// isWhole reports whether a running node has all of history, and knows of no rot.
func (m *member) isWhole() bool {
	missing, err := m.boot.Store.MissingVolumes()
	m.must(err, "listing volumes")
	return len(missing)+len(m.boot.Store.CorruptFiles()) == 0
}

// A repairRegion is the region as one boot's Repairer sees it.
type repairRegion struct {
	*member
	*boot
}

func (r repairRegion) Need() consensus.Need { return r.core.Need() }

func (r repairRegion) MayRejoin() { r.core.MayRejoin() }

func (r repairRegion) CheckSnapshot(bookmark []byte) error { return r.log.CheckSnapshot(bookmark) }

func (r repairRegion) KeepLedger(store.Held) error {
	r.note("old ledger kept", r.member)
	return nil
}

func (r repairRegion) Restore(bookmark []byte, install func() error) error {
	return r.restore(r.applier.Restore, bookmark, install)
}

// restore tells the Core a little later, since other inputs can come between.
func (r repairRegion) restore(by func([]byte, func() error) (consensus.Restored, error), bookmark []byte, install func() error) error {
	if err := r.CheckSnapshot(bookmark); err != nil {
		return err
	}
	restored, err := by(bookmark, install)
	if err == nil {
		r.note("snapshot", r.member)
		r.later(r.between(0, 5), func(b *boot) { b.core.Restored(restored) })
	}
	return err
}

func (r repairRegion) Together(jobs int, job func(int)) {
	for i := range jobs {
		job(i)
	}
}

// answering returns a peer, if a call to it gets through.
func (r repairRegion) answering(peer consensus.NodeID) *member {
	m := r.member
	other := m.region.member(charter.NodeID(peer))
	if !m.reaches(other) || !other.reaches(m) || !other.awake() || !m.speaksTo(other) {
		return nil
	}
	return other
}

func (r repairRegion) Inventory(peer consensus.NodeID) *replica.Inventory {
	if other := r.answering(peer); other != nil && (r.calm || !r.chance(r.settings.LossPercent)) {
		return other.boot.Inventory()
	}
	return nil
}

// Ask may lose the request or the reply, or find that the donor has let its snapshot go.
func (r repairRegion) Ask(peer consensus.NodeID, request []byte) ([]byte, error) {
	m, donor := r.member, r.answering(peer)
	if donor == nil {
		return nil, errUnanswered
	}
	if !m.calm && m.chance(2) {
		donor.boot.Store.ExpireTransfers()
		donor.boot.Store.ExpireTransfers()
	}
	reply, err := donor.boot.ServeTransfer(nil, uint64(m.id), request, func(int) error { return nil })
	if !m.calm && m.chance(m.settings.LossPercent) {
		return nil, errUnanswered
	}
	return reply, err
}
