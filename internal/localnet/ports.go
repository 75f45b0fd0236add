package localnet

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strconv"

	"kestrelsound.coop/islandline/internal/home"
)

// A region's ports are one block. Blocks lie below the range from which kernels
// number outgoing connections, so none is snatched while its node is down.
// That range begins at 32768 by default, and on some machines at 16384.
const (
	portsPerNode   = 3
	portsPerRegion = 16
	lowestPort     = 8192
	portBlocks     = 512
	// browsersRefuse is the only one of the Fetch standard's "bad ports" in that range. It begins a block.
	browsersRefuse = 10080
)

// ClaimPorts finds a free block. Holding the UDP port of the same number keeps
// other local networks off it until the claim is closed or this process ends.
func ClaimPorts() (first int, claim io.Closer, err error) {
	for _, block := range rand.Perm(portBlocks) {
		first := lowestPort + block*portsPerRegion
		if first == browsersRefuse {
			continue
		}
		claim, err := net.ListenPacket("udp", loopback(first))
		if err != nil {
			continue
		}
		if CheckPorts(first, 1) == nil {
			return first, claim, nil
		}
		claim.Close()
	}
	return 0, nil, errors.New("no free ports")
}

// CheckPorts returns an error if so many regions could not listen from basePort on.
func CheckPorts(basePort, regions int) error {
	for port := basePort; basePort != 0 && port < basePort+regions*portsPerRegion; port++ {
		listener, err := net.Listen("tcp", loopback(port))
		if err != nil {
			return err
		}
		listener.Close()
	}
	return nil
}

// SparePort returns the port of the region's block that no node uses.
func (r *Region) SparePort() int {
	_, text, _ := net.SplitHostPort(r.Nodes[0].home.Config.Public.API)
	port, _ := strconv.Atoi(text)
	return port + portsPerRegion - 1
}

// LinkPort returns where a node will take links, in a plan with a BasePort. Regions
// are numbered from 1, and their nodes from 0.
func (p Plan) LinkPort(region, node int) int {
	return p.BasePort + (region-1)*portsPerRegion + node*portsPerNode + 2
}

// addresses returns those of a node whose ports begin at first.
func addresses(host string, first int) home.Addresses {
	at := func(port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
	return home.Addresses{API: at(first), Peer: at(first + 1), Link: at(first + 2)}
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }
