package node

import (
	"context"
	"io"

	"golang.org/x/time/rate"

	"kestrelsound.coop/islandline/internal/consensus/flow"
)

const (
	// copyBytesPerSecond is for all of a node's backups, state transfers and backfill together, while it has members.
	// To read, check and encrypt so much takes about a tenth of two cores.
	copyBytesPerSecond = 48 << 20
	// While it is pressed they go so many times slower. They never stop, since a copy may be what the region lacks.
	pressedSlowdown = 4
	// copyStepBytes take under a millisecond, and a rest follows each.
	copyStepBytes = 256 << 10
)

// A copyPace has the copying of files yield to members.
type copyPace struct {
	demand func() flow.Demand
	limit  *rate.Limiter
}

func newCopyPace(demand func() flow.Demand) copyPace {
	return copyPace{demand, rate.NewLimiter(copyBytesPerSecond, pressedSlowdown*copyStepBytes)}
}

// rest waits for as long as so many bytes deserve.
func (p copyPace) rest(ctx context.Context, bytes int) (err error) {
	for ; bytes > 0 && err == nil; bytes -= copyStepBytes {
		err = p.limit.WaitN(ctx, costOfCopying(min(bytes, copyStepBytes), p.demand()))
	}
	return err
}

func costOfCopying(bytes int, demand flow.Demand) int {
	return bytes * [...]int{flow.Idle: 0, flow.Calm: 1, flow.Pressed: pressedSlowdown}[demand]
}

// A pacedWriter rests after each step.
type pacedWriter struct {
	ctx      context.Context
	pace     copyPace
	to       io.Writer
	unrested int
}

func (p copyPace) writer(ctx context.Context, to io.Writer) io.Writer {
	return &pacedWriter{ctx: ctx, pace: p, to: to}
}

func (w *pacedWriter) Write(data []byte) (int, error) {
	written, err := w.to.Write(data)
	if w.unrested += written; err == nil && w.unrested >= copyStepBytes {
		err = w.pace.rest(w.ctx, w.unrested)
		w.unrested = 0
	}
	return written, err
}
