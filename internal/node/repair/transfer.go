package repair

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

const (
	// donorBytesPerSecond is what a node reads for all its peers together: half of a slow disk.
	donorBytesPerSecond = 48 << 20
	donorBurstBytes     = 1 << 20
	// transferSilence is how long a donor may send nothing. A part takes as long as the link needs.
	transferSilence = 5 * time.Second
	// SnapshotLife is the least time for which a donor keeps a snapshot that nobody asks for.
	SnapshotLife = 30 * time.Second
)

// transferTag is the first byte of a request for state transfer. The node's other peer RPCs begin as JSON does.
const transferTag = 0

// IsTransfer reports whether a peer's request is for a Donor.
func IsTransfer(request []byte) bool { return len(request) > 0 && request[0] == transferTag }

// Peers is the asking end of state transfer. It implements [store.Peers].
type Peers struct {
	// Life ends all requests.
	Life context.Context
	// Send is [consensus.Runner.Fetch].
	Send func(ctx context.Context, peer consensus.NodeID, request []byte, silence time.Duration) ([]byte, error)
}

// Ask returns the answer of a peer's Donor.
func (p Peers) Ask(peer consensus.NodeID, request []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(p.Life)
	var reminding sync.WaitGroup
	defer reminding.Wait()
	defer cancel()
	reminding.Go(func() { p.remind(ctx, peer) })
	return p.send(ctx, peer, request)
}

func (p Peers) send(ctx context.Context, peer consensus.NodeID, request []byte) ([]byte, error) {
	return p.Send(ctx, peer, append([]byte{transferTag}, request...), transferSilence)
}

// remind keeps a donor's snapshot alive while one reply takes longer than its life.
func (p Peers) remind(ctx context.Context, peer consensus.NodeID) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(SnapshotLife / 6):
			_, _ = p.send(ctx, peer, store.StillCopying()) // The next may get through.
		}
	}
}

// Together runs jobs at once, and waits for them all.
func (Peers) Together(jobs int, job func(i int)) {
	var running sync.WaitGroup
	for i := range jobs {
		running.Go(func() { job(i) })
	}
	running.Wait()
}

// A Donor is the answering end. All peers share one rate limit.
type Donor struct {
	replica *replica.Replica
	limit   *rate.Limiter
}

// NewDonor returns one that serves a replica's store.
func NewDonor(local *replica.Replica) *Donor {
	return &Donor{local, rate.NewLimiter(donorBytesPerSecond, donorBurstBytes)}
}

// Serve appends the answer to a request for which IsTransfer holds.
func (d *Donor) Serve(ctx context.Context, peer consensus.NodeID, request, to []byte) ([]byte, error) {
	return d.replica.ServeTransfer(to, peer, request[1:], func(bytes int) error {
		return d.limit.WaitN(ctx, min(bytes, donorBurstBytes))
	})
}
