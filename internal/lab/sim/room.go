package sim

import "kestrelsound.coop/islandline/internal/consensus"

// ail tells some nodes for a while that their disks are nearly full, or damaged.
// They then decline entries, or the lead, which must cost no more than time.
func (m *member) ail() {
	health := consensus.DiskHealth{Room: pick(m.world, consensus.Ample, consensus.Exhausted, consensus.Exhausted), Damaged: m.chance(30)}
	for range 1 + m.IntN(4) {
		ailing := m.anyMember()
		ailing.later(0, func(b *boot) {
			b.core.SetDiskHealth(health)
			ailing.later(m.outage(), ailing.endAilment)
		})
	}
}

func (m *member) endAilment(b *boot) {
	if b.core.Status().Waiting == "for room on its disk" {
		m.note("entries declined for want of room", m)
	}
	b.core.SetDiskHealth(consensus.DiskHealth{})
}
