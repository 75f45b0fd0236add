package sim

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	backups "kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/store"
)

// A follower is a region's backup follower. Nothing waits for it, so
// it draws on a stream of its own, and every story is the same without it.
type follower struct {
	region *region
	luck   *rand.Rand
	key    backups.Key
	limits backups.Limits
	feeds  map[*boot]*backups.Feed

	disk    *disk
	process *backups.Follower // nil while it is down
	job     *backups.BaseJob
	// claimed is the furthest that it has told any node it holds.
	claimed      uint64
	contradicted []consensus.Cursor
	// sheltered ends its weather for good. A long pause can outlast a calm, and so reach the next storm.
	sheltered bool
}

// everyStepSeeds is one in how many seeds crash the follower at every step in turn.
const everyStepSeeds = 32

// planFollower has one region followed through the storm.
func (w *world) planFollower(seed uint64) {
	luck := rand.New(rand.NewPCG(seed, 53))
	text, err := backups.NewKey()
	w.must(err, "making a backup key")
	key, err := backups.ParseKey(text)
	w.must(err, "making a backup key")
	w.follower = &follower{
		region: w.regions[luck.IntN(len(w.regions))], luck: luck, key: key, feeds: map[*boot]*backups.Feed{},
		limits: backups.Limits{SegmentBytes: 4 << 10 << luck.IntN(4), LogBytes: 8 << 10 << luck.IntN(5)},
		disk:   &disk{log: vfs.NewCrashableMem()},
	}
	w.after(0, w.follower.weather)
}

func (f *follower) weather() {
	if f.region.calm || f.sheltered {
		return
	}
	pause := f.luck.Int64N(second / 4)
	switch f.luck.IntN(40) {
	case 0:
		f.crash(f.luck.IntN(2) == 0)
		pause *= 40
	case 1, 2, 3:
		f.disk.fuse = 1 + f.luck.IntN(1<<f.luck.IntN(8))
	}
	f.step()
	if f.disk.blown {
		f.crash(f.luck.IntN(2) == 0)
		f.region.note("follower crashed in a write")
	}
	f.region.after(pause, f.weather)
}

func (f *follower) dir(fs vfs.FS) backups.Dir {
	return backups.Dir{FS: fs, Path: storeDir, PieceBytes: 16 << 10}
}

// step does what the follower's shell does in one turn, with any node.
func (f *follower) step() {
	var err error
	if f.process == nil {
		if f.process, err = backups.OpenFollower(f.dir(f.disk.fused()), f.limits); err != nil {
			return
		}
	}
	asked := followed{f, f.region.members[f.luck.IntN(len(f.region.members))]}
	if _, err = f.process.Poll(asked); errors.Is(err, consensus.ErrTrimmed) {
		f.region.note("follower outrun by the log")
	}
	switch {
	case f.job == nil:
		if f.job = f.process.DueBase(); f.job != nil {
			f.job.Run(asked)
		}
	case f.luck.IntN(2) == 0:
		if f.process.FinishBase(f.job) == nil {
			f.region.note("follower took a base")
		}
		f.job = nil
	}
}

func (f *follower) crash(powerCut bool) {
	if f.process != nil {
		f.process.Close()
	}
	f.process, f.job, f.disk = nil, nil, &disk{log: f.disk.log}
	if powerCut {
		f.disk.log = f.disk.log.CrashClone(vfs.CrashCloneCfg{})
	}
}

// followed is a member, as the follower reaches it.
type followed struct {
	*follower
	member *member
}

var errNoAnswer = errors.New("no answer")

// feed stands for node.Node's feedFor. The witness tells what a barrier would.
func (n followed) feed(asked backups.Request) (*backups.Feed, consensus.CommittedLog, error) {
	b := n.member.boot
	if b == nil || n.member.astray || !b.core.Status().Ready {
		return nil, consensus.CommittedLog{}, errNoAnswer
	}
	log := b.core.CommittedLog()
	if log.End() < min(asked.Newest(), n.region.witness.seen) {
		return nil, log, errNoAnswer
	}
	if n.feeds[b] == nil {
		n.feeds[b] = backups.NewFeed(n.key.Recipients(), b.Store)
	}
	return n.feeds[b], log, nil
}

func (n followed) Log(asked backups.Request) ([]byte, error) {
	n.claimed = max(n.claimed, asked.Head.Index)
	feed, log, err := n.feed(asked)
	if err != nil {
		return nil, err
	}
	var answer bytes.Buffer
	err = feed.WriteLog(&answer, asked, log, charter.Time(epoch+n.region.now))
	return n.carry(answer.Bytes()), err
}

func (n followed) Base(asked backups.Request) (io.ReadCloser, error) {
	feed, log, err := n.feed(asked)
	if err != nil || !n.member.isWhole() {
		return nil, errNoAnswer
	}
	var answer bytes.Buffer
	err = feed.WriteBase(&answer, asked, log, charter.Time(epoch+n.region.now), func(held store.Held) (io.ReadCloser, error) {
		snapshot, err := n.member.boot.Store.Snapshot()
		if err != nil {
			return nil, err
		}
		var increment bytes.Buffer
		return io.NopCloser(&increment), errors.Join(snapshot.WriteIncrement(&increment, held, nil), snapshot.Close())
	})
	return io.NopCloser(bytes.NewReader(n.carry(answer.Bytes()))), err
}

// carry cuts some answers short in the storm, and garbles some.
func (f *follower) carry(answer []byte) []byte {
	if f.region.calm || len(answer) == 0 {
		return answer
	}
	switch f.luck.IntN(20) {
	case 0:
		return answer[:len(answer)*f.luck.IntN(100)/100]
	case 1:
		answer[len(answer)*f.luck.IntN(100)/100] ^= 1
	}
	return answer
}

func (n followed) Contradict(entry consensus.Cursor) error {
	if n.region.forked != n.region {
		n.region.fail("the follower says that r%d has forgotten entry %d, and it has not", n.region.id, entry.Index)
	}
	n.contradicted = append(n.contradicted, entry)
	return nil
}

// catchUp takes no time, and reports whether the follower's disk lasted until it had claimed an index.
func (f *follower) catchUp(index uint64) bool {
	for range 1000 {
		if f.disk.blown || f.claimed >= index && f.job == nil {
			return !f.disk.blown
		}
		f.step()
	}
	f.region.fail("the follower stays at entry %d of %d: %s", f.claimed, index, f.region.describe())
	return false
}

// applied returns the furthest that a follower could get just now.
func (r *region) applied() (index uint64) {
	for _, m := range r.serving() {
		if m.boot != nil && !m.astray && m.boot.core.Status().Ready {
			index = max(index, m.boot.core.CommittedLog().End())
		}
	}
	return index
}

// judge holds the follower to what it claimed in the storm, and to catching up in the calm.
func (f *follower) judge(seed uint64) {
	f.crash(true)
	f.checkCopy(0)
	end := f.region.applied()
	if seed%everyStepSeeds == 0 {
		f.crashAtEveryStep(end)
		newcomer := *f
		newcomer.disk, newcomer.claimed = &disk{log: vfs.NewCrashableMem()}, 0
		newcomer.crashAtEveryStep(end)
	}
	f.catchUp(end)
	if seed%everyStepSeeds == 1 {
		f.loseCopy(end)
	}
	f.crash(true)
	f.checkCopy(0)
}

// loseCopy deletes the directory under a running follower, which must claim nothing until it has another.
func (f *follower) loseCopy(end uint64) {
	f.region.must(f.disk.log.RemoveAll(storeDir), "deleting the follower's copy")
	f.claimed = 0
	f.catchUp(end)
}

// crashAtEveryStep has copies of a stopped follower catch up, each failing one write later than the last.
func (f *follower) crashAtEveryStep(end uint64) {
	for step, lasted := 1, false; !lasted; step++ {
		twin := *f
		twin.luck = rand.New(rand.NewPCG(end, 0))
		twin.disk = &disk{log: f.disk.log.CrashClone(vfs.CrashCloneCfg{}), fuse: step}
		lasted = twin.catchUp(end)
		twin.crash(step%2 == 0)
		twin.checkCopy(0)
		twin.catchUp(end)
		twin.crash(true)
		twin.checkCopy(0)
	}
	f.region.note("follower crashed at every step")
}

// checkCopy restores one of the follower's histories, which must be the witness's as far as was claimed, or further.
func (f *follower) checkCopy(history int) {
	r, root := f.region, f.dir(f.disk.log)
	if f.claimed == 0 {
		return
	}
	root.Key = f.key
	histories, err := root.Histories()
	if err != nil || len(histories) != history+1 {
		r.fail("the follower has %d histories, and should have %d: %v", len(histories), history+1, err)
	}
	base, err := histories[history].Newest()
	r.must(err, "opening the follower's base")
	books := r.openReplica(vfs.NewMem(), 0, nil).Store
	defer books.Close()
	_, err = books.Install(base.Whole())
	r.must(err, "restoring the follower's base")
	r.must(node.FollowedLog(base.Replay).ReplayOnto(books), "replaying the follower's log")
	index := books.Applied().Index
	if index < f.claimed || index > r.witness.seen || books.Digest() != r.witness.digestAt(index) {
		r.fail("P1: the follower claimed entry %d of r%d, and its copy gives entry %d with digest %v", f.claimed, r.id, index, books.Digest())
	}
	if index > base.Position.Index {
		r.note("follower's log replayed")
	}
}

// followFork has a region followed to the end of a history that is about to be lost. The function that
// it returns is for when the region has gone on in another: the follower must notice, and keep both.
func (r *region) followFork() (check func()) {
	f := r.follower
	f.sheltered = true
	f.crash(false) // A second storm may have started it again, on the disk that it had, and lit a fuse.
	if f.region != r {
		f.region, f.disk, f.claimed = r, &disk{log: vfs.NewCrashableMem()}, 0
	}
	f.catchUp(r.applied())
	f.crash(true)
	f.checkCopy(0)
	lost, before := f.claimed, r.photograph(f.disk.log)
	return func() {
		for range 1000 {
			if f.step(); len(f.contradicted) > 0 {
				break
			}
		}
		if !slices.ContainsFunc(f.contradicted, func(entry consensus.Cursor) bool { return entry.Index == lost }) {
			r.fail("r%d has forgotten entry %d, and its follower reports %v", r.id, lost, f.contradicted)
		}
		f.claimed = 0
		f.catchUp(r.applied())
		f.crash(true)
		f.checkCopy(1)
		after := r.photograph(f.disk.log)
		for name, content := range before {
			if !bytes.Equal(after[name], content) {
				r.fail("the follower has changed %s, of the lost history", name)
			}
		}
		r.note("follower contradicted")
	}
}
