package sim

import (
	"bytes"
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/store"
)

// A salvaged is a backup made from one stopped node's disk.
type salvaged struct {
	consensus.Place
	backup []byte
}

// salvageDisks salvages all the disks of a region that has stopped, and returns
// what any one of them gave. The best of them must hold every order that was answered.
func (r *region) salvageDisks() []byte {
	var found []salvaged
	for _, m := range r.serving() {
		m.salvage(false, func(books *store.Store) {
			// No node may have applied the last entry that is known to be committed.
			if index := books.Applied().Index; index <= r.witness.seen && books.Digest() != r.witness.digestAt(index) {
				r.fail("P1: salvage takes entry %d of %v to be committed, and it is not", index, m)
			}
		})
		m.salvage(true, func(books *store.Store) { found = append(found, m.writeSalvaged(books)) })
	}
	best := slices.MaxFunc(found, func(a, b salvaged) int { return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index)) })
	if answered := r.witness.entries[len(r.witness.entries)-1].Index; best.Index < answered {
		r.fail("P1: r%d had applied entry %d, and the best of its disks gives only %+v", r.id, answered, best.Place)
	}
	r.note("disks salvaged")
	return pick(r.world, best, pick(r.world, found...)).backup
}

// salvage does what node.Salvage does, on a copy of the node's disk.
func (m *member) salvage(unconfirmed bool, take func(*store.Store)) {
	data, config := m.copyData(m.disk), m.diskConfig()
	config.FS = m.develop(data.log)
	replica := m.openReplica(m.develop(data.store), m.id, m.keys)
	defer replica.Store.Close()
	replayed, err := consensus.Replay(config, replica, unconfirmed)
	m.must(err, "salvaging")
	if unconfirmed && replayed.Unconfirmed > 0 {
		m.note("unconfirmed entries salvaged", m, replayed.Unconfirmed)
	}
	take(replica.Store)
}

func (m *member) writeSalvaged(books *store.Store) salvaged {
	place, err := consensus.PlaceOf(books.Applied().Consensus)
	m.must(err, "salvaging")
	var backup bytes.Buffer
	m.must(node.WriteBackup(books, &backup), "salvaging")
	return salvaged{place, backup.Bytes()}
}
