package drill

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/internal/courier/drive"
)

// A failover kills the leader twice in a flood, and starts it again a quarter of a
// drive later. Each step is taken just before the request that passes its share of
// the drive, so the flood cannot be over first, however small or quick it is.
type failover struct {
	*flooding
	ctx context.Context

	mu      sync.Mutex
	steps   []failoverStep // those still to come
	revive  func() error   // of the leader that was killed last
	returns errgroup.Group
	slowest time.Duration
}

type failoverStep struct {
	percent uint64
	take    func() error
}

// newFailover returns one with no steps, unless the options ask for them.
func (f *flooding) newFailover(ctx context.Context) *failover {
	o := &failover{flooding: f, ctx: ctx}
	if f.Failover {
		o.steps = []failoverStep{{15, o.kill}, {40, o.restart}, {55, o.kill}, {80, o.restart}}
	}
	return o
}

func (o *failover) kill() (err error) {
	o.revive, err = o.KillLeader(o.ctx, o.region)
	o.Figure("last_kill_percent", o.percentIn.Load())
	o.Sayf("the leader is killed")
	return err
}

func (o *failover) restart() error {
	revive := o.revive
	o.returns.Go(func() error {
		start := time.Now()
		err := revive()
		o.mu.Lock()
		defer o.mu.Unlock()
		o.slowest = max(o.slowest, time.Since(start))
		o.Figure("catch_up_s", o.slowest)
		return err
	})
	return nil
}

// reach takes the steps that are due once so many bytes of the drive have been offered.
func (o *failover) reach(offered uint64) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.steps) > 0 && 100*offered >= o.steps[0].percent*uint64(o.backlog.Whole.Bytes) {
		if err := o.steps[0].take(); err != nil {
			return err
		}
		o.steps = o.steps[1:]
	}
	return nil
}

// finish waits until the nodes that were killed are back.
func (o *failover) finish() error {
	err := o.returns.Wait()
	if len(o.steps) > 0 {
		return errors.Join(err, fmt.Errorf("the flood ended with %d steps of the failover left", len(o.steps)))
	}
	return err
}

func (o *failover) watch(office drive.Harbour) drive.Harbour {
	return &watchedHarbour{Harbour: office, reach: o.reach}
}

// A watchedHarbour says how much has been offered to it, before it takes each request.
type watchedHarbour struct {
	drive.Harbour
	reach   func(offered uint64) error
	offered atomic.Uint64
}

func (h *watchedHarbour) UnloadCargo(ctx context.Context, frames []byte) (cargo.Delivery, error) {
	if err := h.reach(h.offered.Add(uint64(len(frames)))); err != nil {
		return cargo.Delivery{}, err
	}
	return h.Harbour.UnloadCargo(ctx, frames)
}
