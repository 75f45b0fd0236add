package courier

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/limit/fair"
)

const (
	dialTime = 5 * time.Second
	// These bound a [patience].
	leastPatience = 15 * time.Second
	mostPatience  = 4 * time.Minute
)

// A line is one TLS connection, to or from a node that has proved its key.
type line struct {
	*tls.Conn
	meter *meteredConn
	data  io.Reader // is how Conn is read
	// first is what awaitWord has read and Read has yet to give.
	first []byte
	// region and node hold that key in this node's charter. They are nil for a
	// stranger, who may be a peer with keys from an amendment that one end lacks.
	// Amendments verify alone, so those may pass, and nothing else.
	region *charter.Region
	node   *charter.Node
	// hangUp closes the line, at once unless a farewell is being said.
	hangUp context.CancelFunc
	// replying is full while a reply is being written.
	replying chan struct{}
}

// dial calls a node for a few words, which do not queue at the terminal.
func (c *Courier) dial(ctx context.Context, node charter.Node) (*line, error) {
	conn, err := c.connect(ctx, node)
	if err != nil {
		return nil, err
	}
	return c.shakeHands(ctx, &meteredConn{Conn: conn, patience: leastPatience}, tls.Client)
}

// shakeHands returns a line that lasts no longer than ctx.
func (c *Courier) shakeHands(ctx context.Context, meter *meteredConn, side func(net.Conn, *tls.Config) *tls.Conn) (*line, error) {
	l := &line{meter: meter, replying: make(chan struct{}, 1)}
	meter.ctx, l.hangUp = context.WithCancel(ctx)
	context.AfterFunc(meter.ctx, func() { meter.Close() })
	config := charter.MutualTLS(c.tlsSecret, func(key charter.Key) error {
		l.region, l.node = c.node.Charter().NodeWithTLSKey(key)
		return nil
	})
	config.NextProtos = []string{linkProtocol}
	// writeMessage chooses the size of records.
	config.DynamicRecordSizingDisabled = true
	wait := meter.patience
	if c.config.isThin() || meter.peer != nil && meter.peer.thin.Load() {
		config.CurvePreferences, wait = []tls.CurveID{tls.X25519}, max(wait, thinPatience)
	}
	bounded := fair.NewReadLimit(meter)
	l.Conn = side(bounded, config)
	l.data = bounded.Renewing(l.Conn)
	limit := time.AfterFunc(wait, l.hangUp)
	defer limit.Stop()
	err := l.Handshake()
	if err == nil && l.ConnectionState().NegotiatedProtocol != linkProtocol {
		err = errors.New("the other end does not speak " + linkProtocol)
	}
	if err != nil {
		l.hangUp()
		return nil, err
	}
	return l, nil
}

// awaitWord reports whether the other end says anything.
func (l *line) awaitWord() bool {
	limit := time.AfterFunc(leastPatience, l.hangUp)
	defer limit.Stop()
	l.first = make([]byte, 1)
	_, err := io.ReadFull(l.data, l.first)
	return err == nil
}

func (l *line) Read(into []byte) (int, error) {
	if len(l.first) == 0 {
		return l.data.Read(into)
	}
	n := copy(into, l.first)
	l.first = l.first[n:]
	return n, nil
}

// reply writes one message, and may be called beside another.
func (l *line) reply(kind byte, body []byte) error {
	l.replying <- struct{}{}
	defer func() { <-l.replying }()
	return writeMessage(l, kind, body)
}

func (c *Courier) tlsSecret() *charter.Secret {
	if self := c.home().Node(c.node.ID()); self != nil {
		return c.node.Keys().TLSSecret(self.TLSKey)
	}
	return nil
}

// knows reports whether the key at the other end of a line is still in the charter.
func (c *Courier) knows(l *line) bool {
	region, _ := c.node.Charter().NodeWithTLSKey(l.node.TLSKey)
	return region != nil
}

// leadsTo reports whether the other end is a present node of a region.
func (l *line) leadsTo(region charter.RegionID) bool { return l.region != nil && l.region.ID == region }
