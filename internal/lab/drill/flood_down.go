package drill

import (
	"errors"
	"time"

	"kestrelsound.coop/islandline/internal/localnet"
)

const (
	downAtPercent = 10
	// afterReturn is measured too, so that a whole window follows the last node's catching up.
	afterReturn = 10 * time.Second
)

// cutDown cuts the power of a building that holds the leader, and perhaps a follower.
// They boot again after Options.DownFor.
func (o *failover) cutDown() error {
	leader, followers, err := o.Leader(o.ctx, o.region)
	if err != nil {
		return err
	}
	down := []*localnet.Node{leader, followers[o.Rand("down").IntN(len(followers))]}[:o.Down]
	for _, node := range down {
		mend, failure := o.strike(o.ctx, "mute", node)
		if err = errors.Join(err, failure); failure != nil {
			continue
		}
		o.returns.Go(func() error {
			Sleep(o.ctx, o.DownFor)
			booted := time.Now()
			if err := errors.Join(mend(), o.caughtUp(o.ctx, node)); err != nil {
				return err
			}
			o.noteReturn(booted)
			o.Sayf("%v is back, and has caught up", node)
			Sleep(o.ctx, min(afterReturn, o.DownFor))
			return nil
		})
	}
	o.readOutage(o.ctx, down)
	o.Sayf("%v fall silent for %v, and the first of them led", down, o.DownFor)
	return err
}
