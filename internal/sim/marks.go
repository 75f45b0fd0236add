package sim

import "kestrelsound.coop/islandline/internal/consensus"

const markRefreshMs = second / 4

// shutDown stops the node in good order, and then its power goes.
func (m *member) shutDown() {
	if b := m.boot; b != nil {
		if !m.survives(b.log.FlushMark()) {
			return
		}
		b.flushedMark = m.settings.SecondDevices
	}
	m.restart(true)
}

// loseLastWrites is the hardest case for a mark that is seldom written: the disk goes back
// only a little, to about when the second device last heard of it. Every start writes that.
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
	m.after(m.between(0, markRefreshMs), func() {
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
	standing := b.core.Status().Standing
	outdated := m.disk.outdated
	m.disk.outdated = false
	cached := m.settings.SecondDevices && m.settings.RunDirs
	switch {
	case outdated && standing == consensus.Clean && !m.doubtfulMark:
		m.fail("P10: %v takes for current a disk that lacks a write that it acted on", m)
	case outdated && cached:
		m.note("old disk under a cached mark", m, standing)
	case cached && m.soundMark && standing == consensus.Clean:
		m.note("cached mark proved its disk", m)
	}
}
