// Package transport connects the nodes of one region over mutual TLS.
//
// Everything on a connection is a frame: a four-byte length and that many
// bytes. The first frame is a version and a [Purpose]. Each node
// dials one lasting connection to each peer for its messages, which may be lost,
// and others for work that must not hold those up.
package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"kestrelsound.coop/islandline/internal/limit/fair"
)

const (
	version      = 12
	setupTimeout = 2 * time.Second
	// maxHelloBytes leaves room to see that a hello is of another version.
	maxHelloBytes = 1 << 10
	// maxStrangers bounds the connections that have yet to say who they are. The host with most gives way.
	maxStrangers = 256
)

// A Purpose says what a connection is for. Values other than Messages mean what
// the Handler takes them to.
type Purpose byte

// Messages is the purpose of the connections that Send uses.
const Messages Purpose = 0

// Config says how to reach and recognise peers.
type Config struct {
	// Listener accepts plain TCP. Close closes it.
	Listener net.Listener
	// Server must require a certificate of clients. Whose it is, Identify decides.
	Server    *tls.Config
	Strangers Strangers
	// Identify names the peer that a connection has proved to be from. It is asked again
	// from time to time, at both ends, so that a withdrawn key stops working.
	Identify func(tls.ConnectionState) (id uint64, ok bool)
	// Locate is asked at every dial. The configuration must accept only that peer.
	Locate func(id uint64) (address string, client *tls.Config, ok bool)
}

// A Handler takes what arrives. Its methods are called concurrently.
type Handler interface {
	// Receive may keep the messages, but not the slice of them. An error ends
	// the connection.
	Receive(from uint64, messages [][]byte) error
	// Disconnected reports that the connection carrying a peer's messages ended.
	Disconnected(from uint64)
	// Serve has a connection of another purpose until it returns.
	Serve(from uint64, purpose Purpose, conn *Conn)
}

// A Transport is one node's end of its connections.
type Transport struct {
	config  Config
	handler Handler
	logger  *slog.Logger
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	links   map[uint64]*link
	inbound map[uint64]*Conn
}

// New returns a Transport that accepts nothing until Start.
func New(config Config, handler Handler, logger *slog.Logger) *Transport {
	t := &Transport{config: config, handler: handler, logger: logger, links: map[uint64]*link{}, inbound: map[uint64]*Conn{}}
	t.ctx, t.stop = context.WithCancel(context.Background())
	return t
}

// Start begins accepting connections.
func (t *Transport) Start() { t.running.Go(t.accept) }

// Close ends every connection, and returns when the Handler is no longer in use.
func (t *Transport) Close() {
	t.mu.Lock()
	t.stop()
	t.mu.Unlock()
	t.config.Listener.Close()
	t.running.Wait()
}

func (t *Transport) accept() {
	strangers := fair.New[fair.Host](maxStrangers, maxStrangers)
	for {
		raw, err := t.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) || err != nil && !t.pause(100*time.Millisecond, nil) {
			return
		} else if err != nil {
			continue
		}
		permit := strangers.Enter(fair.HostOf(raw), 1, func() { raw.Close() })
		t.running.Go(func() { t.serve(raw, func() { strangers.Leave(permit) }) })
	}
}

func (t *Transport) serve(raw net.Conn, greeted func()) {
	conn := newConn(t.ctx, raw, func(under net.Conn) *tls.Conn { return tls.Server(under, tuned(t.config.Server)) })
	defer conn.Close()
	from, purpose, err := t.greet(conn)
	greeted()
	switch {
	case err != nil:
		t.logger.Debug("refused a connection", "from", raw.RemoteAddr(), "error", err)
	case purpose == forStrangers: // It has been answered, while it still counted as one.
	case purpose == Messages:
		t.listen(from, conn)
	default:
		t.handler.Serve(from, purpose, conn)
	}
}

func (t *Transport) greet(conn *Conn) (from uint64, purpose Purpose, err error) {
	conn.SetTimeout(setupTimeout)
	defer conn.SetTimeout(0)
	if err := conn.tls.Handshake(); err != nil {
		return 0, 0, err
	}
	hello, err := conn.readFrame(maxHelloBytes)
	if err != nil {
		return 0, 0, err
	}
	if bytes.Equal(hello, []byte{version, byte(forStrangers)}) {
		return 0, forStrangers, t.answerStranger(conn)
	}
	from, ok := t.config.Identify(conn.tls.ConnectionState())
	if !ok {
		return 0, 0, errors.New("it is not from a node of this region")
	}
	if len(hello) != 2 || hello[0] != version {
		t.logger.Warn("a peer speaks another version of the protocol", "peer", from)
		return 0, 0, errors.New("unknown version")
	}
	conn.peer = t.keyOf(conn)
	return from, Purpose(hello[1]), nil
}

// Dial opens a connection that the peer's Handler will serve.
func (t *Transport) Dial(ctx context.Context, to uint64, purpose Purpose) (*Conn, error) {
	address, client, ok := t.config.Locate(to)
	if !ok {
		return nil, fmt.Errorf("node %d has no known address", to)
	}
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	var dialer net.Dialer
	if purpose == Messages {
		dialer.Control = giveUpOnSilence
	}
	raw, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	conn := newConn(t.ctx, raw, func(under net.Conn) *tls.Conn { return tls.Client(under, tuned(client)) })
	if err = conn.tls.HandshakeContext(ctx); err == nil {
		err = conn.WriteFrame([]byte{version, byte(purpose)})
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("node %d at %s: %w", to, address, err)
	}
	conn.peer = t.keyOf(conn)
	return conn, nil
}

func tuned(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.DynamicRecordSizingDisabled, config.SessionTicketsDisabled = true, true
	return config
}

// pause waits for the time to pass or for wake, and reports whether the
// Transport is still open.
func (t *Transport) pause(d time.Duration, wake <-chan struct{}) bool {
	select {
	case <-time.After(d):
	case <-wake:
	case <-t.ctx.Done():
	}
	return t.ctx.Err() == nil
}
