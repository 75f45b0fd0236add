package httpd

import (
	"crypto/tls"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"github.com/pires/go-proxyproto"
)

// proxyHeaderTime is how long the accepting of connections may wait for one's header. A proxy
// sends it first and whole, and the kernel keeps a connection back until something has come.
const proxyHeaderTime = 250 * time.Millisecond

// FromProxies turns a listener into one for proxies that have ended TLS. It takes only their
// connections, each of which must begin by naming its client in the PROXY protocol.
// A Server adds no TLS to those, and holds each client to the usual limits.
func FromProxies(listener net.Listener, proxies []netip.Addr) net.Listener {
	q, several := listener.(queues)
	if !several {
		return proxyListener{listener, proxies}
	}
	var all []net.Listener
	for _, queue := range q.all {
		all = append(all, proxyListener{queue, proxies})
	}
	return queues{all[0], all}
}

type proxyListener struct {
	net.Listener
	proxies []netip.Addr
}

func (l proxyListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if taken, ok := l.take(socket.(tcpSocket)); ok {
			return taken, nil
		}
		socket.Close()
	}
}

type tcpSocket interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

// take reads nothing from a stranger.
func (l proxyListener) take(socket tcpSocket) (p proxied, ok bool) {
	from := socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	if !slices.Contains(l.proxies, from) {
		return p, false
	}
	required := proxyproto.WithPolicy(proxyproto.REQUIRE)
	p = proxied{proxyproto.NewConn(socket, required, proxyproto.SetReadHeaderTimeout(proxyHeaderTime)), socket}
	_, byTCP := p.RemoteAddr().(*net.TCPAddr)
	return p, byTCP && p.ProxyHeader() != nil
}

// A proxied socket gives its client's address as the remote one.
type proxied struct {
	*proxyproto.Conn
	socket tcpSocket
}

func (p proxied) SyscallConn() (syscall.RawConn, error) { return p.socket.SyscallConn() }

// A session is a connection as HTTP sees it: TLS, or what stands for that behind a proxy.
type session interface {
	net.Conn
	Handshake() error
	ConnectionState() tls.ConnectionState
	CloseWrite() error
}

func (c *conn) newSession() session {
	if from, ok := c.Conn.(proxied); ok {
		return plainSession{c, from}
	}
	return tls.Server(c, c.server.tls)
}

type plainSession struct {
	*conn
	from proxied
}

// Handshake has nothing to compute. It still takes its turn, which is how newcomers are admitted.
func (s plainSession) Handshake() error {
	s.keyExchange.over = true
	return s.awaitCore()
}

// ConnectionState gives only the protocol that the proxy agreed on.
func (s plainSession) ConnectionState() (state tls.ConnectionState) {
	fields, _ := s.from.ProxyHeader().TLVs() // If they are unreadable, it speaks HTTP/1.1.
	for _, field := range fields {
		if field.Type == proxyproto.PP2_TYPE_ALPN {
			state.NegotiatedProtocol = string(field.Value)
		}
	}
	return state
}

// Read has no buffers of TLS to count.
func (s plainSession) Read(into []byte) (int, error) {
	n, err := s.from.Read(into)
	s.charge(n)
	return n, err
}

func (s plainSession) CloseWrite() error { return s.from.socket.CloseWrite() }
