package consensus

import (
	"cmp"
	"fmt"

	"kestrelsound.coop/islandline/internal/consensus/clock"
)

// An Applier does a Core's work on a Machine, one call at a time.
//
// A snapshot is committed state, so it is safe to restore whenever it is newer
// than the Machine's, whatever raft is doing. The Applier then skips the
// entries that it covered.
type Applier struct {
	machine Machine
	at      appliedState
}

// A Job is committed entries for an Applier.
type Job struct {
	entries []Entry
	end     appliedState // but for its stamp
	stamp   *clock.Stamp // the newest among the entries, if any has one
	flush   bool
	bulk    bool // it has a bulk entry
	// relabel, if set, is the whole job: the cluster ID that the Machine's applied state is to name.
	relabel ClusterID
}

// Applied is what came of a Job.
type Applied struct {
	skipped uint64 // entries up to this index have no results
	results []any
	durable uint64
	members []NodeID
	// successors is by the voter that each is to replace.
	successors map[NodeID]NodeID
}

// NewApplier returns an Applier that resumes from the machine's applied state.
func NewApplier(machine Machine) (*Applier, error) {
	at, err := decodeAppliedState(machine.AppliedState())
	return &Applier{machine: machine, at: at}, err
}

// Apply does a job. After an error the node must stop.
func (a *Applier) Apply(job *Job) (Applied, error) {
	if job.relabel != 0 {
		return Applied{}, a.relabel(job.relabel)
	}
	applied := Applied{skipped: a.at.Index}
	if job.end.Index > a.at.Index {
		job.end.stamp = *cmp.Or(job.stamp, &a.at.stamp)
		run, proposals := Run{Entries: job.entries, Index: job.end.Index, AppliedState: job.end.encode()}, 0
		for len(run.Entries) > 0 && run.Entries[0].Index <= a.at.Index {
			run.Entries = run.Entries[1:]
		}
		for _, entry := range run.Entries {
			proposals += len(entry.Proposals)
		}
		results, err := a.machine.Apply(run)
		if err != nil {
			return Applied{}, fmt.Errorf("applying entries up to %d: %w", run.Index, err)
		}
		if len(results) != proposals {
			return Applied{}, fmt.Errorf("the machine gave %d results for %d proposals", len(results), proposals)
		}
		a.at, applied.results = job.end, results
	}
	if job.flush {
		a.machine.Flush()
	}
	applied.durable, applied.members = a.machine.Durable(), a.machine.Members()
	applied.successors = a.successors(applied.members)
	return applied, nil
}

// relabel need not be durable: a node that restarts does it again.
func (a *Applier) relabel(clusterID ClusterID) error {
	at := a.at
	at.clusterID = clusterID
	if _, err := a.machine.Apply(Run{Index: at.Index, AppliedState: at.encode()}); err != nil {
		return fmt.Errorf("recording the lineage in the machine: %w", err)
	}
	a.at = at
	return nil
}

// successors asks who is to replace each voter that is not wanted. It is nearly always nil.
func (a *Applier) successors(wanted []NodeID) map[NodeID]NodeID {
	if len(wanted) == 0 {
		return nil
	}
	leaving := without(a.at.members.GetVoters(), wanted)
	if len(leaving) == 0 {
		return nil
	}
	successors := map[NodeID]NodeID{}
	for _, id := range leaving {
		successors[id] = a.machine.Successor(id)
	}
	return successors
}
