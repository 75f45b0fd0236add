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
// Turns that come together run side by side. Whenever a goroutine has worked and has no next turn, it calls
// idle, which must not wait.
func (t *Turns) DoEach(ctx context.Context, jobs []Job, work func(job int, err error), idle func()) {
	turns, ready := t.joinAll(jobs)
	var helpers sync.WaitGroup
	defer helpers.Wait()
	for range turns {
		turn := t.nextOf(ctx, turns, ready)
		if turn.granted && len(ready) > 0 {
			helpers.Go(func() {
				turn.run(ctx, work)
				idle()
			})
			continue
		}
		if turn.run(ctx, work); len(ready) == 0 {
			idle()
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

func (turn *Turn) run(ctx context.Context, work func(job int, err error)) {
	err := ctx.Err()
	if turn.granted {
		defer turn.Release()
	} else if err == nil {
		err = ErrShed
	}
	work(turn.place, err)
}
