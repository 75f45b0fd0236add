package sim

import (
	"bytes"
	"errors"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
)

// carryOut does what a node's consensus asks for, as consensus.Runner does in a
// real process: it sends, writes and applies, each after a delay drawn from the seed.
func (m *member) carryOut(b *boot) {
	effects, err := b.core.Effects()
	if !m.survives(err) {
		return
	}
	for i := range effects.Messages {
		m.send(charter.NodeID(effects.Messages[i].To), effects.Messages[i].Append(nil))
	}
	if effects.Write != nil {
		m.later(m.taskTime(), func(b *boot) { m.write(b, effects.Write) })
	}
	if effects.Job != nil {
		m.later(m.taskTime(), func(b *boot) {
			applied, err := b.applier.Apply(effects.Job)
			m.must(err, "applying")
			b.core.Applied(applied)
		})
	}
	if effects.AlarmMs > 0 {
		m.later(effects.AlarmMs, func(*boot) {})
	}
	for _, transfer := range effects.Transfers {
		m.later(m.latency(), func(b *boot) { m.transfer(b, transfer) })
	}
	for _, answer := range effects.Answers {
		answer()
	}
}

// taskTime is how long a write or a job takes.
func (m *member) taskTime() int64 {
	if m.now < m.slowUntil {
		return m.between(0, 4*m.settings.DiskLatency+10)
	}
	return m.between(0, m.settings.DiskLatency)
}

func (m *member) write(b *boot, write *consensus.Write) {
	if m.survives(errors.Join(b.log.Write(write), b.log.Tidy())) {
		m.later(m.between(0, 1), func(b *boot) { b.core.Persisted() })
	}
}

// transfer sends a snapshot, which may be cut short, and whose receipt may be lost.
func (m *member) transfer(b *boot, transfer consensus.Transfer) {
	offer, snapshot, err := b.applier.Snapshot(transfer)
	m.must(err, "taking a snapshot")
	var stream bytes.Buffer
	_, err = snapshot.WriteTo(&stream)
	m.must(errors.Join(err, snapshot.Close()), "writing a snapshot")
	if !m.calm && m.chance(20) {
		stream.Truncate(m.IntN(stream.Len()))
	}
	delay := m.between(1, 300)
	restored := false
	if to := m.region.member(charter.NodeID(transfer.To)); m.reaches(to) && m.speaksTo(to) {
		to.later(delay, func(b *boot) {
			restored = b.log.CheckOffer(offer) == nil && b.applier.Restore(offer, &stream) == nil
			if restored {
				m.note("snapshot", m, to)
				to.later(m.between(0, 5), func(b *boot) { m.must(b.core.Restored(uint64(m.id), offer), "restoring") })
			}
		})
	}
	m.later(delay+m.between(1, 50), func(b *boot) { b.core.Transferred(transfer, restored) })
}

// send delays, repeats or loses a message.
func (m *member) send(id charter.NodeID, message []byte) {
	to := m.region.member(id).atAddress()
	call := m.dial(id)
	for first := true; first || !m.calm && m.chance(m.settings.RepeatPercent); first = false {
		if !m.reaches(to) || !m.calm && m.chance(m.settings.LossPercent) {
			continue
		}
		// It goes to whichever boot runs when it arrives.
		m.after(m.latency(), func() {
			to.later(0, func(b *boot) {
				if call.admittedBy(b) {
					to.receive(b, m, message)
				}
			})
		})
	}
}

func (m *member) reaches(to *member) bool {
	return to != nil && m.understudy == nil && to.understudy == nil && !m.cuts[[2]*member{m, to}]
}

func (w *world) latency() int64 {
	if !w.calm && w.IntN(500) == 0 {
		return w.between(0, 3*second)
	}
	return w.between(0, w.settings.Latency)
}
