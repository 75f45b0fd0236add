package sim

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
)

// checkCommit runs when an entry is first applied, and so may be acknowledged.
// Faults seldom strike at just that instant, so it looks for itself.
func (r *region) checkCommit(entry consensus.Entry) {
	// The longest is the least likely to be in a log by chance. An entry that ends an outage may have none.
	byLength := func(a, b []byte) int { return len(a) - len(b) }
	if len(entry.Proposals) > 0 && r.copiesOf(slices.MaxFunc(entry.Proposals, byLength)) < charter.Majority {
		r.fail("P1: r%d applies entry %d, which a power cut would now leave on no majority", r.id, entry.Index)
	}
	// Of two that believe they lead, one must not answer from what it has.
	if leaders := slices.DeleteFunc(r.serving(), func(m *member) bool { return !m.leads() }); len(leaders) > 1 {
		for _, m := range leaders {
			m.read()
		}
	}
}

// copiesOf counts the nodes that have synced a proposal, or had before they lost their data.
func (r *region) copiesOf(proposal []byte) (copies int) {
	for _, m := range r.members {
		if copies < charter.Majority && (m.syncedLog().holds(proposal) || (m.forgetful || m.retired) && m.hadSynced(proposal)) {
			copies++
		}
	}
	return copies
}

func (m *member) syncedLog() image {
	return m.photograph(m.disk.log.CrashClone(vfs.CrashCloneCfg{}))
}

func (m *member) hadSynced(proposal []byte) bool {
	return slices.ContainsFunc(m.pastLogs, func(log image) bool { return log.holds(proposal) })
}

func (i image) holds(proposal []byte) bool {
	for _, file := range i {
		if bytes.Contains(file, proposal) {
			return true
		}
	}
	return false
}

func (m *member) leads() bool { return m.boot != nil && m.boot.core.Status().Leader == uint64(m.id) }

// checkOneHistory excuses only spares, each of which begins again from its relic, mark and all.
func (m *member) checkOneHistory(b *boot) {
	if others := b.core.Status().DivergedPeers; len(others) > 0 && !m.spare {
		m.fail("P1: %v says that nodes %v have committed another history", m, others)
	}
}
