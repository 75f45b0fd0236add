package sim

import (
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/replica/agreement"
	"kestrelsound.coop/islandline/order"
)

// compareDigests does what a node's chores do, for as long as this boot lasts.
func (m *member) compareDigests(b *boot) {
	b.Agreement.Resume(fmt.Sprint("build ", m.build), m.verdict)
	var restraint consensus.Restraint
	var rounds int
	var round func(*boot)
	round = func(*boot) {
		if rounds++; rounds%(agreement.SwapMs/agreement.JudgeMs) == 0 {
			m.swapDigests(b)
		}
		verdict := b.Agreement.Judge(m.now, b.Members(), func() bool { return b.core.Status().Following() })
		if m.astray {
			m.verdict = *verdict
		}
		if next := b.Restraint(); next != restraint {
			restraint = next
			b.core.Restrain(next)
		}
		if !m.calm && (verdict.Stopped() || b.Agreement.Dissenters() != nil) {
			m.fail("no replica is astray, and %v says %+v of itself, and that %v differ", m, *verdict, b.Agreement.Dissenters())
		}
		m.later(agreement.JudgeMs, round)
	}
	round(b)
}

func (m *member) swapDigests(b *boot) {
	for _, id := range b.Members() {
		peer := repairRegion{m, b}.answering(id)
		if peer == nil || peer == m || peer.boot.log.CheckSnapshot(b.AppliedState()) != nil { // A call from another lineage is refused.
			continue
		}
		told := b.Agreement.Report(nil)
		peer.boot.Agreement.Hear(uint64(m.id), *told)
		b.Agreement.Hear(id, *peer.boot.Agreement.Report(told.Digests))
	}
}

// stray has one node's ledger take an order that no other sees, as bad memory or another build
// might. It gives wrong answers for a moment, so the log is kept busy with entries that pay nobody.
func (m *member) stray() {
	if !m.until(60*second, m.allReady) {
		m.fail("P6: a calm region is not ready: %s", m.describe())
	}
	others := slices.DeleteFunc(m.serving(), func(peer *member) bool { return peer == m })
	pick(m.world, m.strayAlone, m.strayByAnotherBuild, m.strayWithTwoDown)(others)
	if !m.until(60*second, func() bool { return !m.astray && m.allReady() }) || m.boot.Store.Digest() != m.witness.Store.Digest() {
		m.fail("P10: %v has not healed: %s", m, m.describe())
	}
	m.note("stray replica found and healed")
}

func (m *member) goAstray() {
	m.issues++
	issue := m.sign(m.newID(), charter.Treasury, order.Issue{Number: m.issues, Amount: 1}, m.edition().trustees[:2]...)
	books := m.boot.Store
	m.must(books.Apply(books.Applied(), func(l *ledger.Ledger) { l.Apply(0, issue) }), "going astray")
	m.must(books.Flush(), "going astray")
	m.astray = true
	m.keepLogBusy()
	planted := books.Applied().Index
	passed := func() bool {
		return !slices.ContainsFunc(m.serving(), func(peer *member) bool { return peer.boot != nil && peer.boot.Store.Applied().Index <= planted })
	}
	if !m.until(10*second, func() bool { return passed() || !m.astray || m.boot.Disputed() }) {
		m.fail("P6: an idle region takes no entry: %s", m.describe())
	}
	m.pass(second)
}

func (m *member) keepLogBusy() {
	if m.astray {
		m.anyMember().propose(replica.ProposeRelease(), consensus.Urgent, func(any) {})
		m.after(m.between(1, 40+4*(m.settings.Latency+m.settings.DiskLatency)), m.keepLogBusy)
	}
}

// strayAlone needs no operator, and may be over within the second.
func (m *member) strayAlone(others []*member) {
	if m.goAstray(); m.astray {
		m.checkStopped()
	}
	m.checkServing(others)
}

func (m *member) strayByAnotherBuild(others []*member) {
	m.build++
	m.crash(false)
	if m.start(); !m.until(60*second, m.allReady) {
		m.fail("P6: %v does not come back with another build: %s", m, m.describe())
	}
	m.pass(second)
	m.goAstray()
	m.checkStopped()
	m.checkServing(others)
	m.exposeBySeal()
	if !m.until(10*second, func() bool { return !m.leads() }) {
		m.fail("P9: %v is astray, and keeps the lead", m)
	}
	m.crash(false)
	m.start()
	m.checkStopped()
	m.pass(3 * second)
	m.checkStopped()
	_, err := m.boot.Agreement.Recopy(0)
	m.must(err, "having a stray replica copy the others")
	m.note("stray replica waited for an operator")
}

func (m *member) strayWithTwoDown(others []*member) {
	down := others[:2]
	for _, peer := range down {
		peer.crash(false)
	}
	m.goAstray()
	m.checkStopped()
	for _, peer := range others[2:] {
		peer.checkStopped()
	}
	m.note("no three replicas agree")
	for _, peer := range down {
		peer.start()
	}
	// If the log no longer reaches them they could only copy one side, which settles nothing.
	needCopies := func() bool { return down[0].boot.core.Need().Index != 0 && down[1].boot.core.Need().Index != 0 }
	if m.until(60*second, func() bool { return !m.astray || needCopies() }) && m.astray {
		_, err := m.boot.Agreement.Recopy(uint64(others[2].id))
		m.must(err, "breaking a tie")
		m.note("operator broke a tie")
	}
}

// checkStopped demands that a node neither answer nor sign.
func (m *member) checkStopped() {
	b := m.boot
	if !b.Disputed() || b.core.Status().Ready {
		m.fail("P9: %v is not one of three that agree, and has not stopped: %s", m, m.describe())
	}
	stream := certificate.Stream{Source: m.region.id, Destination: m.anyOther().id, Kind: certificate.Exports}
	if checkpoint, err := b.Checkpoint(stream); err == nil {
		if _, err := b.SignCheckpoint(checkpoint); err == nil {
			m.fail("P9: %v has stopped, and signs", m)
		}
	}
	refused := func(err error) {
		if consensus.Failure(err) == nil {
			m.fail("P9: %v has stopped, and answers", m)
		}
	}
	b.core.Barrier(refused)
	b.core.Propose(replica.ProposeRelease(), consensus.Bulk, func(_ any, err error) { refused(err) })
}

func (r *region) checkServing(sound []*member) {
	for _, m := range sound {
		if m.boot.Disputed() {
			r.fail("P6: %v is one of four that agree, and says %+v", m, *m.boot.Agreement.Verdict())
		}
	}
}

// Replace heals a replica that is astray.
func (r repairRegion) Replace(bookmark []byte, install func() error) error {
	return r.restore(r.applier.Replace, bookmark, func() error {
		err := install()
		if err == nil {
			r.astray, r.verdict = false, agreement.Verdict{}
		}
		return err
	})
}
