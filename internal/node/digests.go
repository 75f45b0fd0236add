package node

import (
	"slices"
	"sync"

	"kestrelsound.coop/islandline/internal/store"
)

// A Digest sums up a replica's state at one index of the log.
type Digest struct {
	Index uint64       `json:"i"`
	State store.Digest `json:"s"`
}

// digests remembers where a replica's last runs ended. Replicas end their runs
// at different entries, but seldom at none of the same, and never when idle.
type digests struct {
	mu   sync.Mutex
	ring [256]Digest
	next int
}

func (d *digests) note(index uint64, state store.Digest) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ring[d.next%len(d.ring)] = Digest{index, state}
	d.next++
}

// Digests returns where this replica's last runs ended, for a peer to Compare.
func (r *Replica) Digests() []Digest {
	d := &r.digests
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.ring[:min(d.next, len(d.ring))])
}

// Compare reports whether two replicas could be compared, and if so whether
// they were in different states at one index.
func (r *Replica) Compare(theirs []Digest) (compared, differ bool) {
	ours := r.Digests()
	states := make(map[uint64]store.Digest, len(ours))
	for _, own := range ours {
		states[own.Index] = own.State
	}
	for _, other := range theirs {
		if state, shared := states[other.Index]; shared {
			compared, differ = true, differ || state != other.State
		}
	}
	return compared, differ
}
