package node

import (
	"context"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

// leastSetBack is the step back that begins an era.
const leastSetBack charter.Time = 1000

// noteSetBacks is a task. It has the ledger note that the time has gone back, though nobody is paying.
// Once, after the activation, it also finds where that happened at level 1, since no entry may read closed volumes.
func (n *Node) noteSetBacks(context.Context) {
	if !n.Leads() {
		return
	}
	var wentBack, lacks bool
	n.Store.Read(func(l *ledger.Ledger) { wentBack, lacks = l.MayHaveGoneBack(n.Now()+leastSetBack), l.LacksSetBacks() })
	var found []ledger.StepBack
	if lacks = lacks && !wentBack; lacks {
		found = n.findSetBacks()
	}
	if len(found) > 0 || wentBack {
		ctx, cancel := context.WithTimeout(n.life, taskTimeout) // The search may have outlasted the task's own.
		defer cancel()
		_, _ = n.runner.Propose(ctx, replica.ProposeSetBacks(found), consensus.Urgent) // If that fails, it is soon due again.
	}
	if lacks && len(found) == 0 {
		n.sleep(time.Minute)
	}
}

// findSetBacks returns nothing if this node cannot read the whole history.
func (n *Node) findSetBacks() (found []ledger.StepBack) {
	if missing, err := n.Store.MissingVolumes(); err != nil || len(missing) > 0 {
		return nil
	}
	_ = n.Store.View(func(view *store.View) error {
		timeline, err := view.Timeline(n.life)
		if err == nil {
			found = timeline.Steps
		}
		return err
	})
	return found
}
