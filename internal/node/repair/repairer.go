package repair

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node/datadir"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/replica/agreement"
	"kestrelsound.coop/islandline/internal/store"
)

// A Region is what a Repairer needs of its own node's consensus, and of its peers.
type Region interface {
	// Need, CheckSnapshot, Restore, Replace and MayRejoin are as in consensus.Runner.
	Need() consensus.Need
	CheckSnapshot(appliedState []byte) error
	Restore(appliedState []byte, install func() error) error
	Replace(appliedState []byte, install func() error) error
	MayRejoin()
	// KeepLedger durably saves the replica's ledger for an operator, but for some of its closed volumes.
	KeepLedger(without store.Held) error

	store.Peers
	// Inventory returns what a peer's Replica.Inventory does, or nil if it gives no answer.
	Inventory(peer consensus.NodeID) *replica.Inventory
}

// A Repairer fetches from other nodes what its replica lacks. First comes a copy of the hot
// state, as fast as it can, if the log no longer reaches the node or its ledger is wrong. The rest is backfill, and is
// done slowly beside payments.
//
// Like the Replica it has no goroutine, clock or socket, and the simulation runs it as it is.
type Repairer struct {
	replica  *replica.Replica
	region   Region
	backfill backfill
	// disk is as StepWithin was last told. One with no floor has room for anything.
	disk datadir.Space

	copy *store.Copy // nil unless one is under way
	// verdict is the one under which that began.
	verdict *agreement.Verdict
	// failures counts the copies that went wrong, so that the next tries another donor.
	failures int
	// roomPause is the last pause that was made for want of room to keep the old ledger.
	roomPause time.Duration
	progress  *Progress
}

// Progress is how far a copy of the ledger has got.
type Progress struct {
	// Done and Total are in bytes. Total is an estimate.
	Done, Total uint64
	// Trouble is why the last step failed, if it did.
	Trouble error
}

const (
	// idlePause follows a step that found nothing to do, and retryPause one that failed.
	idlePause  = 50 * time.Millisecond
	retryPause = 500 * time.Millisecond
	// An attempt to keep a ledger that does not fit first fills the disk, and only an operator
	// can make room. So the pause after one doubles, up to maxRoomPause.
	maxRoomPause = time.Minute
)

// New returns a Repairer that carries on from whatever the store's disk holds.
func New(local *replica.Replica, region Region) *Repairer {
	return &Repairer{replica: local, region: region}
}

// Progress is nil unless the node needs a copy of the ledger.
func (r *Repairer) Progress() *Progress { return r.progress }

// Step does a little of the work, and says when the next step is due. Nothing is lost by an
// error, and the next step tries another way.
func (r *Repairer) Step() (pause time.Duration, err error) {
	need := r.need()
	if need.Index == 0 {
		r.dropCopy()
		r.progress = nil
		r.roomPause = 0
		return r.stepBackfill(need)
	}
	r.backfill.reset()
	pause, err = r.stepCopy(need)
	progress := Progress{Trouble: err}
	if r.copy != nil {
		progress.Done, progress.Total = r.copy.Progress()
	}
	r.progress = &progress
	if errors.Is(err, datadir.ErrNoSpace) {
		r.roomPause = min(max(2*r.roomPause, retryPause), maxRoomPause)
		return r.roomPause, err
	}
	if err != nil {
		return retryPause, err
	}
	return pause, nil
}

// need is consensus's, unless the ledger is disputed. That is evidence, and may be the right one, so only a verdict replaces it.
func (r *Repairer) need() consensus.Need {
	need := r.region.Need()
	if verdict := r.replica.Agreement.Verdict(); verdict != r.verdict {
		r.dropCopy()
		r.verdict = verdict
	}
	switch r.verdict.State {
	case agreement.Undecided, agreement.Outvoted:
		need.Index = 0
	case agreement.Copying:
		need.Index = max(need.Index, r.replica.Store.Applied().Index, 1)
	}
	return need
}

// sources are those of the donors whose ledger may be copied.
func (r *Repairer) sources(need consensus.Need) []consensus.NodeID {
	if r.verdict.State != agreement.Copying {
		return need.Donors
	}
	return slices.DeleteFunc(slices.Clone(need.Donors), func(id consensus.NodeID) bool { return !slices.Contains(r.verdict.Others, id) })
}

func (r *Repairer) stepCopy(need consensus.Need) (pause time.Duration, err error) {
	switch sources := r.sources(need); {
	case r.copy == nil && len(sources) == 0:
		return idlePause, nil
	case r.copy == nil:
		err = r.beginCopy(sources)
	case !r.copy.Done():
		r.copy.AskInstead(sources)
		err = r.copy.Step()
	case r.copy.Position().Index < need.Index:
		r.dropCopy() // The log has moved on. The next copy fetches only what has changed.
	default:
		return 0, r.finishCopy(need)
	}
	if err != nil {
		r.dropCopy()
		r.failures++
	}
	return 0, err
}

// beginCopy takes the rows from the best donor, or after a failure from the next.
func (r *Repairer) beginCopy(donors []consensus.NodeID) (err error) {
	source := r.failures % len(donors)
	donors[0], donors[source] = donors[source], donors[0]
	if r.copy, err = r.replica.Store.BeginCopy(r.region, donors); err != nil {
		return err
	}
	return r.region.CheckSnapshot(r.copy.Position().Consensus)
}

// finishCopy installs the copy, unless the node would then lack a volume that too few others
// have. The node cannot vote before that, so this is what keeps history on a majority.
func (r *Repairer) finishCopy(need consensus.Need) error {
	if lacks := r.copy.Lacks(); len(lacks) > 0 {
		if err := r.includeScarce(lacks, r.survey(need, lacks)); err != nil || !r.copy.Done() {
			return err
		}
	}
	defer r.dropCopy()
	offered := r.copy.Position().Consensus
	if r.verdict.State == agreement.Copying {
		if err := r.region.KeepLedger(r.copy.Volumes()); err != nil {
			return err
		}
		return r.region.Replace(offered, r.install)
	}
	compared, err := consensus.CanCompare(r.replica.AppliedState(), offered)
	if err == nil && !compared {
		err = r.region.KeepLedger(r.copy.Volumes())
	}
	if err != nil {
		return err
	}
	return r.region.Restore(offered, r.install)
}

func (r *Repairer) includeScarce(volumes []uint64, peers survey) error {
	for _, volume := range volumes {
		if !peers.isScarce(volume) {
			continue
		}
		holders := peers.holders(volume)
		if len(holders) == 0 {
			return fmt.Errorf("no node in reach has volume %d, and one that is out of reach may", volume)
		}
		r.copy.Include(volume, holders)
	}
	return nil
}

func (r *Repairer) install() error {
	if err := r.copy.Install(); err != nil {
		return fmt.Errorf("installing a snapshot: %w", err)
	}
	return r.replica.Reload()
}

func (r *Repairer) dropCopy() {
	if r.copy != nil {
		r.copy.Close()
		r.copy = nil
	}
}

// Close leaves what has come on the disk, for the next Repairer.
func (r *Repairer) Close() {
	r.dropCopy()
	r.backfill.reset()
}
