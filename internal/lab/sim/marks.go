package sim

import "kestrelsound.coop/islandline/internal/consensus"

// loseLastWrites is the hardest case for a mark: the disk goes back by only a write or two.
func (m *member) loseLastWrites() {
	if m.forgetful || m.meddled {
		return
	}
	if m.chance(50) {
		m.crash(false)
		m.start()
	}
	before := m.copyOwnData()
	m.wish()
	m.after(m.between(0, second/4), func() {
		if !m.calm && !m.retired && !m.meddled {
			m.forget(before)
		}
	})
}

// copyOwnData makes a backup that knows how many of its node's writes it can hold.
func (m *member) copyOwnData() *backup {
	data := m.copyData(m.disk)
	data.writes = m.writes
	return data
}

// checkNotTakenForCurrent needs no ambush: a disk that lacks a write is wrong to be
// clean, whether or not anything comes of it.
func (m *member) checkNotTakenForCurrent(b *boot) {
	standing := b.core.Status().Trust
	outdated := m.disk.outdated
	m.disk.outdated = false
	switch {
	case outdated && standing == consensus.Clean && !m.doubtfulMark:
		m.fail("P10: %v takes for current a disk that lacks a write that it acted on", m)
	case outdated && m.settings.SecondDevices:
		m.note("old disk beside a second device", m, standing)
	case m.soundMark && standing == consensus.Clean:
		m.note("mark proved its disk", m)
	}
}

// noteDeadMarkDevice follows a node that has started without its mark, which only a failing disk excuses.
func (m *member) noteDeadMarkDevice(b *boot) {
	err := b.core.Status().WitnessErr
	if err == nil {
		return
	}
	if !m.disk.blown && m.disk.cache == nil {
		m.fail("%v keeps no mark: %v", m, err)
	}
	m.note("started with a dead mark device", m)
	b.keepsMark = false
	m.soundMark = false
	m.doubtfulMark = true
}
