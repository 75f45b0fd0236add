package schedule

import "time"

// Lend runs a wait that uses no core, and has room for one more turn meanwhile. It is for a lock that
// jobs meet in the middle of their turns. Without it, a few that wait would keep all others from an idle core.
//
// The caller need not hold a turn, so the loans at most double the room.
func (t *Turns) Lend(wait func()) {
	if t.changeLoans(+1) {
		defer t.changeLoans(-1)
	}
	wait()
}

func (t *Turns) changeLoans(by int) (changed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.loans+by > t.mostLoans {
		return false
	}
	t.loans += by
	t.scheduler.free += by
	t.dispatch(time.Since(t.began))
	return true
}
