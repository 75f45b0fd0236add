package courier

import (
	"context"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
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
	for rest(c.ctx, time.Second) {
		if leader := c.home().Node(c.node.Leader()); leader != nil && !c.leads() && c.hold.bytes() > 0 {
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
	for _, stream := range c.hold.streams() {
		for c.node.Leader() == leader.ID {
			span, frame := c.hold.next(stream, func(heldSpan) bool { return true })
			if frame == nil {
				break
			}
			if _, err := line.hand(kindFrame, frame); err != nil {
				return err
			}
			c.hold.drop(span)
		}
	}
	return nil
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
