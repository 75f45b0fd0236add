package localnet

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
)

// A region's ports are one block. Blocks lie below the range from which kernels
// number outgoing connections, so none is snatched while its node is down.
const (
	portsPerNode   = 3
	portsPerRegion = 16
	lowestPort     = 12000
	portBlocks     = 1200
)

// claimPorts finds a free block. Holding the UDP port of the same number keeps
// other local networks off it until the claim is closed or this process ends.
func claimPorts() (first int, claim io.Closer, err error) {
	for _, block := range rand.Perm(portBlocks) {
		first := lowestPort + block*portsPerRegion
		claim, err := net.ListenPacket("udp", loopback(first))
		if err != nil {
			continue
		}
		if portsFree(first) {
			return first, claim, nil
		}
		claim.Close()
	}
	return 0, nil, errors.New("no free ports")
}

func portsFree(first int) bool {
	for port := first; port < first+portsPerRegion; port++ {
		listener, err := net.Listen("tcp", loopback(port))
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }
