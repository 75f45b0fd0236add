package localnet

import (
	"errors"
	"time"

	"kestrelsound.coop/islandline/internal/home"
)

// startProxies puts a proxy on every route that a node dials, and rewrites the
// nodes' configs to use them.
func (n *Network) startProxies() error {
	n.peerPaths, n.linkPaths = map[[2]*Node]*path{}, map[[2]*Region]*path{}
	for _, from := range n.Nodes() {
		from.home.Config.Via = map[string]string{}
	}
	for _, from := range n.Regions {
		for _, to := range n.Nodes() {
			if err := errors.Join(n.proxyTo(from, to, to.home.Config.Public), n.proxyTo(from, to, to.spare)); err != nil {
				return err
			}
		}
	}
	return each(n.Nodes(), func(node *Node) error { return node.home.Save() })
}

func (n *Network) proxyTo(from *Region, to *Node, at home.Addresses) error {
	switch {
	case from.Absent || at == home.Addresses{}:
		return nil
	case from != to.Region:
		out, back := pathsBetween(n.linkPaths, from, to.Region)
		return n.route(from.Nodes, at.Link, out, back)
	case n.settings.LinksOnly:
		return nil
	}
	for _, peer := range from.Nodes {
		if peer != to {
			out, back := pathsBetween(n.peerPaths, peer, to)
			if err := n.route([]*Node{peer}, at.Peer, out, back); err != nil {
				return err
			}
		}
	}
	return nil
}

func (n *Network) route(dialers []*Node, target string, out, back *path) error {
	listener, err := proxy(target, out, back)
	if err != nil {
		return err
	}
	n.closers = append(n.closers, listener)
	for _, node := range dialers {
		node.home.Config.Via[target] = listener.Addr().String()
	}
	return nil
}

func pathsBetween[End comparable](paths map[[2]End]*path, from, to End) (out, back *path) {
	if paths[[2]End{from, to}] == nil {
		paths[[2]End{from, to}], paths[[2]End{to, from}] = new(path), new(path)
	}
	return paths[[2]End{from, to}], paths[[2]End{to, from}]
}

// proxied brings the proxies up, so that a cut may precede the first start.
func (n *Network) proxied() *Network {
	if !n.settings.Proxied {
		panic("localnet: only a network planned as Proxied can be cut")
	}
	n.prepare() // A failure is reported when a node starts.
	return n
}

// withinRegions returns the paths between the nodes of each region.
func (n *Network) withinRegions() map[[2]*Node]*path {
	if n.settings.LinksOnly {
		panic("localnet: a network planned as LinksOnly cannot be cut within a region")
	}
	return n.proxied().peerPaths
}

// CutNodes loses all that one node sends to another of its region.
func (n *Network) CutNodes(from, to *Node) {
	if path := n.withinRegions()[[2]*Node{from, to}]; path != nil {
		path.cut.Store(true)
	}
}

// Isolate cuts a node from the others of its region, both ways.
func (n *Network) Isolate(node *Node) {
	for _, peer := range node.Region.Nodes {
		n.CutNodes(node, peer)
		n.CutNodes(peer, node)
	}
}

// Delay holds up all that a node sends to the others of its region, until it is
// called again with zero.
func (n *Network) Delay(from *Node, by time.Duration) {
	for ends, path := range n.withinRegions() {
		if ends[0] == from {
			path.delay.Store(int64(by))
		}
	}
}

// HealNodes undoes every cut within a region.
func (n *Network) HealNodes() {
	for _, path := range n.withinRegions() {
		path.heal()
	}
}

// HealNodesOf undoes the cuts within one region.
func (n *Network) HealNodesOf(region *Region) {
	for ends, path := range n.withinRegions() {
		if ends[0].Region == region {
			path.heal()
		}
	}
}

// CutLink loses all that one region sends to another.
func (n *Network) CutLink(from, to *Region) {
	if path := n.proxied().linkPaths[[2]*Region{from, to}]; path != nil {
		path.cut.Store(true)
	}
}

// CutRegion cuts a region from all others, both ways.
func (n *Network) CutRegion(region *Region) {
	for _, other := range n.Regions {
		n.CutLink(region, other)
		n.CutLink(other, region)
	}
}

// HangUp closes a region's connections to all others. After a cut, it spares
// both ends the wait for a timeout.
func (n *Network) HangUp(region *Region) {
	for ends, path := range n.proxied().linkPaths {
		if ends[0] == region {
			path.hangUp()
		}
	}
}

// RestoreLink undoes the cuts between two regions, both ways.
func (n *Network) RestoreLink(a, b *Region) {
	for _, ends := range [][2]*Region{{a, b}, {b, a}} {
		if path := n.proxied().linkPaths[ends]; path != nil {
			path.heal()
		}
	}
}

// RestoreRegion undoes every cut of a region's links.
func (n *Network) RestoreRegion(region *Region) {
	for _, other := range n.Regions {
		n.RestoreLink(region, other)
	}
}

// HealLinks undoes every cut between regions.
func (n *Network) HealLinks() {
	for _, path := range n.proxied().linkPaths {
		path.heal()
	}
}
