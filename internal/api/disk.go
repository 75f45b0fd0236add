package api

import (
	"context"
	"time"

	"kestrelsound.coop/islandline/internal/limit/schedule"
)

const (
	// diskReaders may be waiting for history at once. Most ask for one page at a time, so on a disk
	// that does 4,000 operations a second they put 4 ms before a sync of the log.
	diskReaders = 16
	// diskPause is longer than a solid-state disk takes to read a page.
	diskPause = 500 * time.Microsecond
)

// A diskWaiter lets one read wait for the disk without a turn at a core.
type diskWaiter struct {
	server *Server
	ctx    context.Context
	turn   *schedule.Turn // at the disk, from the first pause on
}

// pause returns with a new turn at a core, or with errBusy.
func (w *diskWaiter) pause() (err error) {
	leaveCore(w.ctx)
	who := callerOf(w.ctx)
	if w.turn == nil {
		// A feed's own context has no end, and its view keeps memory from being freed.
		waiting, cancel := context.WithTimeout(w.ctx, regionTimeout)
		defer cancel()
		if w.turn, err = w.server.disk.Acquire(waiting, who.job(who.class)); err != nil {
			return errBusy
		}
	}
	time.Sleep(diskPause)
	if who.core, err = w.server.cores.Acquire(w.ctx, who.job(who.class)); err != nil {
		return errBusy
	}
	return nil
}

func (w *diskWaiter) leaveDisk() {
	if w.turn != nil {
		w.turn.Release()
		w.turn = nil
	}
}
