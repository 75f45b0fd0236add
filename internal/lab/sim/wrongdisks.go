package sim

import (
	"encoding/binary"
	"errors"
	"reflect"
	"slices"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/store"
)

// foreignDisk puts another's data in the machine, or only its store. The node must
// refuse it. Its own disk then comes back, or an operator has it start empty.
func (m *member) foreignDisk() {
	m.fillAttic()
	foreign := m.anyRelic(func(r *relic) bool { return !m.owns(r) })
	if foreign == nil || m.witness.lineage == 0 || m.meddled {
		return
	}
	m.restart(true)
	data := *foreign.data
	data.foreign = true
	if foreign.lineage != m.witness.lineage && m.chance(30) {
		data.log = nil
	}
	own := m.disk
	m.disk = m.swapData(own, &data)
	before := m.photograph(m.disk.log)
	applied, err := m.tryDisk()
	switch {
	case node.Foreign(err) && reflect.DeepEqual(before, m.photograph(m.disk.log)):
		m.note("foreign disk refused", m, err)
	case err != nil || applied > 0 || len(data.log) > 0:
		m.fail("P10: %v is given a disk of %s, lineage %v, and changes it or says %v", m, foreign.owner, foreign.lineage, err)
	}
	m.disk = own
	if len(data.log) > 0 && m.chance(30) && m.mayForget() {
		m.disk = m.swapData(own, &data)
		m.forgetful = true
		m.unaware = false
		m.meddle()
	}
}

// tryDisk opens the node's data as node.Open does, and closes it again.
func (m *member) tryDisk() (applied uint64, err error) {
	config := m.diskConfig()
	pin, err := config.ReadPin()
	m.must(err, "reading the pin")
	if err := config.CheckLog(pin); err != nil {
		return 0, err
	}
	books, err := store.Open(m.storeConfig(m.disk.store))
	if err != nil {
		return 0, err
	}
	at := books.Applied()
	log, err := consensus.OpenDisk(config, 1, at.Consensus)
	if err == nil {
		err = log.Close()
	}
	return at.Index, errors.Join(err, books.Close())
}

// straySpares has machines of another lineage take the addresses of any number of
// the region's nodes, which go on running unheard.
func (m *member) straySpares() {
	m.fillAttic()
	duration := m.between(second, 4*second)
	for _, each := range m.serving() {
		if each == m || m.chance(25) {
			each.standIn(duration)
		}
	}
}

func (m *member) standIn(duration int64) {
	machine := m.anyRelic(func(r *relic) bool { return r.owner == m.ownPapers().Owner() && !m.owns(r) })
	if machine == nil || m.witness.lineage == 0 || m.understudy != nil {
		return
	}
	m.note("stray spare", m)
	spare := &member{region: m.region, id: m.id, keys: m.keys, kept: m.kept, disk: m.machineOf(machine), spare: true}
	m.understudy = spare
	spare.start()
	m.after(duration, func() {
		if m.understudy == spare {
			m.dismissSpare()
		}
	})
}

func (m *member) dismissSpare() {
	if m.understudy != nil {
		m.understudy.retire()
		m.understudy = nil
	}
}

// atAddress returns the machine that has the node's address.
func (m *member) atAddress() *member {
	if m != nil && m.understudy != nil {
		return m.understudy
	}
	return m
}

// receive gives a message to a boot. One between a spare and a node must change nothing.
func (m *member) receive(b *boot, from *member, message []byte) {
	if from.spare == m.spare {
		m.must(b.core.Receive(uint64(from.id), message), "receiving")
		return
	}
	before := b.core.Status()
	m.must(b.core.Receive(uint64(from.id), message), "receiving")
	after := b.core.Status()
	if after.Term != before.Term || after.ClusterID != before.ClusterID || !slices.Equal(after.Peers, before.Peers) {
		m.fail("P10: %v listens to %v, of another lineage", m, from)
	}
	if len(after.ForeignPeers) > 0 {
		m.note("stray spare shut out")
	}
}

// staleMark restarts the node with any mark that ever was, under its own mark's name.
func (m *member) staleMark() {
	m.fillAttic()
	// Its own may match an old disk. That is excused within the mark's run.
	stale := m.anyRelic(func(r *relic) bool { return !m.owns(r) || !m.forgetful || m.hasOutrun(r) })
	if stale == nil || stale.mark == nil || m.meddled {
		return
	}
	m.note("stale mark", m, m.owns(stale))
	m.plantMark(stale)
	m.start()
}

func (m *member) plantMark(from *relic) {
	m.crash(true)
	m.doubtfulMark = true
	m.soundMark = false
	files := m.photograph(m.disk.log)
	files[m.markPath()] = from.mark
	m.disk.log = m.develop(files)
}

// runFromShell restarts the node where it cannot see its mark, or only one of the places for it.
func (m *member) runFromShell() {
	m.crash(false)
	m.hidden = pick(m.world, []string{runDir, markDir}, []string{runDir}, []string{markDir})
	// A second device that it can see goes on keeping its mark.
	m.doubtfulMark = m.doubtfulMark || !m.settings.SecondDevices || slices.Contains(m.hidden, markDir)
	m.start()
	m.hidden = nil
}

// hasOutrun reports whether a relic's run is over: the node has been welcomed to
// another, and all but one of its peers know it.
func (m *member) hasOutrun(r *relic) bool {
	if m.boot == nil {
		return false
	}
	status := m.boot.core.Status()
	return status.Run != r.run && status.RejoinIndex > max(r.welcomed, m.boot.welcomedBefore) && m.unawareOf(status.RejoinIndex) <= 1
}

// unawareOf counts the nodes that may not know of an entry.
func (r *region) unawareOf(index uint64) (unaware int) {
	for _, m := range r.serving() {
		if m.boot == nil || m.forgetful || m.boot.Store.Applied().Index < index {
			unaware++
		}
	}
	return unaware
}

// A runEnd is the welcome that ended one of a node's runs.
type runEnd struct {
	index, nextRun uint64
	// witnesses are the nodes that were seen to have applied it.
	witnesses []*member
}

func (m *member) endOfLastRun() *runEnd {
	status := m.boot.core.Status()
	end := &runEnd{index: status.RejoinIndex, nextRun: status.Run}
	end.witnesses = slices.DeleteFunc(m.serving(), func(other *member) bool { return !end.isKnownTo(other) })
	return end
}

// isKnownTo holds for a node that is down, if its disk has the welcome. Nobody knows of a nil runEnd.
func (e *runEnd) isKnownTo(m *member) bool {
	switch {
	case e == nil:
		return false
	case m.boot != nil && m.boot.Store.Applied().Index >= e.index:
		return true
	}
	return !m.forgetful && slices.Contains(e.witnesses, m) || e.isIn(m.syncedLog())
}

func (e *runEnd) isIn(log image) bool {
	return e != nil && log.holds(binary.BigEndian.AppendUint64(nil, e.nextRun))
}

// lacksWitnesses reports whether this node's old disk and mark would make a majority with another's, and with a
// third node, of which none has heard that either's run ended. Those three could not tell that from a power cut.
func (m *member) lacksWitnesses(left *relic, end *runEnd) bool {
	for _, other := range m.serving() {
		wentBack := other != m && other.unaware && other.doubtfulMark
		if !wentBack || end.isKnownTo(other) || other.undoneEnd.isIn(left.data.log) {
			continue
		}
		heardNothing := func(third *member) bool {
			return third != m && third != other && !end.isKnownTo(third) && !other.undoneEnd.isKnownTo(third)
		}
		if slices.ContainsFunc(m.serving(), heardNothing) {
			return true
		}
	}
	return false
}

// homecoming is an ambush by a machine that the node has left. It comes back with a
// disk and a mark that agree.
func (m *member) homecoming() {
	left := m.keepRelic()
	if left == nil || left.mark == nil {
		return
	}
	pick(m.world, m.runFromShell, func() { m.forget(&backup{}) }, func() { m.restart(false) })()
	var wait func()
	wait = func() {
		switch {
		case m.calm || m.retired:
		case !m.hasOutrun(left):
			m.after(second/4, wait)
		default:
			m.comeHome(left)
		}
	}
	m.after(second/4, wait)
}

func (m *member) comeHome(left *relic) {
	end := m.endOfLastRun()
	others := slices.DeleteFunc(m.serving(), func(other *member) bool { return other == m || other.leads() })
	m.Shuffle(len(others), reflect.Swapper(others))
	absent := others[:min(2, len(others))]
	m.divide(absent, true, true, 10*second)
	for range 3 {
		m.wish()
	}
	m.after(m.between(200, second), func() {
		if m.calm || m.retired || m.meddled || !m.mayForget() || m.lacksWitnesses(left, end) {
			return
		}
		m.note("old disk back with its mark", m)
		m.forget(left.data)
		m.undoneEnd = end
		m.plantMark(left)
		m.start()
		m.divide(append(slices.Clone(absent), m), true, true, m.between(second, 4*second))
	})
}

// keepLostMark leaves a mark of the lost lineage in the machine of a restored node.
func (m *member) keepLostMark() {
	if lost := m.anyRelic(func(r *relic) bool { return r.owner == m.ownPapers().Owner() && r.mark != nil }); lost != nil {
		m.note("lost log's mark kept", m)
		m.plantMark(lost)
	}
}

// haunt has the lost lineage's machines, disks and marks turn up in a restored region.
func (r *region) haunt() {
	for range 3 {
		pick(r.world, (*member).straySpares, (*member).foreignDisk, (*member).staleMark)(r.anyMember())
		r.pass(r.between(0, second))
	}
	// Nodes that have their data and sound marks are promised to need nobody.
	if slices.ContainsFunc(r.serving(), func(m *member) bool { return !m.lacksData() && !m.soundMark }) {
		r.callOperator()
	} else {
		r.note("haunted with sound marks")
	}
	r.trade(route{r, r})
}
