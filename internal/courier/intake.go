package courier

import (
	"context"
	"crypto/ecdh"
	"crypto/sha256"
	"sync"

	"golang.org/x/sync/semaphore"

	"kestrelsound.coop/islandline/cargo"
)

const (
	// inFlightBytes bounds the slices handed to the node and not yet applied.
	inFlightBytes = 2 << 20
	// leastWeight keeps lone certificates in flight to 128.
	leastWeight = inFlightBytes / 128
	// rememberedParcels is enough for the largest flood, in a few megabytes.
	rememberedParcels = 1 << 15
)

// An intake is what all of a node's arrivals share, so that however many there
// are, they take bounded memory and at most one core for opening parcels.
type intake struct {
	unloads  *semaphore.Weighted
	inFlight *semaphore.Weighted

	opening sync.Mutex
	secrets []*ecdh.PrivateKey

	mu            sync.Mutex
	recent, older map[[sha256.Size]byte]bool // frames that were applied
}

func newIntake() *intake {
	return &intake{
		unloads:  semaphore.NewWeighted(maxUnloads),
		inFlight: semaphore.NewWeighted(inFlightBytes),
		recent:   make(map[[sha256.Size]byte]bool),
	}
}

func (in *intake) unpack(node Node, parcel *cargo.Parcel) (cargo.Contents, cargo.Delivery) {
	in.opening.Lock()
	defer in.opening.Unlock()
	// Secrets are only ever added, and deriving one costs as much as using it.
	if keys := node.Keys(); len(keys.Cargo) != len(in.secrets) {
		in.secrets = keys.CargoSecrets()
	}
	return Unpack(node.Charter(), node.Region(), in.secrets, parcel)
}

// admit waits for room for one more slice in flight.
func (in *intake) admit(ctx context.Context, bytes int) (release func(), err error) {
	weight := int64(max(bytes, leastWeight))
	return func() { in.inFlight.Release(weight) }, in.inFlight.Acquire(ctx, weight)
}

func (in *intake) hasApplied(frame [sha256.Size]byte) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.recent[frame] || in.older[frame]
}

func (in *intake) noteApplied(frame [sha256.Size]byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.recent) == rememberedParcels {
		in.recent, in.older = make(map[[sha256.Size]byte]bool), in.recent
	}
	in.recent[frame] = true
}
