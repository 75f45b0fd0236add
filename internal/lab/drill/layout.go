package drill

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/localnet"
)

// A Layout describes a network with a machine for each node.
type Layout struct {
	Network    string        `help:"Where the layout goes." required:"" placeholder:"DIR"`
	Hosts      string        `help:"A line for each region: its name, and its five machines." required:"" placeholder:"FILE"`
	Shared     bool          `help:"Let a machine run several nodes. Each takes ports ten above the last one's."`
	Absent     int           `help:"So many more regions that never run. A flood needs 39."`
	LinkRate   int64         `help:"Each region's cap on its terminal, in bits a second."`
	RelayAfter time.Duration `help:"How long a region is out of reach before its cargo goes by relay."`
	Followers  bool          `help:"Name a backup follower for each region. Its exports then wait for that."`
	Sky        bool          `help:"Have regions reach each other through drill sky, as network --regions needs."`
}

// LayOut makes the keys, the charter, and a home to copy to each machine. A
// machine's first node takes the usual ports, so that one firewall rule fits all.
func LayOut(l Layout) error {
	regions, err := readHosts(l.Hosts, l.Shared)
	if err != nil {
		return err
	}
	for range l.Absent {
		regions = append(regions, localnet.RegionPlan{Absent: true})
	}
	if l.Sky {
		if err := checkUnderSky(regions); err != nil {
			return err
		}
	}
	places := placeNodes(regions)
	tune := func(name string, node int, config *home.Config) {
		config.LinkBitsPerSecond, config.RelayAfterSeconds = l.LinkRate, int64(l.RelayAfter.Seconds())
		region := slices.IndexFunc(regions, func(r localnet.RegionPlan) bool { return r.Name == name && !r.Absent })
		if region < 0 {
			return
		}
		at := places[region][node-1]
		config.Public, config.Listen = ports(at.host, at.others), ports("", at.others)
		if l.Sky {
			dialThroughSky(config, region, places)
		}
	}
	network, err := localnet.Create(localnet.Plan{Dir: l.Network, Regions: regions, Sticks: true, Followers: l.Followers, Tune: tune})
	if err != nil {
		return err
	}
	return network.Close()
}

// A berth is a node's machine, and how many other nodes were placed there before it.
type berth struct {
	host   string
	others int
}

func placeNodes(regions []localnet.RegionPlan) [][]berth {
	places, placed := make([][]berth, len(regions)), map[string]int{}
	for i, region := range regions {
		for _, host := range region.Hosts {
			places[i] = append(places[i], berth{host, placed[host]})
			placed[host]++
		}
	}
	return places
}

// ports returns the addresses of a node that follows so many others on its machine.
func ports(host string, others int) home.Addresses {
	at := func(usual int) string { return net.JoinHostPort(host, strconv.Itoa(usual+10*others)) }
	return home.Addresses{API: at(7400), Peer: at(7401), Link: at(7402)}
}

func readHosts(path string, shared bool) (regions []localnet.RegionPlan, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	taken := map[string]bool{}
	for line := range strings.Lines(string(text)) {
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		for _, host := range words[1:] {
			if taken[host] && !shared {
				return nil, fmt.Errorf("%s names %s twice, and without --shared each node needs a machine of its own", path, host)
			}
			taken[host] = true
		}
		regions = append(regions, localnet.RegionPlan{Name: words[0], Hosts: words[1:]})
	}
	if regions == nil {
		return nil, errors.New(path + " names no region")
	}
	return regions, nil
}
