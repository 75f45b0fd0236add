package drill

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// A cue is something that must be done to nodes, so long after the first of its series.
type cue struct {
	after time.Duration
	what  string
	do    func() error
}

func restarting(after time.Duration, node *localnet.Node) cue {
	return cue{after, fmt.Sprintf("kill %v, and start it", node), func() error { return errors.Join(node.Kill(), node.Start()) }}
}

// perform carries out a series of cues, and returns when the first was due. Nodes on other
// machines are out of its reach, so it says what must be done to them and when, and waits.
func (d *Drill) perform(ctx context.Context, cues ...cue) (from record.Time, err error) {
	start := time.Now()
	if d.Network != "" {
		start = start.Add(d.Notice).Truncate(time.Second)
		for i, c := range cues {
			d.Sayf("CUE at %.3f: %s", float64(start.Add(c.after).UnixMilli())/1000, c.what)
			cues[i].do = func() error { return nil }
		}
		defer Sleep(ctx, 500*time.Millisecond) // A node that is about to be killed must not pass for one that is back.
	}
	from = record.Now().Add(time.Until(start))
	for _, c := range cues {
		if !Sleep(ctx, time.Until(start.Add(c.after))) {
			return from, context.Cause(ctx)
		}
		if err := c.do(); err != nil {
			return from, fmt.Errorf("%s: %w", c.what, err)
		}
	}
	return from, nil
}
