package sim

import (
	"cmp"
	"reflect"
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

// replaceLivingAndDead judges the choice of leaver. Two nodes are to be replaced, of which
// one is dead and the other may be restarting. Whichever successor comes first, it is the
// dead node's vote that it must take.
func (r *region) replaceLivingAndDead() {
	nodes := r.serving()
	r.Shuffle(len(nodes), reflect.Swapper(nodes))
	dead, living := nodes[0], nodes[1]
	first, late := dead.hireSuccessor(true), living.hireSuccessor(false)
	event := "dead leaver's successor came first"
	if r.chance(50) {
		first, late = late, first
		event = "living leaver's successor came first"
	}
	lacksAmendment := func(m *member) bool { return m.boot.Charter().Number < r.amended }
	if !r.until(120*second, func() bool { return !slices.ContainsFunc(r.awakeMembers(), lacksAmendment) }) {
		r.fail("P6: four nodes cannot take two amendments: %s", r.describe())
	}
	if r.chance(50) {
		living.crash(false)
		r.after(r.between(0, 3*second), living.start)
	}
	first.start()
	if !r.until(120*second, first.votesAmongFive) {
		r.fail("P6: %v waits for another successor: %s", first, r.describe())
	}
	if voters := first.boot.core.Status().Voters; slices.Contains(voters, uint64(dead.id)) {
		r.fail("P6: %v is dead and %v is not, and the voters are %v", dead, living, voters)
	}
	r.note(event)
	late.start()
	r.settle()
}

func (m *member) votesAmongFive() bool {
	if m.boot == nil {
		return false
	}
	voters := m.boot.core.Status().Voters
	return len(voters) == charter.RegionSize && slices.Contains(voters, uint64(m.id))
}

func (m *member) hireSuccessor(dead bool) *member {
	newest := slices.MaxFunc(m.members, func(a, b *member) int { return cmp.Compare(a.id, b.id) })
	id := newest.id + 1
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
	if !successor.forgetful && successor.votesAmongFive() && !slices.Contains(successor.boot.core.Status().Voters, uint64(m.id)) {
		m.note("node replaced", m, successor)
		m.retire()
		m.replacing--
		successor.replacesDead = false
		successor.changing = false
		return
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
