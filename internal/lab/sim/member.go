package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/repair"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/replica/agreement"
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

	boot            *boot // nil while it is down
	pausedUntil     int64
	slowUntil       int64
	slowUpkeepUntil int64
	backups         []*backup
	// forgetful is set from when it loses data until it is clean again, and
	// unaware if nothing on its disks can tell it so.
	forgetful, unaware bool
	retired            bool
	// changing is set from when it is hired as a successor, or is given one, until that is over.
	changing bool
	// replacesDead is set until it votes in place of a node that is gone.
	replacesDead bool
	// idle is set on a spare until it has been swapped in.
	idle bool
	// astray is set while its ledger is not what the log would make it.
	astray bool
	// verdict is what such a node has noted on its disk, and build the program that a node runs.
	verdict agreement.Verdict
	build   int
	// meddled is set while its disk or its pin may not be its own.
	meddled bool
	// hidden are the directories for its mark that it cannot see as it starts.
	hidden []string
	// doubtfulMark is set once it has been given an old mark, or has run without its own.
	doubtfulMark bool
	// undoneEnd ended the run that its disk and mark were put back to, if the last change of its disk was a homecoming.
	undoneEnd *runEnd
	// soundMark is set while its mark would prove its disk current: it wrote the mark
	// itself when it was clean, and nothing has since replaced it, outrun it or wiped it.
	soundMark bool
	// storedShare is what its first store names in place of a lineage, if it was founded with one.
	storedShare consensus.ClusterID
	// pastLogs are what it had synced at the end of each boot.
	pastLogs []image
	// writes counts those to its log, on any disk, and promised those that it has acted on.
	writes, promised int
	// A spare is a machine of another lineage, and no witness watches it. One that
	// has taken this node's address is its understudy.
	spare      bool
	understudy *member
}

// A boot does for a Core what consensus.Runner does in earnest.
type boot struct {
	*replica.Replica
	log       *consensus.Disk
	applier   *consensus.Applier
	core      *consensus.Core
	repairer  *repair.Repairer
	directory *node.Directory
	cores     *cores // in a crowded run

	sentSinceTick  int
	slowHandOvers  uint64 // that have been noted
	ledKeyless     bool   // a second ago
	keepsMark      bool
	welcomedBefore uint64 // Status.Welcomed at its start
}

func (m *member) String() string { return fmt.Sprintf("r%d/%d", m.region.id, m.id) }

func (m *member) diskConfig() consensus.DiskConfig {
	config := consensus.DiskConfig{
		FS: m.disk.fused(), Dir: logDir, HomeDir: homeDir, Owner: m.ownPapers().Owner(),
		SegmentBytes: m.settings.SegmentBytes, KeepBytes: m.settings.KeepBytes,
	}
	if m.settings.RunDirs && !slices.Contains(m.hidden, runDir) {
		config.RunDir = runDir
	}
	if m.settings.SecondDevices && !slices.Contains(m.hidden, markDir) {
		config.WitnessDir = markDir
		config.WitnessSlots = 3
	}
	return config
}

func (m *member) start() {
	if m.boot != nil || m.retired || m.idle || m.refusesDisk() {
		return
	}
	if m.disk.rotten {
		m.setAside()
	}
	b := &boot{Replica: m.openReplica(m.disk.store, m.id, new(*m.keys))}
	b.directory = m.openDirectory(b.Replica)
	b.keepsMark = m.markPath() != "" && !slices.Contains(m.hidden, path.Dir(m.markPath()))
	if m.forgetful || !b.keepsMark {
		m.soundMark = false
	}
	m.boot = b
	m.scrub()
	var err error
	b.applier, err = consensus.NewApplier(m.machine(b))
	m.must(err, "reading the bookmark")
	if b.log, err = consensus.OpenDisk(m.diskConfig(), m.Uint64()|1, b.AppliedState()); !m.survives(err) {
		return
	}
	m.checkLogIsOnDisk()
	booted := m.now
	b.core, err = consensus.NewCore(consensus.CoreConfig{
		ID: uint64(m.id), Disk: b.log, Applier: b.applier, Tuning: m.settings.Tuning,
		Rand:       rand.New(rand.NewPCG(m.Uint64(), 0)),
		Wall:       m.wall,
		Steady:     func() int64 { return m.now - booted },
		MayRestart: b.MayRestart,
		Processor:  m.processor(),
		Incomplete: b.Incomplete(),
		Logger:     slog.New(narrator{slog.DiscardHandler, m}),
	})
	m.must(err, "starting consensus")
	m.noteDeadMarkDevice(b)
	m.checkNotTakenForCurrent(b)
	b.welcomedBefore = b.core.Status().RejoinIndex
	if !m.spare {
		m.keepInTouch(b)
		m.compareDigests(b)
	}
	m.tick()
	b.repairer = repair.New(b.Replica, repairRegion{m, b})
	m.later(0, m.repair)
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
	return status.Trust == consensus.Clean && (!m.doubtfulMark || status.RejoinIndex > m.boot.welcomedBefore)
}

func (r *region) openReplica(fs vfs.FS, id charter.NodeID, keys *charter.NodeKeys) *replica.Replica {
	books, err := store.Open(r.storeConfig(fs))
	r.must(err, "opening a store")
	r.must(r.papers().AdmitRegion(books), "admitting a region")
	local, err := replica.New(books, id, keys)
	r.must(err, "opening a replica")
	local.Random = r.entropy
	return local
}

func (r *region) storeConfig(fs vfs.FS) store.Config {
	return store.Config{FS: fs, Dir: storeDir, Charter: r.network.Charter, Region: r.id, Memory: store.Tiny, AwaitMerge: true}
}

// papers are what a node of the region is given by its operator.
func (r *region) papers() node.Config {
	return node.Config{Charter: r.network.Charter, Amendments: r.amendments, Swaps: r.charter.SignedSwaps(), Region: r.id}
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
	if dead != nil && !m.spare {
		m.pastLogs = append(m.pastLogs, m.syncedLog())
	}
	m.boot, m.pausedUntil, m.disk = nil, 0, m.survivors(m.disk, powerCut)
	if powerCut && !m.settings.SecondDevices {
		m.soundMark = false // It was in memory.
	}
	if dead == nil {
		return
	}
	if dead.repairer != nil {
		dead.repairer.Close()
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
		b.sentSinceTick = 0
		b.core.Tick()
		m.checkOneHistory(b)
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
		m.inTurn(b, lane, func() {
			b.core.Propose(b.WithEntropy(data), lane, func(result any, err error) {
				if wanted := replica.WantedBy(result); wanted != nil {
					m.later(0, func(b *boot) { m.proposeAgain(b, data, wanted, done) })
				} else if consensus.Failure(err) == nil {
					done(result)
				}
			})
		})
	})
}
