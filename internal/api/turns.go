package api

import (
	"context"

	"kestrelsound.coop/islandline/internal/schedule"
)

// gateWidth is how many requests may be inside one gate. Gates are for the rare routes
// that hold memory while they wait for the region. All else waits only for a core.
const gateWidth = 32

// jobOf puts the host first, because anyone can sign passes with any number of keys.
func jobOf(ctx context.Context, class schedule.Class) schedule.Job {
	return callerOf(ctx).job(class)
}

func (who *caller) job(class schedule.Class) schedule.Job {
	return schedule.Job{Class: class, Sender: schedule.Sender{Group: who.host, Member: who.pass.Key}}
}

// pass runs work in its turn at a gate, or returns errBusy. A nil gate is always open.
func pass(ctx context.Context, gate *schedule.Turns, work func() error) error {
	if gate == nil {
		return work()
	}
	turn, err := gate.Acquire(ctx, jobOf(ctx, schedule.Read))
	if err != nil {
		return errBusy
	}
	defer turn.Release()
	return work()
}

// work runs a request's computation in its turn at a core, or returns errBusy.
func (s *Server) work(ctx context.Context, compute func() error) (err error) {
	who := callerOf(ctx)
	if who.core == nil {
		who.core, err = s.node.Cores.Acquire(ctx, jobOf(ctx, who.class))
		if err != nil {
			return errBusy
		}
	}
	if !who.keepsCore {
		defer leaveCore(ctx)
	}
	return compute()
}

// leaveCore gives back a kept turn, if there is one. It must come before any wait.
func leaveCore(ctx context.Context) {
	who := callerOf(ctx)
	if who.core != nil {
		who.core.Release()
		who.core = nil
	}
}
