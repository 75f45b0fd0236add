package schedule

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"
)

// ErrShed means that a job waited too long for its turn.
var ErrShed = errors.New("no turn came in time")

// Turns is a Scheduler that goroutines wait at, by the real clock.
type Turns struct {
	began time.Time

	mu        sync.Mutex
	scheduler *Scheduler
	atDisk    *Turns // made when first needed
	// loans are those of Lend.
	loans, mostLoans int
}

// A Turn lasts until Release.
type Turn struct {
	job      Job
	turns    *Turns
	answered chan struct{} // made only if it has to wait
	granted  bool
	// One of DoEach is sent to ready once it is answered, and has its job's place.
	ready chan *Turn
	place int
	// handOn, if set, has another goroutine serve the rest of those.
	handOn func()
	// One that has stood aside goes on as the turn resumed, if it got that.
	stoodAside bool
	resumed    *Turn
}

// NewTurns returns Turns with so much room.
func NewTurns(room int) *Turns { return &Turns{began: time.Now(), scheduler: New(room)} }

// NewCores returns a turn for each of the process's cores. More would only wait in Go's
// scheduler, which is fair to nobody, and hold up consensus there.
func NewCores() *Turns {
	scheduler := ForCores(Cores())
	return &Turns{began: time.Now(), scheduler: scheduler, mostLoans: scheduler.free}
}

// Cores returns how many the process may use, which can be fewer than its machine has.
func Cores() int { return min(runtime.NumCPU(), runtime.GOMAXPROCS(0)) }

// HasSpareThreads reports whether a short job would find a thread while long ones keep every core busy.
// A single spare is not enough, since a node has only one while a flood needs it.
func HasSpareThreads() bool { return runtime.GOMAXPROCS(0) > runtime.NumCPU()+1 }

// Acquire waits for a job's turn. The error is ErrShed or the context's. A context that has
// ended gets no turn even at an idle core, so work that takes many turns ends with its caller.
func (t *Turns) Acquire(ctx context.Context, job Job) (*Turn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	turn := &Turn{job: job, turns: t}
	turn.job.Owner = turn
	if t.join(turn) {
		return turn, nil
	}
	select {
	case <-turn.answered:
	case <-ctx.Done():
		if t.withdraw(turn) {
			return nil, ctx.Err()
		}
	}
	if !turn.granted {
		return nil, ErrShed
	}
	return turn, nil
}

// Do runs work in a job's turn. Its only errors are those of Acquire.
func (t *Turns) Do(ctx context.Context, job Job, work func()) error {
	turn, err := t.Acquire(ctx, job)
	if err != nil {
		return err
	}
	defer turn.Release()
	work()
	return nil
}

// Release ends the turn. It must be called once.
func (turn *Turn) Release() { turn.release(0) }

// release charges the turn as if it had been so much longer.
func (turn *Turn) release(extra time.Duration) {
	if turn.stoodAside {
		if turn.resumed != nil {
			turn.resumed.release(extra)
		}
		return
	}
	t := turn.turns
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Since(t.began)
	t.scheduler.Done(&turn.job, now+extra)
	t.dispatch(now)
}

// Totals is as in Scheduler.
func (t *Turns) Totals(of Class) Totals {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.scheduler.Totals(of)
}

// join reports whether the turn has begun at once.
func (t *Turns) join(turn *Turn) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Since(t.began)
	t.scheduler.Add(&turn.job, now)
	t.dispatch(now)
	if !turn.granted {
		turn.answered = make(chan struct{})
	}
	return turn.granted
}

// withdraw reports false if the turn has been answered meanwhile.
func (t *Turns) withdraw(turn *Turn) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	withdrawn := t.scheduler.Withdraw(&turn.job)
	t.dispatch(time.Since(t.began)) // It may have been too large for room that others can use.
	return withdrawn
}

func (t *Turns) dispatch(now time.Duration) {
	for {
		job, shed := t.scheduler.Next(now)
		if job == nil {
			return
		}
		turn := job.Owner.(*Turn)
		turn.granted = !shed
		if turn.answered != nil {
			close(turn.answered)
		} else if turn.ready != nil {
			turn.ready <- turn
		}
	}
}
