package sim

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
)

// replace has the trustees put a new node in this one's place. The old one is
// dead already, or else runs on, among the faults, until it has lost its vote.
// Two may be under way at once, and a successor may be long in coming.
func (m *member) replace() {
	if m.replacing == 2 || m.changing || !m.mayForget() || m.forgetful {
		return
	}
	// A founding that loses a founder must be begun again.
	dead := m.chance(40) && m.witness.lineage != 0
	successor := m.hireSuccessor(dead)
	m.after(pick(m.world, 0, 0, m.between(0, 8*second)), successor.start)
}

// replaceRoughly adds to a replacement the faults that chance seldom times so well:
// the leaver restarts, and another node is replaced too, or gets an old disk.
func (m *member) replaceRoughly() {
	m.replace()
	m.after(m.between(0, 2*second), func() {
		if m.calm || m.retired || !m.changing {
			return
		}
		m.restart(m.chance(50))
		pick(m.world, (*member).replace, (*member).oldDisk)(m.anyMember())
	})
}

func (m *member) hireSuccessor(dead bool) *member {
	id := charter.NodeID(len(m.members) + 1)
	keys := m.network.NodeKeys(m.region.id, id)
	if dead {
		m.note("node died for good", m)
		m.retire()
	}
	m.amend(keys.Public(id))
	successor := m.hire(id, keys)
	successor.forgetful = true
	successor.replacesDead = dead
	successor.changing = true
	m.changing = true
	m.replacing++
	if m.replacing > 1 {
		m.note("replacements overlap")
	}
	m.after(pick(m.world, 0, 0, m.between(0, 4*second)), successor.tellLineage)
	m.retireFor(successor)
	return successor
}

func (m *member) retireFor(successor *member) {
	if b := successor.boot; b != nil && !successor.forgetful {
		voters := b.core.Status().Voters
		if len(voters) == charter.RegionSize && slices.Contains(voters, uint64(successor.id)) && !slices.Contains(voters, uint64(m.id)) {
			m.note("node replaced", m, successor)
			m.retire()
			m.replacing--
			successor.replacesDead = false
			successor.changing = false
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
	if m.boot != nil {
		*m.boot.Keys() = *m.keys
	}
	m.amend(m.keys.Public(m.id))
}

// rotateUnheeded gives the node a new checkpoint key, but nobody restarts it, so
// it runs on without. That may happen to one node of a region at a time.
func (m *member) rotateUnheeded() {
	if m.charter.Region(m.region.id).Node(m.id) == nil || slices.ContainsFunc(m.members, (*member).lacksNewestKey) {
		return
	}
	fresh := m.network.NodeKeys(m.region.id, m.id, m.charter.Number)
	m.keys.Checkpoint = append(fresh.Checkpoint, m.keys.Checkpoint...)
	m.amend(m.keys.Public(m.id))
}

func (m *member) lacksNewestKey() bool {
	return m.boot != nil && m.boot.Keys().Checkpoint[0] != m.keys.Checkpoint[0]
}

// amend has the trustees sign a new entry for this node's place in the charter.
func (m *member) amend(entry charter.Node) {
	amended := *m.charter.Region(m.region.id)
	amended.Nodes = slices.Clone(amended.Nodes)
	*amended.Node(m.id) = entry
	m.amendRegion(amended)
	m.press()
}
