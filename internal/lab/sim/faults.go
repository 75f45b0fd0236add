package sim

import (
	"reflect"
	"slices"
)

// storm is the first act.
func (w *world) storm() {
	if w.settings.AddsRegion {
		w.after(w.between(0, w.settings.Storm-second), w.addRegion)
	}
	if w.settings.LosesRegion {
		w.after(w.between(0, w.settings.Storm-second), w.regions[0].keepBackup)
	}
	if w.upgrades {
		w.often(w.settings.Storm/int64(2*w.settings.Regions+2), w.upgradeBit)
	}
	w.blow(w.settings.Storm)
}

// blow lets members trade, and boats sail, while things break.
func (w *world) blow(duration int64) {
	w.calm = false
	for _, r := range w.regions {
		r.bustle()
	}
	// Most faults strike one region, so that they overlap.
	w.often(w.settings.FaultGap, func() {
		r := pick(w, w.regions[0], w.regions[0], w.anyRegion())
		name, victim := pick(w, w.settings.Faults...), pick(w, r.leader, r.anyMember)()
		w.note("fault: "+name, victim)
		faults[name](victim)
	})
	w.pass(duration)
}

func (r *region) bustle() {
	r.often(r.settings.OrderGap*int64(len(r.regions)), r.wish)
	r.often(100, func() { r.anyMember().read() })
	r.often(r.settings.BoatGap, r.sail)
	r.often(second, r.doChores)
	r.often(second, func() { r.anyMember().backUp() })
}

var faults = map[string]func(*member){
	"kill":      func(m *member) { m.restart(false) },
	"power cut": func(m *member) { m.restart(true) },
	"fuse":      func(m *member) { m.disk.fuse = 1 + m.IntN(12) },
	"pause":     func(m *member) { m.pausedUntil = m.now + m.outage() },
	"slow":      func(m *member) { m.slowUntil = m.now + m.between(second, 15*second) },
	"hand over": func(m *member) { m.later(0, func(b *boot) { b.core.HandOver() }) },
	"blackout": func(m *member) {
		for _, each := range m.serving() {
			each.restart(true)
		}
	},
	"cut": func(m *member) {
		side := []*member{m, pick(m.world, m, m.anyMember())}
		deaf, mute := m.chance(70), m.chance(70)
		m.divide(side, deaf, mute, m.outage())
	},
	"empty disk":        func(m *member) { m.forget(&backup{}) },
	"old disk":          (*member).oldDisk,
	"last writes lost":  (*member).loseLastWrites,
	"foreign disk":      (*member).foreignDisk,
	"stray spares":      (*member).straySpares,
	"stale mark":        (*member).staleMark,
	"run from a shell":  (*member).runFromShell,
	"homecoming":        (*member).homecoming,
	"ambush":            (*member).ambush,
	"clock jump":        func(m *member) { m.setClock(m.between(-400*day, 400*day)) },
	"wrong clocks":      (*member).wrongClocks,
	"long split":        func(m *member) { m.leapt += m.between(day, 90*day) },
	"replace":           (*member).replace,
	"rough replacement": (*member).replaceRoughly,
	"rotate":            (*member).rotate,
	"rotate unheeded":   (*member).rotateUnheeded,
	"new trustees":      (*member).changeTrustees,
	"corrupt store":     (*member).rotStore,
	"rotten file":       (*member).rotFile,
	"long refill":       (*member).refillSlowly,
	"ailing disks":      (*member).ail,
	"failed sync":       (*member).failSync,
	"corrupt log":       (*member).rotLog,
	"restore node":      (*member).restoreAlone,
	"rolling restart":   func(m *member) { m.restartInTurn(m.serving()) },
}

func (w *world) outage() int64 { return w.between(0, pick[int64](w, 50, second, 4*second)) }

func (m *member) restart(powerCut bool) {
	m.crash(powerCut)
	m.after(m.outage(), m.start)
}

// divide cuts some nodes off from the rest, one way or both.
func (r *region) divide(side []*member, deaf, mute bool, duration int64) {
	cuts := map[[2]*member]bool{}
	for _, inside := range side {
		for _, outside := range r.members {
			if !slices.Contains(side, outside) {
				cuts[[2]*member{outside, inside}], cuts[[2]*member{inside, outside}] = deaf, mute
			}
		}
	}
	r.cuts = cuts
	r.after(duration, func() { clear(cuts) })
}

// backUp passes over a disk that lacks history. A node that is put back on one, and cannot know
// it, would have one copy fewer than the others had counted.
func (m *member) backUp() {
	if m.boot != nil && !m.isWhole() {
		return
	}
	if kept := m.keepRelic(); kept != nil {
		m.backups = append(m.backups, kept.data)
	} else if !m.meddled {
		m.backups = append(m.backups, m.copyOwnData())
	}
}

// mayForget keeps the faults within what the design tolerates: two of five
// nodes without their data, whether or not they know it.
func (m *member) mayForget() bool {
	forgetful := 0
	for _, other := range m.members {
		if other != m && other.lacksData() {
			forgetful++
		}
	}
	return forgetful < 2
}

// lacksData reports whether the node's place in the region is without a sound disk.
func (m *member) lacksData() bool { return m.forgetful || m.replacesDead }

// forget restarts the node with other data. Old data looks like any other.
func (m *member) forget(data *backup) {
	unaware := len(data.log) > 0
	if !m.mayForget() {
		return
	}
	m.note("disk swapped", m, unaware)
	if unaware && m.replacing > 0 {
		m.note("old disk during a replacement")
	}
	m.restart(m.chance(70))
	if unaware && slices.ContainsFunc(m.members, func(other *member) bool { return other != m && other.unaware }) {
		m.note("two old disks at once")
	}
	m.disk, m.forgetful, m.unaware = m.swapData(m.disk, data), true, unaware
	m.undoneEnd = nil
	m.disk.outdated = data.writes > 0 && data.writes < m.promised
	if data.foreign {
		m.meddle()
	}
}

func (m *member) oldDisk() {
	if len(m.backups) > 0 {
		m.forget(pick(m.world, m.backups...))
	}
}

// ambush is the hardest case for old disks. Entries commit on three nodes, and
// one or two of them come back without those, shut in with the two that missed them.
func (m *member) ambush() {
	leader := m.leader()
	others := slices.DeleteFunc(m.serving(), func(other *member) bool { return other == leader })
	m.Shuffle(len(others), reflect.Swapper(others))
	absent := others[:2]
	turncoats := pick(m.world, []*member{leader}, others[2:3], others[2:], []*member{leader, others[2]})
	var before []*backup
	for _, turncoat := range turncoats {
		before = append(before, pick(m.world, turncoat.copyOwnData(), turncoat.copyOwnData(), &backup{}))
	}
	m.divide(absent, true, true, 10*second)
	for range 3 {
		m.wish()
	}
	m.after(m.between(200, second), func() {
		if m.calm {
			return
		}
		for i, turncoat := range turncoats {
			if !turncoat.retired {
				turncoat.forget(before[i])
			}
		}
		m.divide(slices.Concat(absent, turncoats), true, true, m.between(second, 4*second))
	})
}
