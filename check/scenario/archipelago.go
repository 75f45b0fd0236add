package scenario

import (
	"slices"

	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
)

// archipelago has more regions than keep links to each other. Each must reach every other when it has a payment for it,
// though leaders die, and one hands all its cargo to a relay.
func archipelago(t *trial) {
	regions := t.Regions()
	hub, thin := regions[0], regions[len(regions)-1]
	t.harm(thin, outage(nodeFault("it is to send all through %s", hub.Name)), func() {
		each(thin.Machines(), kill)
		each(thin.Machines(), func(m *rig.Machine) { m.Configure(map[string]any{"relay_through": hub.Name}) })
		each(thin.Machines(), start)
	})
	if !rig.Within(patience, func() bool { return slices.ContainsFunc(regions, hasAnIdlePeer) }) {
		t.Record.Expect(promise.LinksOnDemand, false, "with nothing to send, each of %d regions keeps a link to every other", len(regions))
	}
	t.say("each region pays every other")
	t.inEach(func(t *trial, from *rig.Region) {
		rig.Each(regions, func(to *rig.Region) {
			if to != from {
				t.Record.Expect(promise.LinksOnDemand, t.crosses(from, to), "a payment from %s to %s had not settled after %v", from.Name, to.Name, patience)
			}
		})
	})
	t.trade(60)
	t.together(
		func(t *trial) { t.killSome(hub) },
		func(t *trial) { t.killAll(regions[1]) },
		func(t *trial) { t.split(regions[2], func() { t.wait(2, 4) }) },
	)
	t.finish(promise.LinksOnDemand)
}

func hasAnIdlePeer(r *rig.Region) bool {
	status, _ := r.Leader().Status()
	return slices.ContainsFunc(status.Peers, func(peer client.PeerStatus) bool { return peer.Idle })
}
