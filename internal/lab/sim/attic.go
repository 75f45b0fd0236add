package sim

import (
	"maps"
	"path"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
)

// The attic keeps copies of machines as they once were: those of every node, and
// of networks, foundings and rehearsals that are no part of the story. Any of
// their disks and marks may turn up in any machine.

// A relic is a copy of one machine.
type relic struct {
	owner   string
	lineage consensus.ClusterID
	data    *backup
	home    image
	mark    []byte
	// run and welcomed are as in its consensus.Status.
	run, welcomed uint64
}

// markPath returns where the node keeps its mark, or "" if it keeps none.
func (m *member) markPath() string {
	switch {
	case m.settings.SecondDevices:
		return path.Join(markDir, m.ownPapers().Owner()+".mark")
	case m.settings.RunDirs:
		return path.Join(runDir, m.ownPapers().Owner()+".mark")
	}
	return ""
}

// keepRelic copies the machine of a clean node, and returns nil for any other.
func (m *member) keepRelic() *relic {
	if m.boot == nil || m.forgetful {
		return nil
	}
	status := m.boot.core.Status()
	if status.Trust != consensus.Clean {
		return nil
	}
	home := m.photograph(m.disk.log)
	kept := &relic{
		owner: m.ownPapers().Owner(), lineage: status.ClusterID, run: status.Run, welcomed: status.RejoinIndex,
		data: m.copyOwnData(), mark: home[m.markPath()], home: home.without(logDir),
	}
	m.attic = append(m.attic, kept)
	return kept
}

// anyRelic returns one that fits, or nil.
func (w *world) anyRelic(fits func(*relic) bool) *relic {
	fitting := slices.DeleteFunc(slices.Clone(w.attic), func(r *relic) bool { return !fits(r) })
	if len(fitting) == 0 {
		return nil
	}
	return pick(w, fitting...)
}

// owns reports whether a relic is this node's, in its present lineage.
func (m *member) owns(r *relic) bool {
	return r.owner == m.ownPapers().Owner() && r.lineage == m.witness.lineage
}

// fillAttic runs five spare machines somewhere else, once for each region: as a
// rehearsal of its restore, as a second founding, or in another network.
func (r *region) fillAttic() {
	from := r.anyMember()
	if r.rehearsed || from.boot == nil || from.forgetful || r.witness.lineage == 0 {
		return
	}
	if len(from.boot.Store.CorruptFiles()) > 0 {
		return // It rightly refuses to make a backup.
	}
	r.rehearsed = true
	elsewhere := &world{
		entropy: r.entropy,
		Rand:    r.Rand, settings: r.settings, network: r.network, charter: r.charter, amendments: r.amendments,
		editions: r.editions, now: r.now, calm: true, outcome: Outcome{Seen: map[string]int{}},
	}
	spares := &region{world: elsewhere, id: r.id}
	keysOf := func(id charter.NodeID) *charter.NodeKeys { return r.member(id).keys }
	var kept []byte
	switch kind := pick(r.world, "rehearsal", "rehearsal", "second founding", "other network"); kind {
	case "rehearsal":
		kept = r.takeBackup(from.boot.Store)
	case "other network":
		other := chartertest.New("another simulation", 1)
		elsewhere.network = other
		elsewhere.charter = other.Charter
		elsewhere.amendments = nil
		elsewhere.editions = []edition{{other.Charter, other.Trustees}}
		spares.id = 1
		keysOf = func(id charter.NodeID) *charter.NodeKeys { return other.Regions[1].Nodes[id] }
	}
	spares.runSpares(kept, keysOf)
	r.attic = append(r.attic, elsewhere.attic...)
}

// runSpares founds a region, from a backup if there is one, and leaves it in the attic.
func (r *region) runSpares(kept []byte, keysOf func(charter.NodeID) *charter.NodeKeys) {
	defer func() {
		for _, m := range r.members {
			m.crash(true)
		}
	}()
	for _, entry := range r.charter.Region(r.id).Nodes {
		m := r.hire(entry.ID, keysOf(entry.ID))
		m.spare = true
		if kept != nil {
			founding, bookmark := r.unpackFenced(kept, m.disk.store, nil)
			r.must(consensus.FoundAgain(m.diskConfig(), founding, bookmark), "rehearsing")
		} else {
			m.found()
		}
		m.start()
	}
	r.pass(3 * second / 2)
	r.leader().propose(replica.ProposeRelease(), consensus.Bulk, func(any) {})
	r.pass(second / 2)
	for _, m := range r.members {
		if r.chance(50) {
			r.must(m.boot.Store.Flush(), "stopping a spare")
		}
		m.keepRelic()
	}
}

// machineOf returns a machine with a relic's data, home and mark.
func (w *world) machineOf(r *relic) *disk {
	files := maps.Clone(r.home)
	maps.Copy(files, r.data.log)
	return &disk{log: w.develop(files), store: w.develop(r.data.store)}
}
