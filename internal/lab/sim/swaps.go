package sim

import (
	"cmp"
	"reflect"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
)

// swapsSpares says which seeds have that act. It draws nothing, so the others keep their stories.
func swapsSpares(seed uint64) bool { return seed%5 == 1 }

// swapSpares has one or two nodes die in a second storm, and the operator swap spares in. The trustees hear
// of that only afterwards, so whatever they amend meanwhile crosses it. The swaps still stand in the acts
// that follow, where a restore forgets them.
func (r *region) swapSpares() {
	nodes := r.serving()
	for _, m := range nodes {
		if m.lacksNewestKey() { // The operator does as its alarm says. Two dead nodes and a third without its key can sign nothing.
			m.crash(false)
			m.start()
		}
	}
	r.awaitAll()
	r.Shuffle(len(nodes), reflect.Swapper(nodes))
	dead, spares := nodes[:r.between(1, charter.MaxSwaps)], []*member(nil)
	for _, m := range dead {
		spares = append(spares, m.approveSpare())
	}
	for i, m := range dead {
		m.retire()
		r.after(r.between(0, 3*second), func() { m.swapFor(spares[i]) })
	}
	crossing := r.between(0, 6*second)
	r.after(crossing, pick(r.world, func() {}, nodes[len(nodes)-1].rotate))

	// A node that lacks its key, or has yet to arrive, could not help to sign a swap again.
	faults := r.settings.Faults
	r.settings.Faults = append(slices.DeleteFunc(slices.Clone(faults), func(name string) bool {
		return name == "replace" || name == "rough replacement" || name == "rotate unheeded"
	}), "kill")
	r.blow(8 * second)
	r.settings.Faults = faults
	r.settle()

	r.charter = r.charter.WithSwaps(r.witness.Charter().SignedSwaps())
	for i, m := range dead {
		if home := r.witness.Charter().Region(r.id); home.Node(m.id) != nil || home.Node(spares[i].id) == nil {
			r.fail("%v was swapped out for %v, and the nodes are %v", m, spares[i], replica.MembersOf(home))
		}
	}
	if len(r.witness.OwnSwaps()) > len(dead) {
		r.note("amendment crossed a swap")
	}
	r.judge()
	r.audit()
}

// approveSpare has the trustees name the machine that is to take this one's place.
func (m *member) approveSpare() *member {
	id := 1 + slices.MaxFunc(m.members, func(a, b *member) int { return cmp.Compare(a.id, b.id) }).id
	m.amendRegion(m.network.WithSpares(*m.charter.Region(m.region.id), id))
	m.press()
	spare := m.hire(id, m.network.Regions[m.region.id].Nodes[id])
	spare.idle, spare.forgetful, spare.replacesDead, spare.changing = true, true, true, true
	m.replacing++
	m.retireFor(spare)
	return spare
}

// swapFor gives the operator's word again and again, until the spare can be told that three nodes have signed it.
func (m *member) swapFor(spare *member) {
	held := m.witness.Charter()
	if held.Region(m.region.id).Node(spare.id) == nil {
		m.anyMember().propose(replica.ProposeSwap(m.id, spare.id, m.witness.lineage), consensus.Urgent, func(any) {})
	} else if _, unsigned := held.UnsignedSwap(m.region.id); !unsigned {
		m.note("spare swapped in", m, spare)
		spare.idle, spare.kept = false, homeFiles{amendments: max(held.Number, spare.kept.amendments), swaps: held.SignedSwaps()}
		spare.tellLineage()
		m.after(pick(m.world, 0, m.between(0, 3*second)), spare.start)
		m.comeBack()
		return
	}
	m.leader().signSwap()
	m.after(second/2, func() { m.swapFor(spare) })
}

// signSwap does what a leader does unasked.
func (m *member) signSwap() {
	if !m.awake() {
		return
	}
	held := m.boot.Charter()
	swap, unsigned := held.UnsignedSwap(m.region.id)
	if !unsigned {
		return
	}
	offered := map[charter.NodeID]charter.Signature{}
	for _, peer := range m.members {
		if peer.awake() && m.reaches(peer) && peer.reaches(m) && m.speaksTo(peer) {
			signature, _ := peer.boot.SignSwap(swap) // One that declines offers zeros.
			offered[peer.id] = signature.Bytes
		}
	}
	if signed := held.CombineSwap(swap, offered); signed != nil {
		m.propose(replica.ProposeNotice(signed), consensus.Urgent, func(any) {})
	}
}

// comeBack switches a machine on again that was swapped out, with its disk and its keys.
func (m *member) comeBack() {
	m.retired = false
	m.start()
	m.retired = true
	if m.boot == nil {
		return
	}
	for at := int64(0); at < 2*second; at += second / 4 {
		m.after(at, m.checkShutOut)
	}
	m.after(2*second, func() { m.crash(true) })
}

func (m *member) checkShutOut() {
	for _, peer := range m.serving() {
		if m.boot == nil || peer.boot == nil || !ledger.Barred(peer.boot.OwnSwaps(), m.id) {
			continue
		}
		if m.speaksTo(peer) || peer.speaksTo(m) {
			m.fail("%v has applied the swap of %v, and still speaks to it", peer, m)
		}
		if slices.Contains(peer.boot.core.Status().Voters, uint64(m.id)) {
			m.note("swapped node shut out while it had a vote")
		}
	}
}
