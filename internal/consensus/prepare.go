package consensus

import (
	"bytes"
	"slices"
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/flow"
)

// A Preparer is a Machine that can do part of a bulk proposal's work before its
// turn. That part then overlaps the sync and the entries before it, and holds up
// no urgent proposal.
type Preparer interface {
	// Prepare is called beside Apply, on proposals that may never be committed. It
	// must change no state. Apply finds the result in Entry.Prepared.
	Prepare(proposal []byte) any
}

const (
	// Results may be large, so only the next few entries are prepared.
	preparedAhead = flow.MaxLagBulk
	// A node further behind than this prepares entries as it applies them.
	maxPending = 256
)

// A prepareQueue holds the bulk entries that are in the log and not yet applied.
type prepareQueue struct {
	machine Preparer // or nil
	work    chan struct{}

	mu      sync.Mutex
	entries []*pendingEntry // by index
}

type pendingEntry struct {
	Entry
	prepare func() // only the first call does anything, and the others wait for it
}

// see notes entries that are being written. They replace any at their indexes.
func (f *prepareQueue) see(written []*pb.Entry) {
	if f.machine == nil || len(written) == 0 {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.entries = slices.DeleteFunc(f.entries, func(e *pendingEntry) bool { return e.Index >= written[0].GetIndex() })
	for _, raw := range written {
		if !isBulk(raw) || len(f.entries) == maxPending {
			continue
		}
		if decoded, err := decodeEntry(raw); err == nil { // If not, the node stops when it commits.
			f.entries = append(f.entries, f.newPending(decoded.Entry))
			signal(f.work)
		}
	}
}

func (f *prepareQueue) newPending(entry Entry) *pendingEntry {
	e := &pendingEntry{Entry: entry}
	e.prepare = sync.OnceFunc(func() {
		for _, proposal := range e.Proposals {
			e.Prepared = append(e.Prepared, f.machine.Prepare(proposal))
		}
	})
	return e
}

// prepareNext works through the entries that will be applied soonest.
func (f *prepareQueue) prepareNext() {
	f.mu.Lock()
	next := slices.Clone(f.entries[:min(len(f.entries), preparedAhead)])
	f.mu.Unlock()
	for _, e := range next {
		e.prepare()
	}
}

// supply gives a job's entries what was prepared for them, and forgets the rest
// up to its end.
func (f *prepareQueue) supply(job *Job) {
	f.mu.Lock()
	due := takeWhile(&f.entries, func(e *pendingEntry) bool { return e.Index <= job.end.Index })
	if len(due) > 0 && len(f.entries) >= preparedAhead {
		signal(f.work)
	}
	f.mu.Unlock()
	for _, e := range due {
		for i := range job.entries {
			if entry := &job.entries[i]; entry.Index == e.Index && slices.EqualFunc(entry.Proposals, e.Proposals, bytes.Equal) {
				e.prepare()
				entry.Prepared = e.Prepared
			}
		}
	}
}
