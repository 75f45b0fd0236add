package sim

import (
	"bytes"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/store"
)

// rotStore damages the store of a node that is down. Pebble's goroutines decide
// which rows lie in which table, so only damage to every table, or to the list of
// them, is sure to be met at the same moment in a replay.
func (m *member) rotStore() {
	if m.disk.rotten || !m.mayForget() {
		return
	}
	m.restart(m.chance(50))
	files := m.photograph(m.disk.store)
	place, bit, tables := m.IntN(8), byte(1)<<m.IntN(8), false
	for name, data := range files {
		if strings.HasSuffix(name, ".sst") && len(data) > place {
			data[place] ^= bit
			tables = tables || path.Dir(name) == storeDir // The others are parts of a copy, which no start reads.
		}
	}
	if m.chance(30) && tables {
		maps.DeleteFunc(files, func(name string, _ []byte) bool { return strings.Contains(name, "MANIFEST") })
	}
	if tables {
		m.disk.store, m.disk.rotten, m.forgetful = m.develop(files), true, true
	}
}

// setAside does what node.Open does, if the store says that it is corrupt.
func (m *member) setAside() {
	books, err := store.Open(m.storeConfig(m.disk.store.CrashClone(vfs.CrashCloneCfg{})))
	if !errors.Is(err, store.ErrCorrupt) {
		if err == nil {
			books.Close()
		}
		m.fail("P9: %v opens a damaged store, and says %v", m, err)
	}
	m.note("corrupt store set aside", m)
	m.disk.store = m.develop(nil)
	m.disk.rotten = false
}

// rotLog flips a bit in the log of a node that is down. In the newest record
// that looks like a write cut short, so the node may not know what it has lost.
func (m *member) rotLog() {
	if !m.mayForget() {
		return
	}
	m.restart(true)
	files := m.photograph(m.disk.log)
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool { return len(written(files[name])) == 0 })
	if len(names) == 0 {
		return
	}
	name := pick(m.world, names...)
	if strings.HasPrefix(name, homeDir) {
		if m.witness.lineage == 0 {
			return // A founding that loses a share must be begun again.
		}
		m.meddle()
	}
	data := written(files[name])
	data[m.IntN(len(data))] ^= 1 << m.IntN(8)
	m.note("log damaged", m)
	m.disk.log, m.forgetful, m.unaware = m.develop(files), true, true
}

// written leaves out the room that a file has ready.
func written(file []byte) []byte { return bytes.TrimRight(file, "\x00") }

// takeBackup copies a running node's books, and verifies the copy.
func (r *region) takeBackup(books *store.Store) []byte {
	snapshot, err := books.Snapshot()
	r.must(err, "making a backup")
	var backup bytes.Buffer
	_, err = snapshot.WriteTo(&backup)
	r.must(errors.Join(err, snapshot.Close()), "making a backup")
	info, err := store.VerifySnapshot(bytes.NewReader(backup.Bytes()))
	if want := r.witness.digestAt(info.Position.Index); err != nil || info.Digest != want {
		r.fail("a backup of r%d should have digest %v, and is %+v (%v)", r.id, want, info, err)
	}
	return backup.Bytes()
}

// restoreAlone backs up some node now, and later restores this one from that.
func (m *member) restoreAlone() {
	from := m.anyMember()
	if from.boot == nil || len(from.boot.Store.CorruptFiles()) > 0 {
		return
	}
	kept := m.takeBackup(from.boot.Store)
	m.after(m.between(0, 2*second), func() {
		if !m.calm && !m.retired && m.mayForget() {
			m.forget(&backup{})
			m.seed(kept)
			m.note("node restored", m)
		}
	})
}

// seed does what node.RestoreNode does.
func (m *member) seed(kept []byte) {
	lineage := m.unpack(kept, m.disk.store)
	pin, err := m.diskConfig().ReadPin()
	if err == nil && pin.ClusterID == 0 {
		m.must(m.diskConfig().WritePin(consensus.Pin{ClusterID: lineage}), "pinning")
	} else if pin.Check("the backup", lineage) != nil {
		m.disk.store = vfs.NewCrashableMem()
	}
}

// restartInTurn stops and starts each node as an upgrade would.
func (r *region) restartInTurn(nodes []*member) {
	if len(nodes) == 0 {
		r.note("rolling restart")
		return
	}
	m := nodes[0]
	m.later(0, func(b *boot) { b.core.HandOver() })
	r.after(r.between(0, 4*consensus.TickInterval.Milliseconds()), func() {
		if r.calm {
			return
		}
		if m.boot != nil {
			r.must(m.boot.Store.Flush(), "stopping")
		}
		m.crash(false)
		m.start()
		r.after(r.between(0, second/2), func() { r.restartInTurn(nodes[1:]) })
	})
}
