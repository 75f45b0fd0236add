package ingress

import (
	"context"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// A Log is the region's replicated log. Its methods are those of [consensus.Runner].
type Log interface {
	Submit(proposal []byte, lane consensus.Lane, done func(result any, err error))
	Propose(ctx context.Context, proposal []byte, lane consensus.Lane) (result any, err error)
	Barrier(ctx context.Context) error
	BatchDelay() time.Duration
	Strained() bool
}

// A Host is what the pipelines ask of the node that runs them.
type Host interface {
	// Now and Era are the region's time.
	Now() charter.Time
	EraEnded(*order.Order) bool
	Consensus() consensus.Status
	Leads() bool
	// CatchUp returns once the node has applied all that was acknowledged before the call, or ErrBusy.
	CatchUp(ctx context.Context) error
	// RegionRoom is the last known level of free space on the region's disks. It must not wait.
	RegionRoom() consensus.Room
	// IsOfLostHistory reports whether a read failed for a volume of which no node in reach has a sound copy.
	IsOfLostHistory(context.Context, error) bool
	// BeginCredits and then AwaitKeepingUp come before any proposal that may decide exports. That waits for the backup follower.
	BeginCredits() (end func())
	AwaitKeepingUp(context.Context) error
}

// Config is what all the pipelines of a node share.
type Config struct {
	Replica *replica.Replica
	Log     Log
	Host    Host
	// Cores gives turns at the processor.
	Cores *schedule.Turns
	// Life ends when the node stops. Whatever is still waiting is then answered.
	Life context.Context
}

// A backend is a pipeline's way to the ledger.
type backend struct {
	replica *replica.Replica
	log     Log
	host    Host
	cores   *schedule.Turns
	life    context.Context
}

func (c Config) backend() backend { return backend{c.Replica, c.Log, c.Host, c.Cores, c.Life} }
