package api

import (
	"cmp"
	"context"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/store"
)

// routeConcurrency is how many requests one limiter lets run at once. Limiters are for the rare routes
// that hold memory while they wait for the region. All else waits only for a core.
const routeConcurrency = 32

// officersShare is how many of one limiter's turns one key may hold, so that it takes four stolen keys to keep another officer waiting.
const officersShare = routeConcurrency / 4

// A share names one officer's part of a limiter.
type share struct {
	limiter *schedule.Turns
	key     charter.Key
}

// shareOf returns the limiter that an officer must pass before a route's own, or nil.
func (s *Server) shareOf(route route, key charter.Key) *schedule.Turns {
	if route.limiter == nil || route.access < overseer {
		return nil
	}
	turns, _ := s.shares.LoadOrStore(share{route.limiter, key}, schedule.NewTurns(officersShare))
	return turns.(*schedule.Turns)
}

// jobOf puts the host first, because anyone can sign passes with any number of keys.
func jobOf(ctx context.Context, class schedule.Class) schedule.Job {
	return callerOf(ctx).job(class)
}

// job does not have an officer wait for a round of a crowd's hosts. Those who have only knocked so far count as one.
func (who *caller) job(class schedule.Class) schedule.Job {
	if who.isStaff {
		return schedule.Job{Class: class, Sender: schedule.Sender{Group: who.pass.Key, Member: who.host}, Ahead: true}
	}
	return schedule.Job{Class: class, Sender: schedule.Sender{Group: who.host, Member: who.pass.Key}}
}

// limited runs work in its turn at a limiter, or returns errBusy. A nil limiter admits all.
func limited(ctx context.Context, limiter *schedule.Turns, work func() error) error {
	if limiter == nil {
		return work()
	}
	turn, err := limiter.Acquire(ctx, jobOf(ctx, schedule.Read))
	if err != nil {
		return errBusy
	}
	defer turn.Release()
	return work()
}

// work runs a request's computation in its turn at a core, or returns errBusy.
func (s *Server) work(ctx context.Context, compute func() error) (err error) {
	who := callerOf(ctx)
	if who.core == nil && !who.inCompany {
		who.core, err = s.cores.Acquire(ctx, jobOf(ctx, who.class))
		if err != nil {
			return errBusy
		}
	}
	if !who.keepsCore {
		defer leaveCore(ctx)
	}
	return compute()
}

// offCore has a view wait for the disk without the caller's turn at a core.
func offCore(ctx context.Context, view *store.View) {
	who := callerOf(ctx)
	if turn := cmp.Or(who.core, who.lent); turn != nil {
		view.WaitBy(turn.Aside(ctx))
	}
}

// leaveCore gives back a kept turn, if there is one. It must come before any wait.
func leaveCore(ctx context.Context) {
	who := callerOf(ctx)
	if who.core != nil {
		who.core.Release()
		who.core = nil
	}
}
