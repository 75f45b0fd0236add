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

// longestMishap ends a mishap that holds the flood itself up, as one may when the
// drive is being unloaded at the node that it befalls.
const longestMishap = 8 * time.Second

// A failover hits the leader twice in a flood, and mends it a quarter of a drive
// later. Each step is taken just before the request that passes its share of the
// drive, so the flood cannot be over first, however small or quick it is.
type failover struct {
	*flooding
	ctx context.Context

	mu       sync.Mutex
	steps    []failoverStep     // those still to come
	endHit   context.CancelFunc // of the latest hit
	firstHit time.Time

	returns   errgroup.Group
	returnsMu sync.Mutex
	slowest   time.Duration
}

type failoverStep struct {
	percent uint64
	take    func() error
}

// newFailover returns one with no steps, unless the options ask for them.
func (f *flooding) newFailover(ctx context.Context) *failover {
	o := &failover{flooding: f, ctx: ctx}
	if f.Fail != "" {
		o.steps = []failoverStep{{15, o.hit}, {40, o.relent}, {55, o.hit}, {80, o.relent}}
	}
	if f.Down > 0 {
		o.steps = []failoverStep{{downAtPercent, o.cutDown}}
	}
	return o
}

func (o *failover) hit() error {
	leader, _, err := o.Leader(o.ctx, o.region)
	if err != nil {
		return err
	}
	if o.firstHit.IsZero() {
		o.firstHit = time.Now()
	}
	o.Figure("hits_apart_s", time.Since(o.firstHit))
	o.Figure("last_kill_percent", o.percentIn.Load())
	mend, err := o.strike(o.ctx, o.Fail, leader)
	if err != nil {
		return err
	}
	o.Sayf("%v leads, and is hit: %s", leader, o.Fail)
	lasting, end := context.WithTimeout(o.ctx, longestMishap)
	o.endHit = end
	o.returns.Go(func() error {
		<-lasting.Done()
		defer o.noteReturn(time.Now())
		return mend()
	})
	return nil
}

func (o *failover) relent() error {
	o.endHit()
	return nil
}

func (o *failover) noteReturn(start time.Time) {
	o.returnsMu.Lock()
	defer o.returnsMu.Unlock()
	o.slowest = max(o.slowest, time.Since(start))
	o.Figure("catch_up_s", o.slowest)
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

// finish waits until the nodes that were hit are back.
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
