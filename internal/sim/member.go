package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/store"
)

// A member is one node of a region, through all its boots.
type member struct {
	*region
	id   charter.NodeID
	keys *charter.NodeKeys
	disk *disk
	kept homeFiles
	wallClock

	boot        *boot // nil while it is down
	pausedUntil int64
	slowUntil   int64
	backups     []*backup
	// forgetful is set from when it loses data until it is clean again, and
	// unaware if nothing on its disks can tell it so.
	forgetful, unaware bool
	retired            bool
	// changing is set from when it is hired as a successor, or is given one, until that is over.
	changing bool
	// died is set if it was gone for good before its successor was hired.
	died bool
	// replacesDead is set until it votes in place of a node that is gone.
	replacesDead bool
	// astray is set while its ledger is not what the log would make it.
	astray bool
	// meddled is set while its disk or its pin may not be its own.
	meddled bool
	// markless is set while it starts where it cannot see its mark.
	markless bool
	// doubtfulMark is set once it has been given an old mark, or has run without its own.
	doubtfulMark bool
	// A spare is a machine of another lineage, and no witness watches it. One that
	// has taken this node's address is its understudy.
	spare      bool
	understudy *member
}

// A boot does for a Core what consensus.Runner does in earnest.
type boot struct {
	*node.Replica
	log       *consensus.Disk
	applier   *consensus.Applier
	core      *consensus.Core
	directory *node.Directory

	slowHandOvers  uint64 // that have been noted
	welcomedBefore uint64 // Status.Welcomed at its start
}

func (m *member) String() string { return fmt.Sprintf("r%d/%d", m.region.id, m.id) }

func (m *member) diskConfig() consensus.DiskConfig {
	config := consensus.DiskConfig{
		FS: m.disk.fused(), Dir: logDir, HomeDir: homeDir, Owner: m.ownPapers().Owner(),
		SegmentBytes: m.settings.SegmentBytes, KeepBytes: m.settings.KeepBytes,
	}
	if m.settings.RunDirs && !m.markless {
		config.RunDir = runDir
	}
	if m.settings.SecondDevices && !m.markless {
		config.MarkDir = markDir
		config.MarkSlots = 3
	}
	return config
}

func (m *member) start() {
	if m.boot != nil || m.retired || m.refusesDisk() {
		return
	}
	if m.disk.rotten {
		m.setAside()
	}
	b := &boot{Replica: m.openReplica(m.disk.store, m.id, new(*m.keys))}
	b.directory = m.openDirectory(b.Replica)
	m.boot = b
	var err error
	b.applier, err = consensus.NewApplier(m.machine(b))
	m.must(err, "reading the bookmark")
	if b.log, err = consensus.OpenDisk(m.diskConfig(), m.Uint64()|1, b.Bookmark()); !m.survives(err) {
		return
	}
	m.checkLogIsOnDisk()
	booted := m.now
	b.core, err = consensus.NewCore(consensus.CoreConfig{
		ID: uint64(m.id), Disk: b.log, Applier: b.applier, Tuning: m.settings.Tuning,
		Rand:   rand.New(rand.NewPCG(m.Uint64(), 0)),
		Wall:   m.wall,
		Steady: func() int64 { return m.now - booted },
		Logger: slog.New(narrator{slog.DiscardHandler, m}),
	})
	m.must(err, "starting consensus")
	b.welcomedBefore = b.core.Status().Welcomed
	if !m.spare {
		m.keepInTouch(b)
	}
	m.tick()
}

func (m *member) machine(b *boot) consensus.Machine {
	if m.spare {
		return b.Replica
	}
	return watched{b.Replica, m}
}

// hasCaughtUp takes the node's word, so that the next fault comes as soon as it
// claims to be clean. Only a mark that may be stale excuses it from being right.
func (m *member) hasCaughtUp() bool {
	status := m.boot.core.Status()
	return status.Standing == consensus.Clean && (!m.doubtfulMark || status.Welcomed > m.boot.welcomedBefore)
}

func (r *region) openReplica(fs vfs.FS, id charter.NodeID, keys *charter.NodeKeys) *node.Replica {
	books, err := store.Open(r.storeConfig(fs))
	r.must(err, "opening a store")
	r.must(r.papers().AdmitRegion(books), "admitting a region")
	replica, err := node.NewReplica(books, id, keys)
	r.must(err, "opening a replica")
	replica.Random = r.entropy
	return replica
}

func (r *region) storeConfig(fs vfs.FS) store.Config {
	return store.Config{FS: fs, Dir: storeDir, Charter: r.network.Charter, Region: r.id, Memory: store.Tiny}
}

// papers are what a node of the region is given by its operator.
func (r *region) papers() node.Config {
	return node.Config{Charter: r.network.Charter, Amendments: r.amendments, Region: r.id}
}

func (m *member) ownPapers() node.Config {
	papers := m.papers()
	papers.ID = m.id
	return papers
}

// survives reports whether a step on the disk went well. Only a blown fuse or a
// failed sync excuses one that did not, and then the node dies, as it would in earnest.
func (m *member) survives(err error) bool {
	if err == nil {
		return true
	}
	if errors.Is(err, syscall.EIO) && m.disk.cache != nil {
		m.stopAtFailedSync()
		return false
	}
	if node.Foreign(err) && m.refused(err) {
		return false
	}
	if !m.disk.blown {
		m.fail("%v stopped: %v", m, err)
	}
	m.note("crash in a write", m)
	m.crash(m.chance(75))
	m.after(m.between(0, second), m.start)
	return false
}

// crash kills the process, and with powerCut, loses what was not synced.
func (m *member) crash(powerCut bool) {
	dead := m.boot
	m.boot, m.pausedUntil, m.disk = nil, 0, m.survivors(m.disk, powerCut)
	if dead == nil {
		return
	}
	m.must(dead.Store.Close(), "closing a dead store")
	if dead.log != nil {
		dead.log.Close()
	}
	if !powerCut {
		for _, peer := range m.members {
			peer.later(m.latency(), func(b *boot) { b.core.Disconnected(uint64(m.id)) })
		}
	}
}

// later gives the present boot an input, unless it has died by then.
func (m *member) later(delay int64, input func(*boot)) {
	b := m.boot
	if b == nil {
		return
	}
	m.after(delay, func() {
		switch {
		case m.boot != b:
		case m.now < m.pausedUntil:
			m.later(m.pausedUntil-m.now+m.between(0, 2), input)
		default:
			input(b)
			if m.boot == b {
				m.carryOut(b)
			}
		}
	})
}

func (m *member) tick() {
	m.later(consensus.TickInterval.Milliseconds()+m.between(-2, 2), func(b *boot) {
		b.core.Tick()
		if m.now < m.slowUntil && b.core.Status().SlowHandOvers > b.slowHandOvers {
			m.note("slow leader handed over", m)
			b.slowHandOvers++
		}
		if m.forgetful && m.hasCaughtUp() {
			m.note("caught up after losing data", m)
			m.forgetful = false
			m.unaware = false
		}
		m.tick()
	})
}

func (m *member) awake() bool { return m.boot != nil && m.now >= m.pausedUntil }

// propose gives a proposal to this node. done may never be called.
func (m *member) propose(data []byte, lane consensus.Lane, done func(result any)) {
	m.later(0, func(b *boot) {
		b.core.Propose(b.WithEntropy(data), lane, func(result any, err error) {
			if consensus.Failure(err) == nil {
				done(result)
			}
		})
	})
}
