package node

import (
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica/agreement"
)

// A canvass seeks seconds for the answers that a node holds. It asks by long polls: a peer
// replies once it has applied as much. Each peer has at most one at a time, and one for each run of the log.
type canvass struct {
	node *Node
	// asked is the index of the last poll of each peer, unless that failed.
	asked   map[consensus.NodeID]uint64
	calling map[consensus.NodeID]bool
	ended   chan poll
}

type poll struct {
	peer     consensus.NodeID
	answered bool
}

// seekSeconds runs until the node stops.
func (n *Node) seekSeconds() {
	s := &n.seconding
	c := canvass{n, map[consensus.NodeID]uint64{}, map[consensus.NodeID]bool{}, make(chan poll)}
	for n.life.Err() == nil {
		want := s.want.Next()
		if index := s.wanted.Load(); index > n.Agreement.Seconded().Index {
			s.seekingSince.Store(new(time.Now()))
			c.seek(index)
			s.seekingSince.Store(nil)
			continue
		}
		select {
		case <-want:
		case ended := <-c.ended:
			c.note(ended)
		case <-n.life.Done():
		}
	}
}

// seek returns once an index is seconded, or the node stops.
func (c *canvass) seek(index uint64) {
	n, peers := c.node, c.node.Agreement.Seconded().By
	hedge := time.NewTimer(hedgeAfter)
	defer hedge.Stop()
	for hedged := false; n.life.Err() == nil; {
		changed, applied := n.seconding.changed.Next(), n.NextApply()
		n.judge() // A peer's last report may have been ahead of this node.
		if n.Agreement.Seconded().Index >= index {
			return
		}
		if hedged {
			peers = n.Agreement.Peers()
		}
		if !n.Disputed() {
			c.ask(peers, n.Agreement.Last())
		}
		select {
		case <-hedge.C:
			hedged = true
		case ended := <-c.ended:
			c.note(ended)
		case <-changed:
		case <-applied:
		case <-n.life.Done():
		}
	}
}

func (c *canvass) ask(peers []consensus.NodeID, index uint64) {
	for _, peer := range peers {
		if !c.calling[peer] && c.asked[peer] < index {
			c.calling[peer], c.asked[peer] = true, index
			c.node.workers.Go(func() { c.poll(peer, index) })
		}
	}
}

func (c *canvass) poll(peer consensus.NodeID, index uint64) {
	answered := c.node.swapOnce(peer, index)
	if !answered {
		c.node.sleep(agreement.JudgeMs * time.Millisecond)
	}
	select {
	case c.ended <- poll{peer, answered}:
	case <-c.node.life.Done():
	}
}

func (c *canvass) note(ended poll) {
	delete(c.calling, ended.peer)
	if !ended.answered {
		delete(c.asked, ended.peer)
	}
}
