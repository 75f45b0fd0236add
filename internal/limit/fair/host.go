package fair

import (
	"net"
	"net/netip"
)

// A Host names a caller who has yet to prove any key: an IPv4 address, or an IPv6
// network, since one machine may use every address of that.
type Host netip.Prefix

// HostOf returns the host at the other end of a connection.
func HostOf(conn net.Conn) Host {
	remote, _ := conn.RemoteAddr().(*net.TCPAddr)
	return HostAt(remote.AddrPort().Addr())
}

// HostAt returns the host that has an address.
func HostAt(address netip.Addr) Host {
	address = address.Unmap()
	network, _ := address.Prefix(min(address.BitLen(), 64))
	return Host(network)
}
