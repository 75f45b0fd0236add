package sim

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/order"
)

// compareDigests has two nodes do what each does with its peers. They must raise
// the alarm if just one is astray, and never otherwise.
func (m *member) compareDigests(peer *member) (compared bool) {
	if m == peer || m.boot == nil || peer.boot == nil {
		return false
	}
	compared, differ := m.boot.Compare(peer.boot.Digests())
	if compared && differ != (m.astray != peer.astray) {
		m.fail("%v and %v say that their digests differ: %t", m, peer, differ)
	}
	if compared {
		m.note("digests compared")
	}
	return compared
}

// stray has one node's ledger take an order that no other sees, as bad memory
// might. Such a node gives wrong answers, so nobody is paying meanwhile. All
// four peers must notice, and the runbook's cure must work.
func (m *member) stray() {
	m.issues++
	issue := m.sign(m.newID(), charter.Treasury, order.Issue{Number: m.issues, Amount: 1}, m.edition().trustees[:2]...)
	books := m.boot.Store
	m.must(books.Apply(books.Applied(), func(l *ledger.Ledger) { l.Apply(0, issue) }), "going astray")
	m.astray = true
	before := m.witness.seen
	m.anyMember().propose(node.ProposeRelease(), consensus.Urgent, func(any) {})
	if !m.until(10*second, func() bool { return m.witness.seen > before && m.allReady() }) {
		m.fail("P6: an idle region takes no entry: %s", m.describe())
	}
	for _, peer := range m.serving() {
		if peer != m && !peer.compareDigests(m) {
			m.fail("%v has nothing to compare with %v", peer, m)
		}
	}
	m.exposeBySeal()
	m.forget(&backup{})
	m.astray = false
	if !m.until(60*second, m.allReady) || m.boot.Store.Digest() != m.witness.Store.Digest() {
		m.fail("P10: %v has not healed: %s", m, m.describe())
	}
	m.note("stray replica found and healed")
}
