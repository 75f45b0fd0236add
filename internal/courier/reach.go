package courier

import (
	"context"
	"math/rand/v2"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sys/cadence"
)

// Only the leader keeps links, so a leader with a bad route or firewall cuts its whole
// region off. It cannot tell that from a split. So while it reaches nobody, its followers
// try, and one that gets through is given the lead. In a true split nobody does, and the
// lead stays where it is.

const (
	// Two probes in a row must get through, which gives the leader time to redial in a
	// window that has only just opened.
	defaultProbeEvery = 10 * time.Second
	// A probe calls so many regions, which keeps a long split quiet. Four followers
	// still find the one region of forty that is in reach within a few probes.
	regionsInProbe = 8
)

// reportReach keeps the node informed, well within the time that a new leader is given.
func (c *Courier) reportReach() {
	for rest(c.ctx, cadence.Next(superviseEvery)) {
		leader := c.node.Leader()
		if leader == c.node.ID() {
			c.node.SetLinked(c.anyPeerAnswers())
		} else {
			c.node.SetLinked(leader != 0 && c.outreached.Load() == uint64(leader))
		}
	}
}

func (c *Courier) anyPeerAnswers() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.peers {
		if p.link != nil && p.answers.Load() {
			return true
		}
	}
	return false
}

// probeForLeader finds out whether this follower can reach what its leader cannot.
func (c *Courier) probeForLeader() {
	var answered []charter.Node // the last probe
	var under charter.NodeID    // the leader at that time
	for rest(c.ctx, c.config.probeEvery) {
		leader := c.node.Leader()
		again := len(answered) > 0 && leader == under
		switch {
		case c.leads() || !c.node.LeaderIsUnlinked():
			answered = nil
		case again:
			answered = c.firstToAnswer(answered)
		default:
			answered = c.firstToAnswer(c.someForeignNodes())
		}
		under = leader
		if again && len(answered) > 0 {
			c.outreached.Store(uint64(leader))
		} else {
			c.outreached.Store(0)
		}
	}
}

// someForeignNodes draws one node from each of a few regions whose links are not paused.
func (c *Courier) someForeignNodes() (nodes []charter.Node) {
	regions := c.node.Charter().Regions
	pauses := c.node.Pauses()
	for _, i := range rand.Perm(len(regions)) {
		region := &regions[i]
		if region.ID != c.node.Region() && !pauses.Covers(region.ID) && len(region.Nodes) > 0 {
			nodes = append(nodes, region.Nodes[rand.N(len(region.Nodes))])
		}
	}
	return nodes[:min(len(nodes), regionsInProbe)]
}

// firstToAnswer calls nodes side by side, and returns the first to shake hands, if any does.
func (c *Courier) firstToAnswer(nodes []charter.Node) []charter.Node {
	ctx, hangUp := context.WithTimeout(c.ctx, dialTime)
	defer hangUp()
	answers := make(chan []charter.Node, len(nodes))
	for _, node := range nodes {
		c.running.Go(func() {
			if _, err := c.dial(ctx, node); err != nil {
				answers <- nil
			} else {
				answers <- []charter.Node{node}
			}
		})
	}
	for range nodes {
		if answered := <-answers; answered != nil {
			return answered
		}
	}
	return nil
}
