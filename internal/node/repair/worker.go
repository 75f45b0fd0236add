package repair

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node/datadir"
)

// A Host is what a Worker and a Scrubber ask of the node that runs them.
type Host interface {
	// Status and Fail are as in [consensus.Runner].
	Status() consensus.Status
	Fail(err error)
	Leads() bool
	// GiveUpStore starts the node again without its hot state, unless that has gone beyond an index.
	GiveUpStore(index uint64)
	// FreeSpace measures the data disk.
	FreeSpace() datadir.Space
	// PeerHealth returns what a peer's [Scrubber.Health] does, or the zero Health if it gives no answer.
	PeerHealth(ctx context.Context, peer consensus.NodeID, within time.Duration) Health
}

// A Worker steps a Repairer in real time.
type Worker struct {
	repairer *Repairer
	host     Host
	log      *slog.Logger
	progress atomic.Pointer[Progress]
}

// NewWorker takes over a Repairer.
func NewWorker(repairer *Repairer, host Host, log *slog.Logger) *Worker {
	return &Worker{repairer: repairer, host: host, log: log}
}

// Progress is the Repairer's as of its last step. Any goroutine may call it.
func (w *Worker) Progress() *Progress { return w.progress.Load() }

// Run steps the Repairer until ctx ends, and then closes it.
func (w *Worker) Run(ctx context.Context) {
	leftovers := true                                            // of a copy, perhaps by an earlier run
	warnings := rate.Sometimes{First: 10, Interval: time.Minute} // A volume that nobody has is tried for ever.
	defer w.repairer.Close()
	for pause := time.Duration(0); sleep(ctx, pause); {
		var err error
		if pause, err = w.step(); err != nil && ctx.Err() == nil {
			warnings.Do(func() { w.log.Warn("a repair is interrupted", "error", err) })
		}
		w.progress.Store(w.repairer.Progress())
		if w.Progress() != nil {
			leftovers = true
		} else if leftovers && w.host.Status().Ready {
			leftovers = w.repairer.replica.Store.DiscardCopy() != nil
		}
	}
}

func (w *Worker) step() (time.Duration, error) {
	index := w.repairer.replica.Store.Applied().Index
	pause, superseded, err := w.repairer.StepWithin(w.host.FreeSpace())
	if superseded {
		w.host.GiveUpStore(index)
	}
	return pause, err
}

// sleep reports false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
