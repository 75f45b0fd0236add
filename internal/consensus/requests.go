package consensus

import (
	"context"
	"errors"
	"fmt"
	"sync"
)

// An intake gathers requests, so that a crowd of callers costs the Core one
// step and the leader one message.
type intake struct {
	filled chan struct{}

	mu       sync.Mutex
	requests []request
	spare    []request
	closed   bool
}

const maxIntake = 1 << 16

// A request is a proposal, or else a barrier.
type request struct {
	data     []byte
	lane     Lane
	proposed func(any, error)
	passed   func(error)
}

func (in *intake) add(r request) (accepted bool) {
	in.mu.Lock()
	if accepted = !in.closed && len(in.requests) < maxIntake; accepted {
		in.requests = append(in.requests, r)
	}
	in.mu.Unlock()
	signal(in.filled)
	return accepted
}

func (in *intake) emptyInto(c *Core) {
	in.mu.Lock()
	in.requests, in.spare = in.spare[:0], in.requests
	in.mu.Unlock()
	for _, r := range in.spare {
		if r.proposed != nil {
			c.Propose(r.data, r.lane, r.proposed)
		} else {
			c.Barrier(r.passed)
		}
	}
	clear(in.spare)
}

func (in *intake) close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
}

// Submit is Core.Propose. It never waits. Done is called exactly once, on any
// goroutine, and must not wait either.
func (r *Runner) Submit(data []byte, lane Lane, done func(result any, err error)) {
	if !r.intake.add(request{data: data, lane: lane, proposed: done}) {
		done(nil, ErrBusy)
	}
}

// Propose submits data and returns the Machine's result for it. If ctx ends
// first, the error is ErrUnknown. It never returns ErrResent.
func (r *Runner) Propose(ctx context.Context, data []byte, lane Lane) (any, error) {
	if ctx.Err() != nil {
		return nil, fmt.Errorf("%w: %w", ErrBusy, ctx.Err())
	}
	var result any
	answered := make(chan error, 1)
	r.Submit(data, lane, func(given any, err error) {
		result = given
		answered <- Failure(err)
	})
	select {
	case err := <-answered:
		return result, err
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrUnknown, ctx.Err())
	}
}

// Barrier returns once the Machine here holds everything that any node had
// answered before the call. Its only error is ErrBusy.
func (r *Runner) Barrier(ctx context.Context) error {
	answered := make(chan error, 1)
	if !r.intake.add(request{passed: func(err error) { answered <- err }}) {
		return ErrBusy
	}
	select {
	case err := <-answered:
		return err
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", ErrBusy, ctx.Err())
	}
}

// Vouch takes an operator's word that this node's disk is current. It refuses
// with ErrLost if the disk is known not to be.
func (r *Runner) Vouch() error {
	err := errClosed
	r.step(func(c *Core) { err = c.Vouch() })
	return err
}

// Dismiss is Core.Dismiss.
func (r *Runner) Dismiss(id NodeID) error {
	err := errClosed
	r.step(func(c *Core) { err = c.Dismiss(id) })
	return err
}

// Excuse is Core.Excuse.
func (r *Runner) Excuse(id NodeID) error {
	err := errClosed
	r.step(func(c *Core) { err = c.Excuse(id) })
	return err
}

// ConfirmTime is Core.ConfirmTime, and returns once that is committed. If this node
// has lost the lead by then, or ctx ends, the error is ErrUnknown.
func (r *Runner) ConfirmTime(ctx context.Context, date int64) error {
	var index, term uint64
	err := errClosed
	r.step(func(c *Core) {
		index, err = c.ConfirmTime(date)
		term = c.term
	})
	if err != nil {
		return err
	}
	var committed bool
	err = r.await(ctx, func(c *Core) bool {
		committed = c.term == term && c.commit >= index
		return committed || c.term != term
	})
	if err != nil || !committed {
		return ErrUnknown
	}
	return nil
}

// HandOver returns once another node leads.
func (r *Runner) HandOver(ctx context.Context) error {
	var led, begun bool
	r.step(func(c *Core) {
		led = c.leading != nil
		begun = c.HandOver()
	})
	if !led {
		return nil
	}
	if !begun {
		return errors.New("no other node is fit to lead")
	}
	return r.await(ctx, func(c *Core) bool { return c.leader != 0 && c.leading == nil })
}

// SetPenalty is as in Core.
func (r *Runner) SetPenalty(penalty Penalty) {
	r.step(func(c *Core) { c.SetPenalty(penalty) })
}

// SetDiskHealth is as in Core.
func (r *Runner) SetDiskHealth(health DiskHealth) {
	r.step(func(c *Core) { c.SetDiskHealth(health) })
}

// WaitReady returns once Status would say Ready.
func (r *Runner) WaitReady(ctx context.Context) error { return r.await(ctx, (*Core).ready) }

// IsLearner reports whether the node is a successor that has no vote yet.
func (r *Runner) IsLearner() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.core.isLearner()
}

// Status describes the node.
func (r *Runner) Status() Status {
	r.mu.Lock()
	defer r.mu.Unlock()
	status := r.core.Status()
	if err := context.Cause(r.ctx); err != nil {
		status.Ready = false
		status.CanVouch = false
		status.CanExcuse = 0
		status.Waiting = "to be restarted: " + err.Error()
	}
	return status
}

func (r *Runner) await(ctx context.Context, condition func(*Core) bool) error {
	for {
		r.mu.Lock()
		if r.stepped == nil {
			r.stepped = make(chan struct{})
		}
		met, stepped := condition(r.core), r.stepped
		r.mu.Unlock()
		if met {
			return context.Cause(r.ctx)
		}
		select {
		case <-stepped:
		case <-ctx.Done():
			return ctx.Err()
		case <-r.ctx.Done():
			return context.Cause(r.ctx)
		}
	}
}
