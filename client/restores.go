package client

import (
	"bytes"
	"context"
	"errors"
	"math/bits"
	"strconv"

	"kestrelsound.coop/islandline/charter"
)

// restoredHeader returns the GenerationHeader for a region's requests, or nil if it has never been restored.
func restoredHeader(config Config) []string {
	if generation := config.Charter.RestoredGeneration(config.Region); generation > 0 {
		return []string{strconv.Itoa(int(generation))}
	}
	return nil
}

// concernsMoney reports whether old machines must be kept from a request. An operator may still ask them the rest.
func (r *request) concernsMoney() bool {
	return r.orders > 0 || r.isMembersRead() || r.path == "/readyz" || r.path == "/v1/certificates"
}

// mayBeLeftBehind reports whether a problem may come from the old machines of a restored region.
// Those of an earlier release say only that an order's generation is yet to come.
func (c *Client) mayBeLeftBehind(problem *Problem) bool {
	return problem != nil && c.restored != nil && (problem.LeftBehind || problem.Code == CodeFutureGeneration)
}

// handAmendments gives a node those that it lacks. The one that restored its region elsewhere
// stops it for everyone. If this fails, the next attempt that meets the node does it again.
func (c *Client) handAmendments(ctx context.Context, n *node) {
	if !n.handing.TryLock() {
		return
	}
	defer n.handing.Unlock()
	theirs, ok := askJSON[BriefCharter](ctx, c, n, "/v1/charter")
	for number := theirs.Amendments + 1; ok && number <= c.charter.Number; number++ {
		_, ok = c.ask(ctx, n, post("/v1/notices", c.charter.At(number).Document()))
	}
}

// leftBehind is the problem with an answer that names no generation. Only the first release gives
// one, and its machines cannot know that their region has been restored elsewhere.
func leftBehind(applied bool) *Problem {
	problem := unanswered(applied, errors.New("the region has been restored, and this node's books are from before that"))
	problem.LeftBehind = true
	return problem
}

// ask makes one exchange outside any call, and reports whether it succeeded.
func (c *Client) ask(ctx context.Context, n *node, r *request) ([]byte, bool) {
	status, _, body, _, err := n.wires.exchange(c.prepare(ctx, n, r, bytes.NewReader(r.body)))
	return body, err == nil && status/100 == 2
}

func askJSON[Content any](ctx context.Context, c *Client, n *node, path string) (Content, bool) {
	body, ok := c.ask(ctx, n, get(path))
	content, err := decode[Content](body, false)
	return content, ok && err == nil
}

// isMostOfARegion reports whether the rest are too few to be the region.
func (s nodeSet) isMostOfARegion() bool { return bits.OnesCount32(uint32(s)) > charter.RegionSize/2 }
