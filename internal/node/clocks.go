package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// Now returns the region's time, which is what deadlines and passes are judged by.
func (n *Node) Now() charter.Time { return charter.Time(n.runner.Now()) }

// Reckoned is Now, less what only this machine's clock says of how long it was down.
func (n *Node) Reckoned() charter.Time { return charter.Time(n.runner.Status().Reckoned) }

// Era returns the era of the region's time. Ask for it before the time that it goes with:
// a deadline that was reckoned in a false future must not be given the era that follows.
func (n *Node) Era() order.Era { return order.EraAfter(n.runner.SetBacks()) }

// EraEnded reports whether an order has expired with its era.
func (n *Node) EraEnded(o *order.Order) bool {
	return o.EraEnded(n.Era(), order.EraAfter(n.runner.WentBack()))
}

// Elapsed returns how long the region has been seen to run. It goes on in an idle region, which applies nothing.
func (n *Node) Elapsed() int64 { return n.runner.Status().Time.Elapsed }

// Clock reads this machine's own clock, which may be wrong.
func (n *Node) Clock() charter.Time {
	return charter.TimeOf(time.Now().Add(time.Duration(n.skew.Load())))
}

// SkewClock sets this node's clock wrong by that much, for a rehearsal.
func (n *Node) SkewClock(by time.Duration) { n.skew.Store(int64(by)) }

// ConfirmTime takes an operator's word that three of the nodes' clocks are right,
// and say this. Only the leader can.
func (n *Node) ConfirmTime(ctx context.Context, date charter.Time) error {
	err := n.runner.ConfirmTime(ctx, int64(date))
	if errors.Is(err, consensus.ErrUnknown) {
		return replica.ErrUnknown
	}
	return err
}

// raiseClockAlarms says nothing while there is no leader, since the region's time
// is then only this node's guess.
func raiseClockAlarms(status consensus.Status, raise func(code, format string, args ...any)) {
	if status.Leader == 0 {
		return
	}
	now := charter.Time(status.Time.Date).UTC().Format(time.RFC3339)
	if status.Time.Alarming() {
		raise("time_jumped", "the region's time has jumped %s forward, and is %s: if that is wrong, set the nodes' clocks, "+
			"and if it is right, run `islandline confirm-time`", roughly(status.Time.Jumped), now)
	}
	for _, wrong := range status.WrongClocks {
		side := "ahead of"
		if wrong.AheadMs < 0 {
			side = "behind"
		}
		raise("clock_wrong", "node %d's clock is %s %s the region's time, which is %s",
			wrong.ID, roughly(max(wrong.AheadMs, -wrong.AheadMs)), side, now)
	}
}

func roughly(milliseconds int64) string {
	const minute, hour, day = 60e3, 3600e3, 86400e3
	switch span := float64(milliseconds); {
	case span < 2*hour:
		return fmt.Sprintf("%.0f minutes", span/minute)
	case span < 2*day:
		return fmt.Sprintf("%.0f hours", span/hour)
	default:
		return fmt.Sprintf("%.0f days", span/day)
	}
}
