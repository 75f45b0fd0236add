package transport

import (
	"cmp"
	"errors"
	"time"
)

const (
	writeTimeout = 3 * time.Second
	firstRedial  = 20 * time.Millisecond
	lastRedial   = 500 * time.Millisecond
)

// A link carries this node's messages to one peer.
type link struct {
	to     uint64
	queue  queue
	filled chan struct{} // the queue has messages
	redial chan struct{} // the peer has been heard from, so it is up
}

// A Message can append its bytes to a buffer.
type Message interface{ Append([]byte) []byte }

// Send queues a message, or loses it. It never waits, and does not keep m.
func (t *Transport) Send(to uint64, m Message) {
	l := t.link(to)
	l.queue.add(m)
	signal(l.filled)
}

func (t *Transport) link(to uint64) *link {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.links[to]
	if l == nil {
		l = &link{to: to, filled: make(chan struct{}, 1), redial: make(chan struct{}, 1)}
		t.links[to] = l
		if t.ctx.Err() == nil {
			t.running.Go(func() { t.maintain(l) })
		}
	}
	return l
}

func (t *Transport) maintain(l *link) {
	var reported bool
	for wait := firstRedial; ; wait = min(2*wait, lastRedial) {
		conn, err := t.Dial(t.ctx, l.to, Messages)
		if began := time.Now(); err == nil {
			err = t.pump(l, conn)
			if time.Since(began) > lastRedial {
				wait, reported = firstRedial, false
			}
		}
		if !reported && t.ctx.Err() == nil {
			t.logger.Info("a peer is out of reach", "peer", l.to, "error", err)
			reported = true
		}
		l.queue.take(nil)
		if !t.pause(wait, l.redial) {
			return
		}
		// A node that has left the region gets no messages, and so no dials.
		select {
		case <-l.filled:
			signal(l.filled)
		case <-t.ctx.Done():
		}
	}
}

var errHungUp = errors.New("it hung up: it is stopping, or its charter does not name this node")

// pump writes the queue until the connection fails. All that gathers during
// one write leaves in the next.
func (t *Transport) pump(l *link, conn *Conn) error {
	defer conn.Close()
	conn.socket.patience = writeTimeout
	closed := make(chan error, 1)
	t.running.Go(func() {
		// The peer sends nothing this way, so TLS has nothing to answer.
		_, err := conn.socket.Read(make([]byte, 1))
		closed <- cmp.Or(err, errHungUp)
	})
	var pages []*page
	for {
		select {
		case err := <-closed:
			return err
		case <-l.filled:
		}
		pages = l.queue.take(pages)
		for _, p := range pages {
			if err := conn.write(p.frames); err != nil {
				return err
			}
			p.free()
		}
	}
}

// listen hands over a peer's messages, as many at a time as have arrived.
func (t *Transport) listen(from uint64, conn *Conn) {
	signal(t.link(from).redial)
	t.mu.Lock()
	if old := t.inbound[from]; old != nil {
		old.Close()
	}
	t.inbound[from] = conn
	t.mu.Unlock()

	t.deliver(from, conn)

	t.mu.Lock()
	replaced := t.inbound[from] != conn
	t.mu.Unlock()
	if !replaced && t.ctx.Err() == nil {
		t.handler.Disconnected(from)
	}
}

func (t *Transport) deliver(from uint64, conn *Conn) {
	const mostAtOnce = 64
	var messages [][]byte
	for {
		frame, err := conn.ReadFrame()
		if err != nil {
			return
		}
		if messages = append(messages, frame); conn.reader.Buffered() > 0 && len(messages) < mostAtOnce {
			continue
		}
		if err := t.handler.Receive(from, messages); err != nil {
			t.logger.Warn("dropping a peer's connection", "peer", from, "error", err)
			return
		}
		clear(messages)
		messages = messages[:0]
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
