package schedule

import (
	"context"
	"time"
)

const (
	// diskWaiters may wait for the disk at once. Each asks for a page, so on a disk that does
	// 4,000 operations a second they put 4 ms before a sync of the log.
	diskWaiters = 16
	// waitCost is the processor time of a cold page and its two switches, as measured on a virtual machine.
	// It is spent outside the turn, and charged all the same, or long reads would get several times their share.
	waitCost = 50 * time.Microsecond
)

// Aside returns a function that gives the turn up, runs a wait for the disk, and takes the turn again
// in the same sender's name. Its errors are those of Acquire. The turn must be released either way.
func (turn *Turn) Aside(ctx context.Context) func(wait func()) error {
	return func(wait func()) (err error) {
		turn.release(waitCost)
		turn.stoodAside, turn.resumed = true, nil
		if handOn := turn.handOn; handOn != nil {
			turn.handOn = nil
			handOn()
		}
		job := Job{Class: turn.job.Class, Sender: turn.job.Sender, Size: turn.job.Size, Patience: turn.job.Patience, MayBorrow: turn.job.MayBorrow}
		if err := turn.turns.disk().Do(ctx, Job{Class: job.Class, Sender: job.Sender}, wait); err != nil {
			return err
		}
		turn.resumed, err = turn.turns.Acquire(ctx, job)
		return err
	}
}

// disk returns the turns at the disk, which are shared as fairly as the cores.
func (t *Turns) disk() *Turns {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.atDisk == nil {
		t.atDisk = NewTurns(diskWaiters)
	}
	return t.atDisk
}
