package httpd

import (
	"crypto/tls"
	"errors"
	"runtime"
	"time"

	"kestrelsound.coop/islandline/internal/httpd/poller"
	"kestrelsound.coop/islandline/internal/limit/schedule"
)

// maxHandshakeBytes is several times what a browser sends in a handshake.
const maxHandshakeBytes = 16 << 10

// mayHaveLeftAfter is when it becomes worth asking the kernel whether a dial's client has hung up.
const mayHaveLeftAfter = time.Second

var (
	errLongHandshake = errors.New("the handshake is too long")
	errRefused       = errors.New("the door had no turn for it")
	errGaveUp        = errors.New("the client had given up before its turn")
)

// A keyExchange is a handshake up to the server's signature, which ends its costly part. It
// computes between a read and the next read or write, and holds a turn only meanwhile, so
// a slow client holds none.
type keyExchange struct {
	dial dial
	// arrived is how many bytes could be read without waiting, when it was accepted.
	arrived, bytes int
	over           bool
	// While it has a turn it has its place in admission control too.
	turn *schedule.Turn
}

func (s *Server) newTLS() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		NextProtos: []string{"http/1.1", "h2"}, // The server's order decides.
		// A ticket saves no key exchange, and works only at the node that gave it.
		SessionTicketsDisabled: true,
		// Otherwise a new connection's first pages are cut into a write for each packet.
		DynamicRecordSizingDisabled: true,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			hello.Conn.(*conn).keyExchange.over = true
			return s.config.Certificate()
		},
	}
}

// start begins a connection's life.
func (c *conn) start() {
	err := c.handshake()
	if err != nil {
		c.server.config.Log.Debug("a handshake failed", "from", c.RemoteAddr(), "error", err)
		c.Close()
		return
	}
	c.footprint.withheld = 0
	if c.tls.ConnectionState().NegotiatedProtocol == "h2" {
		c.giveToHTTP2()
		return
	}
	c.hold(0)
	c.park() // A dial that its page has given up never brings a request.
}

func (c *conn) handshake() error {
	defer c.leaveCore()
	if c.keyExchange.arrived > 0 { // Nothing is read before its turn, so a dial that waits holds little.
		if err := c.awaitCore(); err != nil {
			return err
		}
	}
	c.hold(visitBytes)
	c.SetWriteDeadline(time.Now().Add(headTime))
	if !c.allowRead(headTime) {
		return c.server.closing.Err()
	}
	return c.tls.Handshake()
}

// awaitCore begins a turn by letting all else run that can. What connections have been let in
// to do waits in Go's scheduler, where no queue of ours sees it, and this is its backpressure.
func (c *conn) awaitCore() (err error) {
	g, admission := &c.keyExchange, c.server.admission
	if g.turn != nil {
		return nil
	}
	asked := admission.now()
	if g.bytes > g.arrived {
		g.dial.came = asked // These bytes are new.
	}
	if err := c.awaitPlace(); err != nil {
		return err
	}
	job := schedule.Job{Class: schedule.Handshake, Sender: schedule.Sender{Group: c.host}, Waited: admission.now() - asked}
	if g.turn, err = c.server.config.Cores.Acquire(c.ctx, job); err != nil {
		admission.leave()
		return err
	}
	c.server.connections.Touch(c.permit) // It was sidelined until now.
	runtime.Gosched()
	return nil
}

func (c *conn) awaitPlace() error {
	dial, admission := &c.keyExchange.dial, c.server.admission
	waits := !admission.join(dial)
	if waits {
		if err := admission.await(c.ctx, dial); err != nil {
			return err
		}
	}
	if c.server.closing.Err() != nil || admission.now()-dial.came > mayHaveLeftAfter && hasHungUp(c.Conn) {
		admission.leave()
		return errGaveUp
	}
	if waits {
		poller.Yield()
	}
	return nil
}

func (c *conn) Read(into []byte) (int, error) {
	g := &c.keyExchange
	if g.over || g.bytes >= g.arrived { // This read may wait.
		c.leaveCore()
	}
	n, err := c.readSocket(into)
	if g.over || err != nil {
		c.charge(n)
		return n, err
	}
	g.bytes += n
	if g.bytes > maxHandshakeBytes {
		return 0, errLongHandshake
	}
	if excess := g.bytes - ordinaryHelloBytes; excess > 0 {
		c.hold(visitBytes + int64(excess)*helloSwelling)
	}
	if err := c.awaitCore(); err != nil {
		return 0, err
	}
	return n, nil
}

func (c *conn) Write(data []byte) (int, error) {
	c.leaveCore()
	return c.Conn.Write(data)
}

func (c *conn) leaveCore() {
	if g, admission := &c.keyExchange, c.server.admission; g.turn != nil {
		g.turn.Release()
		g.turn = nil
		admission.leave()
	}
}
