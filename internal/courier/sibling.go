package courier

import (
	"context"
	"sync"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/sys/cadence"
)

// askSiblingsToOpen hands a parcel to the region's other nodes in turn. A node
// that replaced one of the five holds no key to cargo sealed before it came.
func (c *Courier) askSiblingsToOpen(ctx context.Context, frame []byte) cargo.Delivery {
	for _, node := range c.home().Nodes {
		if node.ID == c.node.ID() {
			continue
		}
		line, err := c.dialSibling(ctx, node)
		if err != nil {
			continue
		}
		result, err := line.hand(kindFrame, frame)
		line.hangUp()
		if err == nil && result.Unopened == 0 {
			return result
		}
	}
	return cargo.Delivery{Unopened: 1}
}

// passHoldToLeader moves relayed cargo to whichever node now has the terminal.
func (c *Courier) passHoldToLeader() {
	for rest(c.ctx, cadence.Next(time.Second)) {
		if leader := c.home().Node(c.node.Leader()); leader != nil && !c.leads() && c.spool.Bytes() > 0 {
			if err := c.passHold(*leader); err != nil {
				c.config.Log.Debug("passing relayed cargo to the leader", "why", err)
			}
		}
	}
}

func (c *Courier) passHold(leader charter.Node) error {
	line, err := c.dialSibling(c.ctx, leader)
	if err != nil {
		return err
	}
	defer line.hangUp()
	handed := map[spool.HeldSpan]bool{}
	// What the leader has no room for stays here, and is offered again. It takes no exports ahead of such control.
	refused := map[spool.Lot]bool{}
	unhanded := func(held spool.HeldSpan) bool {
		return !handed[held] && !refused[held.Lot()]
	}
	for _, stream := range c.spool.Streams() {
		for c.node.Leader() == leader.ID {
			span, frame := c.spool.NextWanted(stream, unhanded)
			if frame == nil {
				break
			}
			result, err := line.hand(kindFrame, frame)
			switch {
			case err != nil:
				return err
			case result.Postponed() > 0:
				refused[span.Lot()] = true
			case span.Stream.Kind == certificate.Exports:
				c.spool.Drop(span)
			default:
				handed[span] = true
			}
		}
	}
	for control := range handed {
		c.dropHandedControl(control)
	}
	return nil
}

// dropHandedControl keeps control for as long as exports of its pair are here, or may be
// about to come in an unload. Those may go to another leader, who must be given it too.
func (c *Courier) dropHandedControl(control spool.HeldSpan) {
	if !c.intake.unloads.TryAcquire(maxUnloads) {
		return
	}
	defer c.intake.unloads.Release(maxUnloads)
	exports := control.Stream
	exports.Kind = certificate.Exports
	if !c.spool.Has(exports, func(spool.HeldSpan) bool { return true }) {
		c.spool.Drop(control)
	}
}

// callSiblings talks to each of the other nodes that answers in time, side by side.
func (c *Courier) callSiblings(ctx context.Context, patience time.Duration, talk func(*line)) {
	ctx, hangUp := context.WithTimeout(ctx, patience)
	defer hangUp()
	var calls sync.WaitGroup
	for _, node := range c.home().Nodes {
		if node.ID == c.node.ID() {
			continue
		}
		calls.Go(func() {
			if line, err := c.dialSibling(ctx, node); err == nil {
				defer line.hangUp()
				talk(line)
			}
		})
	}
	calls.Wait()
}

func (c *Courier) dialSibling(ctx context.Context, node charter.Node) (*line, error) {
	line, err := c.dial(ctx, node)
	if err == nil && !line.leadsTo(c.node.Region()) {
		line.hangUp()
		return nil, errStranger
	}
	return line, err
}

// hand sends one message and waits for its receipt.
func (l *line) hand(kind byte, message []byte) (cargo.Delivery, error) {
	limit := time.AfterFunc(leastPatience, l.hangUp)
	defer limit.Stop()
	if err := writeMessage(l, kind, message); err != nil {
		return cargo.Delivery{}, err
	}
	_, body, err := readMessage(l, fromCalled)
	if err != nil {
		return cargo.Delivery{}, err
	}
	return parseReceipt(body)
}
