package home

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/idna"

	"kestrelsound.coop/islandline/charter"
)

// These checks are for whoever drafts. They are not in [charter.Charter.Check], which must go on accepting what has been signed.

var dnsName = idna.New(idna.MapForLookup(), idna.VerifyDNSLength(true), idna.BidiRule())

// ParseDomain returns a name in the DNS as certificates spell it.
func ParseDomain(text string) (string, error) {
	name, err := dnsName.ToASCII(strings.TrimSuffix(text, "."))
	if err != nil || strings.HasSuffix(name, ".") {
		return "", fmt.Errorf("%q is not a name of letters, digits and hyphens, with single dots between its parts", text)
	}
	if last := name[strings.LastIndex(name, ".")+1:]; strings.Trim(last, "0123456789") == "" {
		return "", fmt.Errorf("%q ends in a number, as no name does", text)
	}
	return name, nil
}

// badPorts are those of fetch.spec.whatwg.org/#port-blocking.
var badPorts = []int{
	1, 7, 9, 11, 13, 15, 17, 19, 20, 21, 22, 23, 25, 37, 42, 43, 53, 69, 77, 79, 87, 95, 101, 102, 103, 104, 109, 110, 111, 113, 115, 117,
	119, 123, 135, 137, 139, 143, 161, 179, 389, 427, 465, 512, 513, 514, 515, 526, 530, 531, 532, 540, 548, 554, 556, 563, 587, 601, 636,
	989, 990, 993, 995, 1719, 1720, 1723, 2049, 3659, 4045, 4190, 5060, 5061, 6000, 6566, 6665, 6666, 6667, 6668, 6669, 6679, 6697, 10080,
}

// ParseAddresses returns a node's three addresses, given the first.
func ParseAddresses(api string) (Addresses, error) {
	host, port, err := parseAddress(api)
	if err == nil && port > 65533 {
		err = errors.New("a node needs the next two ports too")
	} else if err == nil && slices.Contains(badPorts, port) {
		err = errors.New("browsers refuse that port, so no wallet could open there")
	}
	if err != nil {
		return Addresses{}, fmt.Errorf("the address %q: %w", api, err)
	}
	at := func(port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
	return Addresses{API: at(port), Peer: at(port + 1), Link: at(port + 2)}, nil
}

// parseAddress returns a host in the one way that it is spelt, if others could dial it.
func parseAddress(address string) (host string, port int, err error) {
	host, digits, _ := net.SplitHostPort(address)
	number, err := strconv.ParseUint(digits, 10, 16)
	if err != nil || host == "" || number == 0 {
		return "", 0, errors.New("it is not a host and port such as 10.1.0.11:7400")
	}
	ip, err := netip.ParseAddr(host)
	if err != nil {
		if host, err = ParseDomain(host); err != nil {
			return "", 0, fmt.Errorf("its host is no IP address, and %w", err)
		}
		return host, int(number), nil
	}
	switch ip = ip.Unmap(); {
	case ip.IsUnspecified():
		return "", 0, errors.New(`nobody can dial it. Give the one at which others reach this machine; to listen on all, set "listen" in config.json`)
	case ip.IsMulticast(), ip == netip.AddrFrom4([4]byte{255, 255, 255, 255}):
		return "", 0, errors.New("it is not that of one machine")
	}
	return ip.String(), int(number), nil
}

// CheckAddresses says why a region's nodes could never meet each other, or be told from another region's.
func CheckAddresses(region *charter.Region, network []charter.Region) error {
	holder := map[string]charter.NodeID{}
	for _, node := range region.Machines() {
		for _, address := range []string{node.API, node.Peer, node.Link} {
			host, port, err := parseAddress(address)
			if err != nil {
				return fmt.Errorf("node %d of %s has the address %q: %w", node.ID, region.Name, address, err)
			}
			address = net.JoinHostPort(host, strconv.Itoa(port))
			if other, taken := holder[address]; taken && other != node.ID {
				return fmt.Errorf("nodes %d and %d of %s both have the address %s, since each takes three ports in a row", other, node.ID, region.Name, address)
			}
			holder[address] = node.ID
		}
		if first := region.Nodes[0]; isLocal(node) != isLocal(first) {
			return fmt.Errorf("nodes %d and %d of %s have the addresses %s and %s, of which one leads each machine back to itself", first.ID, node.ID, region.Name, first.Peer, node.Peer)
		}
		for _, other := range network {
			if other.ID != region.ID && slices.ContainsFunc(other.Nodes, func(n charter.Node) bool { return n.Link == node.Link }) {
				return fmt.Errorf("%s and %s both have a node at the address %s, so no link could tell them apart", region.Name, other.Name, node.Link)
			}
		}
	}
	return nil
}

// IsRehearsal reports whether a node's settings say so, or no other machine can reach its region.
func (c Config) IsRehearsal(region *charter.Region) bool {
	return c.Rehearsal || !slices.ContainsFunc(region.Nodes, func(node charter.Node) bool { return !isLocal(node) })
}

func isLocal(node charter.Node) bool {
	host, _, _ := parseAddress(node.Peer)
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}
