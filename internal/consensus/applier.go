package consensus

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"

	"kestrelsound.coop/islandline/internal/consensus/clock"
	"kestrelsound.coop/islandline/internal/wire"
)

// An Applier does a Core's work on a Machine, one call at a time.
//
// A snapshot is committed state, so it is safe to restore whenever it is newer
// than the Machine's, whatever raft is doing. The Applier then skips the
// entries that it covered.
type Applier struct {
	machine Machine
	at      bookmark
}

// A Job is committed entries for an Applier.
type Job struct {
	entries []Entry
	end     bookmark     // but for its stamp
	stamp   *clock.Stamp // the newest among the entries, if any has one
	flush   bool
}

// Applied is what came of a Job.
type Applied struct {
	skipped uint64 // entries up to this index have no results
	results []any
	durable uint64
	members []NodeID
}

// NewApplier returns an Applier that resumes from the machine's bookmark.
func NewApplier(machine Machine) (*Applier, error) {
	at, err := decodeBookmark(machine.Bookmark())
	return &Applier{machine: machine, at: at}, err
}

// Apply does a job. After an error the node must stop.
func (a *Applier) Apply(job *Job) (Applied, error) {
	applied := Applied{skipped: a.at.Index}
	if job.end.Index > a.at.Index {
		job.end.stamp = *cmp.Or(job.stamp, &a.at.stamp)
		run, proposals := Run{Entries: job.entries, Index: job.end.Index, Bookmark: job.end.encode()}, 0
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
	return applied, nil
}

// A Transfer asks for a snapshot to be sent to a node that the log cannot help.
type Transfer struct {
	To   NodeID
	term uint64
}

// Snapshot captures the state for a transfer. The offer describes it, and the
// receiver gives both to Restore.
func (a *Applier) Snapshot(t Transfer) (offer []byte, snapshot Snapshot, err error) {
	snapshot, err = a.machine.Snapshot()
	return append(binary.AppendUvarint(nil, t.term), a.at.encode()...), snapshot, err
}

// Restore installs a snapshot, or leaves it unread if the Machine has all that
// it holds. Either way, Core.Restored comes next.
func (a *Applier) Restore(offer []byte, snapshot io.Reader) error {
	_, offered, err := decodeOffer(offer)
	if err != nil || offered.Index <= a.at.Index {
		return err
	}
	if err := a.machine.Restore(snapshot); err != nil {
		return err
	}
	if a.at, err = decodeBookmark(a.machine.Bookmark()); err != nil || a.at.Point != offered.Point {
		panic(fmt.Sprintf("consensus: a snapshot of %v restored the machine to %v (%v)", offered.Point, a.at.Point, err))
	}
	return nil
}

func decodeOffer(offer []byte) (term uint64, at bookmark, err error) {
	r := wire.NewReader(offer)
	term = r.Uvarint()
	if at, err = decodeBookmark(r.Rest()); err == nil && (at.Index == 0 || at.Term > term) {
		err = fmt.Errorf("%w: an offer in term %d of a snapshot at %v", wire.ErrMalformed, term, at.Point)
	}
	return term, at, err
}
