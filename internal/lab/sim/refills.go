package sim

import (
	"bytes"
	"context"
	"errors"
	"math"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/volume"
)

func volumePath(label volume.Label) string { return path.Join(storeDir, "volumes", label.File().Name) }

// refillSlowly empties a node's disk, and leaves it without old history for some time.
func (m *member) refillSlowly() {
	m.slowUpkeepUntil = m.now + m.between(second, 15*second)
	m.forget(&backup{})
}

// rotFile flips a bit of a closed volume or an id file under a running node, whose scrub then
// finds it. It waits until all is well elsewhere: enough rot and lost disks lose any history.
func (m *member) rotFile() {
	if slices.ContainsFunc(m.serving(), func(other *member) bool { return other.boot == nil || other.lacksData() || !other.isWhole() }) ||
		m.retired || m.boot == nil {
		return
	}
	snapshot, err := m.boot.Store.Snapshot()
	m.must(err, "listing files")
	m.must(m.boot.Store.Flush(), "flushing")
	volumes, ids := snapshot.Volumes(), snapshot.IDFiles()
	m.must(snapshot.Close(), "listing files")
	switch {
	case len(volumes) > 0 && m.chance(60):
		label := pick(m.world, volumes...)
		m.flipBit(volumePath(label), label.File().Size)
		m.note("volume rotted", m, label.Number)
	case len(ids) > 0:
		file := pick(m.world, ids...)
		m.flipBit(path.Join(storeDir, "ids", file.Name), file.Size)
		m.note("id file rotted", m, file.Name)
	default:
		return
	}
	m.rotted = true
	if m.scrub(); m.isWhole() {
		m.fail("the scrub of %v finds no rot", m)
	}
}

func (m *member) flipBit(name string, size int64) {
	file, err := m.disk.store.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	m.must(err, "rotting a file")
	at, spoilt := m.Int64N(size), []byte{0}
	_, err = file.ReadAt(spoilt, at)
	m.must(err, "rotting a file")
	spoilt[0] ^= 1 << m.IntN(8)
	_, err = file.WriteAt(spoilt, at)
	m.must(errors.Join(err, file.Sync(), file.Close()), "rotting a file")
}

// scrub is due at every start too, since a node forgets what rot it knew of.
func (m *member) scrub() {
	if !m.rotted {
		return
	}
	books := m.boot.Store
	check := func(err error) {
		if !errors.Is(err, store.ErrCorrupt) && !errors.Is(err, volume.ErrOutOfReach) {
			m.must(err, "scrubbing")
		}
	}
	check(books.Scrub(context.Background(), math.MaxInt32))
	for _, label := range books.Volumes() {
		check(books.ScrubVolume(context.Background(), label.Number, math.MaxInt32))
	}
}

// replaceAllDisks is a hasty operator, who takes out each disk as soon as the last node votes.
// No node fetches more history than it must, and yet every volume stays on three disks.
func (r *region) replaceAllDisks() {
	r.upkeepHeld = true
	nodes := r.serving()
	r.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	for i, m := range nodes {
		m.forget(&backup{})
		if i > 0 && r.chance(30) && nodes[0].boot.Incomplete() {
			m.seed(r.takeBackup(nodes[0].boot.Store))
			r.note("restored without a volume", m)
		}
		votes := func() bool { return m.boot != nil && !m.forgetful && m.boot.core.Status().Ready }
		if !r.until(60*second, votes) {
			r.fail("P10: %v never votes again: %s", m, r.describe())
		}
		r.countCopies(m)
		r.await(r.issue(1))
		m.propose(replica.ProposeCloseVolume(uint64(len(m.boot.Store.Volumes())+1)), consensus.Urgent, func(any) {})
		r.pass(second)
	}
	r.upkeepHeld = false
	if !r.until(120*second, r.allReady) {
		r.fail("P1: with every disk replaced, the nodes never have all of history: %s", r.describe())
	}
	r.note("all disks replaced")
}

// countCopies looks at the disks themselves, just as a node has begun to vote.
func (r *region) countCopies(voter *member) {
	var disks []image
	for _, m := range r.serving() {
		r.must(m.boot.Store.Flush(), "flushing")
		disks = append(disks, r.photograph(m.disk.store.CrashClone(vfs.CrashCloneCfg{})))
	}
	own := disks[slices.Index(r.serving(), voter)]
	for _, label := range voter.boot.Store.Volumes() {
		name, copies := volumePath(label), 0
		for _, disk := range disks {
			if label.File().Check(bytes.NewReader(disk[name])) == nil {
				copies++
			}
		}
		switch {
		case copies < 3:
			r.fail("P1: %v votes, and volume %d is on only %d disks", voter, label.Number, copies)
		case own[name] == nil:
			r.note("voted without a volume")
		case copies == 3:
			r.note("fetched a volume before voting")
		}
	}
}
