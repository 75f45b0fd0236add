package load

import (
	"context"
	"sync"
	"sync/atomic"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// A reading makes one recorded read, at one node or at any.
type reading func(ctx context.Context, via record.Node) error

// A rollCall aims reads at the nodes whose turn it is, and passes over a node
// that has vanished without a word until it is ready again. One that is only slow
// keeps its turn, since its answers are evidence.
type rollCall struct {
	// ready waits until a node is ready, and may give up.
	ready func(context.Context, charter.RegionID, record.Node) error
	nodes sync.Map // of seat to *attendance
}

type seat struct {
	region charter.RegionID
	node   record.Node
}

type attendance struct {
	answers  atomic.Int64
	vanished atomic.Bool
}

// read makes the read at its node if it can, and otherwise at any.
func (r *rollCall) read(ctx context.Context, region charter.RegionID, via record.Node, read reading) error {
	if ctx.Err() != nil || r.ask(ctx, seat{region, via}, read) {
		return ctx.Err()
	}
	return read(ctx, record.AnyNode)
}

func (r *rollCall) ask(ctx context.Context, at seat, read reading) (answered bool) {
	found, _ := r.nodes.LoadOrStore(at, new(attendance))
	node := found.(*attendance)
	if node.vanished.Load() {
		return false
	}
	brief, cancel := context.WithTimeout(ctx, briefPatience)
	defer cancel()
	before := node.answers.Load()
	err := read(brief, at.node)
	if err != nil && brief.Err() != nil {
		if node.answers.Load() > before {
			err = read(ctx, at.node)
		} else if node.vanished.CompareAndSwap(false, true) {
			go r.awaitReturn(ctx, at, node)
		}
	}
	if err == nil {
		node.answers.Add(1)
	}
	return err == nil
}

func (r *rollCall) awaitReturn(ctx context.Context, at seat, node *attendance) {
	for r.ready(ctx, at.region, at.node) != nil && sleep(ctx, briefPatience) {
	}
	node.vanished.Store(false)
}
