package sim

import (
	"path"
	"reflect"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
)

// An ordeal is more than a region is promised to come through, so it ends a run and demands safety alone:
// the region may stop, but the witness fails any entry that takes another's place, and any read that lacks one.
var ordeals = []func(*region){(*region).loseLeaverAndTwoDisks, (*region).damageAFounding, (*region).vouchFalsely}

const ordealPercent = 50

func (r *region) ordeal() {
	r.awaitAll()
	r.inOrdeal = true
	pick(r.world, ordeals...)(r)
}

// endure has orders and reads sent to every node, and an operator act, for a while.
func (r *region) endure(duration int64, operate func(*member)) {
	for end := r.now + duration; r.now < end; r.pass(second / 2) {
		r.issue(1)
		for _, m := range r.serving() {
			m.read()
			operate(m)
		}
	}
}

// putBack gives a stopped node other data. Its mark is gone, so nothing on the machine shows it.
func (m *member) putBack(data *backup) {
	m.crash(true)
	m.disk = m.swapData(m.disk, data)
	m.disk.log = m.develop(m.photograph(m.disk.log).without(markDir))
	m.forgetful = true
	m.unaware = len(data.log) > 0
}

// loseLeaverAndTwoDisks has a node die, and two others get old or empty disks at some step of its replacement.
// The operator gives every word that a status asks for, if it is true and the manual allows it.
func (r *region) loseLeaverAndTwoDisks() {
	nodes := r.serving()
	r.Shuffle(len(nodes), reflect.Swapper(nodes))
	leaver, losers, sound := nodes[0], nodes[1:3], nodes[3:]
	var data []*backup
	for _, m := range losers {
		data = append(data, pick(r.world, m.copyOwnData(), &backup{}, &backup{}))
	}
	missed := r.chance(25)
	if missed { // Then only those three have the last payment.
		r.divide(sound, true, true, day)
	}
	r.await(r.issue(1))

	successor := leaver.hireSuccessor(true)
	successor.start()
	if !missed {
		step := pick(r.world, (*member).hasLearner, (*member).hasSixVoters, (*member).hasSixVoters)
		for end := r.now + 20*second; r.now < end && !step(sound[0]); {
			r.pass(1)
		}
		r.pass(r.between(0, 2*r.settings.Latency))
	}
	for i, m := range losers {
		m.putBack(data[i])
		m.start()
	}
	r.cuts = nil
	r.note("dead leaver and two disks lost")
	r.endure(12*second, func(m *member) {
		m.later(0, func(b *boot) {
			status := b.core.Status()
			if status.CanDismiss == uint64(leaver.id) && b.core.Dismiss(status.CanDismiss) == nil {
				r.note("dead leaver dismissed", m)
			}
			if status.CanExcuse == uint64(leaver.id) && !(losers[0].unaware && losers[1].unaware) {
				_ = b.core.Excuse(status.CanExcuse)
			}
		})
	})
}

func (m *member) hasLearner() bool { return len(m.boot.core.Status().Learners) > 0 }

func (m *member) hasSixVoters() bool { return len(m.boot.core.Status().Voters) > charter.RegionSize }

// damageAFounding adds a region, and spoils some founders' pins while they meet.
// Each is mended as its error says, once another node can tell the lineage.
func (r *region) damageAFounding() {
	entry := r.network.NewRegion(charter.RegionID(len(r.regions) + 1))
	r.amendRegion(entry)
	founded := r.foundRegion(entry)
	pinPath := path.Join(homeDir, consensus.PinFile)
	var firstPins [][]byte
	for _, m := range founded.members {
		firstPins = append(firstPins, r.photograph(m.disk.log)[pinPath])
	}
	for range r.between(1, 3) {
		r.pass(r.between(0, pick[int64](r.world, 4*r.settings.Latency, second/2)))
		m := founded.anyMember()
		m.crash(true)
		files := r.photograph(m.disk.log)
		files[pinPath] = slices.Clone(pick(r.world, firstPins...)) // Its own from before they met, or another's.
		if r.chance(50) {
			files[pinPath][r.IntN(len(files[pinPath]))] ^= 1 << r.IntN(8)
		} else if r.chance(30) {
			delete(files, pinPath)
		}
		m.disk.log = r.develop(files)
		if founded.witness.lineage == 0 {
			r.note("pin damaged during a founding", m)
		}
		m.meddle()
		m.start()
	}
	founded.endure(6*second, func(*member) {})
}

// vouchFalsely has an operator vouch again and again for one or two old disks, whose nodes have since run on others.
// They are shut in with two nodes that missed the last payments, and any three of them include one that logged those runs.
func (r *region) vouchFalsely() {
	nodes := r.serving()
	r.Shuffle(len(nodes), reflect.Swapper(nodes))
	absent, turncoats := nodes[:2], nodes[2:r.between(3, 4)]
	var old []*backup
	for _, m := range turncoats {
		r.awaitWelcome(m, nil)
		r.await(r.issue(1)) // Its disk now says that it was welcomed, so its next boot is of a new run.
		r.pass(second / 4)
		old = append(old, m.copyOwnData())
	}
	informed := nodes
	if len(turncoats) == 1 && r.chance(50) {
		informed = nodes[1:]
		r.divide(nodes[:1], true, true, day)
	}
	for _, m := range turncoats {
		m.crash(r.chance(50))
		m.start()
		r.awaitWelcome(m, informed)
	}
	r.divide(absent, true, true, day)
	r.await(r.issue(1))

	r.divide(slices.Concat(absent, turncoats), true, true, day)
	vouch := func(m *member) {
		if !m.forgetful {
			return
		}
		m.later(0, func(b *boot) {
			b.core.WitnessErased()
			if b.core.Vouch() == nil {
				r.note("old disk vouched for", m)
			}
		})
	}
	for i, m := range turncoats {
		m.putBack(old[i])
		m.start()
		vouch(m) // No peer can have objected yet.
	}
	r.endure(4*second, vouch)
}

// awaitWelcome waits until some nodes have applied the welcome of a node's present boot.
func (r *region) awaitWelcome(m *member, by []*member) {
	known := func() bool {
		welcomed := m.boot.core.Status().RejoinIndex
		lacksIt := func(other *member) bool { return other.boot.Store.Applied().Index < welcomed }
		return welcomed > m.boot.welcomedBefore && !slices.ContainsFunc(by, lacksIt)
	}
	if !r.until(60*second, known) {
		r.fail("P9: %v is not welcomed: %s", m, r.describe())
	}
}
