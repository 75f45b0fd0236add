package phone

import (
	"context"
	"crypto/x509"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/leantls"
)

// A Site is a region as its members' browsers know it. Devices share one, but no connection.
type Site struct {
	charter   *charter.Charter
	region    *charter.Region
	addresses []string
	resolved  []func() (netip.AddrPort, error)
	// front and own are the hosts of each node: the region's name with its port, and its own.
	front, own []string
	clients    map[string]*leantls.Client // by host
	// speaksHTTP2 is what the last handshake chose, which a browser remembers.
	speaksHTTP2 atomic.Bool
	// version is that of the charter which every device has kept.
	version string
	// waits are what every device remembers of its earlier visits.
	waits []time.Duration
}

// NewSite is given the address of each of the region's nodes, in the charter's order.
func NewSite(c *charter.Charter, region charter.RegionID, addresses []string) *Site {
	s := &Site{charter: c, region: c.Region(region), addresses: addresses, clients: map[string]*leantls.Client{}}
	authority := x509.NewCertPool()
	authority.AppendCertsFromPEM([]byte(c.Authority))
	addHost := func(name, port string) string {
		s.clients[name+":"+port] = leantls.NewClient(name, authority)
		return name + ":" + port
	}
	for i, address := range addresses {
		_, port, _ := net.SplitHostPort(address)
		s.front = append(s.front, addHost(s.region.Hostname, port))
		s.own = append(s.own, addHost(fmt.Sprintf("node%d.%s", s.region.Nodes[i].ID, s.region.Hostname), port))
		s.resolved = append(s.resolved, sync.OnceValues(func() (netip.AddrPort, error) { return resolve(address) }))
	}
	return s
}

func resolve(address string) (netip.AddrPort, error) {
	found, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	return netip.AddrPortFrom(found.AddrPort().Addr().Unmap(), found.AddrPort().Port()), nil
}

// Install warms every device's cache, by visits that also teach it how long a new connection
// takes on its network. Call it before making any.
func (s *Site) Install(ctx context.Context) error {
	s.waits = nil
	for range waitsKept {
		b := browser{site: s, from: newSource()}
		began := time.Now()
		response, _, err := b.fetch(ctx, &s.doors(0)[0], Charter.Method, Charter.Path, usualHeader(), nil)
		if err != nil {
			return err
		}
		s.waits = append(s.waits, time.Since(began))
		discard(response)
		s.version = charterVersion(response)
		if s.version == "" {
			return fmt.Errorf("%s was answered %s, with no version", Charter.Path, response.Status)
		}
	}
	return nil
}

// dial makes a new connection with a full handshake, and follows the node's choice of protocol.
func (s *Site) dial(from source, host string, node int) (connection, error) {
	deadline := time.Now().Add(dialPatience)
	address, err := s.resolved[node]()
	if err != nil {
		return nil, err
	}
	socket, err := openSocket(from, address)
	if err != nil {
		return nil, err
	}
	_ = socket.conn.SetDeadline(deadline) // It fails only on a closed socket.
	conn, err := s.clients[host].Handshake(socket.conn)
	_ = socket.conn.SetDeadline(time.Time{})
	if err == nil {
		s.speaksHTTP2.Store(conn.Protocol == "h2")
		if conn.Protocol == "h2" {
			return newHTTP2(conn, host, node)
		}
		err = socket.watch()
	}
	if err != nil {
		socket.close()
		return nil, err
	}
	return &http1{socket: socket, tls: conn, at: node}, nil
}

// doors are those of lib/network.js. The front door is the region's hostname, which
// resolves to every node, beginning with the one given. The others name one node each.
func (s *Site) doors(front int) []door {
	doors := make([]door, 1+len(s.addresses))
	doors[0].host = s.front[front]
	for i := range s.addresses {
		doors[0].nodes = append(doors[0].nodes, (front+i)%len(s.addresses))
		doors[1+i].host = s.own[i]
		doors[1+i].nodes = []int{i}
	}
	return doors
}
