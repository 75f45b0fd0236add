// Package follower is a node's side of its region's backup follower, whose own side is in package backup.
//
// A [Tracker] knows which key may follow, feeds it the log, and hears how far it has copied. It holds back
// what must never be undone until the follower has that, and notes when the region contradicts it.
// It also keeps the notes of backups that the nodes tell each other, and raises their alarms.
package follower

import (
	"context"
	"io"
	"log/slog"

	"golang.org/x/sync/semaphore"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

// A Host is the node that a Tracker works for.
type Host interface {
	Now() charter.Time
	Elapsed() int64
	Leader() charter.NodeID
	Leads() bool
	Lagging() bool
	CatchUp(context.Context) error
	BackupIncrement(context.Context, io.Writer, store.Held) error

	// OutOfTouch reports whether no quorum has confirmed the node lately.
	OutOfTouch() bool
	// TLSSecret is the one that the node shows its peers.
	TLSSecret() *charter.Secret
	// Tell gives a peer some news. If that has notes, it returns the peer's.
	Tell(context.Context, consensus.NodeID, News) (*Notes, error)
}

// Config is what a Tracker needs of its node's settings.
type Config struct {
	HomeDir string
	Network charter.NetworkID
	Region  charter.RegionID
	// NoFollower means that the region goes without one on purpose, and raises no alarm for that.
	NoFollower bool
}

// A Tracker is safe for concurrent use.
type Tracker struct {
	config  Config
	replica *replica.Replica
	runner  *consensus.Runner
	host    Host
	log     *slog.Logger
	life    context.Context

	notebook  notebook
	following following
	credits   creditRun
}

// NewTracker reads what the node's home holds. Every wait ends with life.
func NewTracker(life context.Context, config Config, r *replica.Replica, runner *consensus.Runner, host Host, log *slog.Logger) *Tracker {
	t := &Tracker{config: config, replica: r, runner: runner, host: host, log: log, life: life}
	t.credits.marking = semaphore.NewWeighted(1)
	t.LoadNotes()
	t.following.shown.load(config.HomeDir)
	return t
}
