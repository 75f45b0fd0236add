package drill

import (
	"net"
	"strconv"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/lab/drill/sky"
)

// sites place a region's nodes two, two and one.
var sites = [charter.RegionSize]string{"harbour", "harbour", "school", "school", "kirk"}

// placeInSite has a node reach those of other buildings through the drill's network device. Nodes are numbered from 1.
func placeInSite(node int, config *home.Config) {
	const portsApart = 3
	host, own, _ := net.SplitHostPort(config.Public.Peer)
	port, _ := strconv.Atoi(own)
	config.Site, config.Via = sites[node-1], map[string]string{}
	config.Listen.Peer = net.JoinHostPort("0.0.0.0", own) // The namespace is the drill's own.
	for i, site := range sites {
		if theirs := strconv.Itoa(port + (i+1-node)*portsApart); site != config.Site {
			config.Via[net.JoinHostPort(host, theirs)] = sky.AcrossTown(theirs)
		}
	}
}
