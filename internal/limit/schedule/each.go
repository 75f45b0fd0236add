package schedule

import (
	"context"
	"sync"
	"time"
)

// DoEach queues several jobs, each in its own sender's name, and runs work for each as its turn comes.
// So they are served as fairly as by a goroutine each, and one that is kept waiting delays no other.
// If a job gets no turn, work is given the error of Acquire instead.
//
// Turns that come together run side by side, and so do the others with one that stands [Turn.Aside].
// Whenever a goroutine has worked and has no next turn, it calls idle, which must not wait.
func (t *Turns) DoEach(ctx context.Context, jobs []Job, work func(job int, turn *Turn, err error), idle func()) {
	e := &each{ctx: ctx, from: t, work: work, idle: idle, left: len(jobs)}
	e.turns, e.ready = t.joinAll(jobs)
	defer e.helpers.Wait()
	e.serve()
}

// An each is one call of DoEach. One goroutine at a time serves it.
type each struct {
	ctx     context.Context
	from    *Turns
	work    func(job int, turn *Turn, err error)
	idle    func()
	turns   []Turn
	ready   chan *Turn
	left    int
	helpers sync.WaitGroup
}

func (e *each) serve() {
	handOn := func() {
		e.idle() // Those that are done do not wait for the disk.
		e.helpers.Go(e.serve)
	}
	for e.left > 0 {
		e.left--
		turn := e.from.nextOf(e.ctx, e.turns, e.ready)
		if turn.granted && len(e.ready) > 0 {
			e.helpers.Go(func() {
				turn.run(e.ctx, e.work)
				e.idle()
			})
			continue
		}
		turn.handOn = handOn
		turn.run(e.ctx, e.work)
		if turn.stoodAside {
			e.idle()
			return
		}
		if len(e.ready) == 0 {
			e.idle()
		}
	}
}

func (t *Turns) joinAll(jobs []Job) ([]Turn, chan *Turn) {
	turns, ready := make([]Turn, len(jobs)), make(chan *Turn, len(jobs))
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Since(t.began)
	for i := range turns {
		turn := &turns[i]
		*turn = Turn{job: jobs[i], turns: t, ready: ready, place: i}
		turn.job.Owner = turn
		t.scheduler.Add(&turn.job, now)
	}
	t.dispatch(now)
	return turns, ready
}

// nextOf returns a turn that has been granted or refused. Once ctx has ended, all that still wait are refused.
func (t *Turns) nextOf(ctx context.Context, turns []Turn, ready chan *Turn) *Turn {
	if len(ready) > 0 {
		return <-ready
	}
	select {
	case turn := <-ready:
		return turn
	case <-ctx.Done():
	}
	for i := range turns {
		if t.withdraw(&turns[i]) {
			ready <- &turns[i]
		}
	}
	return <-ready
}

func (turn *Turn) run(ctx context.Context, work func(job int, turn *Turn, err error)) {
	err := ctx.Err()
	if turn.granted {
		defer turn.Release()
	} else if err == nil {
		err = ErrShed
	}
	work(turn.place, turn, err)
}
