package sim

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
)

// replace has the trustees put a new node in this one's place. The old one is
// dead already, or else runs on, among the faults, until the new one votes.
func (m *member) replace() {
	if m.witness.lineage == 0 || m.replacing || !m.mayForget(false) || m.forgetful {
		return
	}
	id := charter.NodeID(len(m.members) + 1)
	successor := m.hire(id, m.network.NodeKeys(m.region.id, id))
	m.replacing, successor.forgetful, successor.replacesDead = true, true, m.chance(40)
	if successor.replacesDead {
		m.note("node died for good", m)
		m.retire()
	}
	successor.start()
	m.amend(successor.keys.Public(id))
	m.retireFor(successor)
}

func (m *member) retireFor(successor *member) {
	if b := successor.boot; b != nil && !successor.forgetful {
		if voters := b.core.Status().Voters; len(voters) == charter.RegionSize && slices.Contains(voters, uint64(successor.id)) {
			m.note("node replaced", m, successor)
			m.retire()
			m.replacing, successor.replacesDead = false, false
			return
		}
	}
	m.after(second/4, func() { m.retireFor(successor) })
}

func (m *member) retire() {
	m.crash(true)
	m.retired, m.forgetful, m.unaware = true, false, false
}

// rotate gives the node new keys, and keeps its old ones.
func (m *member) rotate() {
	if m.charter.Region(m.region.id).Node(m.id) == nil {
		return
	}
	fresh := m.network.NodeKeys(m.region.id, m.id, m.charter.Number)
	m.keys.Checkpoint = append(fresh.Checkpoint, m.keys.Checkpoint...)
	m.keys.TLS = append(fresh.TLS, m.keys.TLS...)
	m.keys.Cargo = append(fresh.Cargo, m.keys.Cargo...)
	m.amend(m.keys.Public(m.id))
}

// amend has the trustees sign a new entry for this node's place in the charter.
func (m *member) amend(entry charter.Node) {
	amended := *m.charter.Region(m.region.id)
	amended.Nodes = slices.Clone(amended.Nodes)
	*amended.Node(m.id) = entry
	m.amendRegion(amended)
	m.press()
}
