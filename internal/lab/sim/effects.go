package sim

import (
	"errors"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
)

// A node that sends more than messageStorm messages between two ticks is in an exchange
// that feeds on itself, and the run might never end.
const messageStorm = 10_000

// carryOut does what a node's consensus asks for, as consensus.Runner does in a
// real process: it sends, writes and applies, each after a delay drawn from the seed.
func (m *member) carryOut(b *boot) {
	effects, err := b.core.Effects()
	if !m.survives(err) {
		return
	}
	b.sentSinceTick += len(effects.Messages)
	if b.sentSinceTick > messageStorm {
		m.fail("a storm of messages: %v has sent %d since its last tick", m, b.sentSinceTick)
	}
	for i := range effects.Messages {
		m.send(charter.NodeID(effects.Messages[i].To), effects.Messages[i].Append(nil))
	}
	if effects.Write != nil {
		mendsMark := !m.soundMark && b.keepsMark && m.hasCaughtUp()
		m.later(m.taskTime(), func(b *boot) { m.write(b, effects.Write, mendsMark) })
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

func (m *member) write(b *boot, write *consensus.Write, mendsMark bool) {
	m.writes++
	if m.survives(errors.Join(b.log.Write(write), b.log.Tidy())) {
		m.soundMark = m.soundMark || mendsMark
		m.later(m.between(0, 1), func(b *boot) {
			if b.core.Status().Trust != consensus.Lost { // No quorum rests on a lost node's memory.
				m.promised = m.writes
			}
			b.core.Persisted()
		})
	}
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
