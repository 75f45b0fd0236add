package courier

import (
	"crypto/tls"
	"net"
	"time"

	"kestrelsound.coop/islandline/charter"
)

// A thin terminal shakes hands with X25519 alone, which is how parcels are sealed. ML-KEM would
// double the bytes of a handshake and the packets that must not be lost. Its callers see which
// was chosen, and so learn to spare it.

const (
	thinBitsPerSecond = 256_000
	// thinPatience outlasts two hundred peers' calling a thin terminal at once.
	thinPatience = time.Minute
)

func (c Config) isThin() bool { return c.BitsPerSecond > 0 && c.BitsPerSecond <= thinBitsPerSecond }

// patienceWith is longer for a call that begins at a thin terminal with many links, where replies queue behind their cargo.
func (c *Courier) patienceWith(p *peer, node charter.NodeID) time.Duration {
	if c.config.isThin() && c.isCrowded.Load() {
		return max(thinPatience, p.patience.with(node))
	}
	return p.patience.with(node)
}

// silenceOf does not take a thin terminal's own losses for a closed window, while its many other links are
// heard. To hang up and call again would cost more than the packets that were lost, and so lose more.
func (c *Courier) silenceOf(conn net.Conn) silence {
	s := silenceOf(conn)
	s.congested = c.config.isThin() && c.isCrowded.Load() && c.terminal.heardWithin(outageAfter/3)
	return s
}

// noteThinness takes a line that this node has called.
func (c *Courier) noteThinness(p *peer, l *line) {
	if c.config.isThin() || l.ConnectionState().CurveID != tls.X25519 {
		return
	}
	p.thin.Store(true)
	p.patience.least = thinPatience
	if socket, isTCP := l.meter.Conn.(*net.TCPConn); isTCP {
		_ = socket.SetKeepAliveConfig(keepAlive(max(keepAliveAfter, c.paceOf(p).probeInterval(c.node.Charter()))))
	}
}

// paceOf returns the configuration of the thinner end of a link, as far as that is known.
func (c *Courier) paceOf(p *peer) Config {
	if p.thin.Load() {
		return Config{BitsPerSecond: thinBitsPerSecond / 2}
	}
	return c.config
}
