package httpd

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/internal/httpd/poller"
)

// A phone that waits dials other nodes, and a browser never cancels a dial. So a node that is
// slow for a moment is sent several handshakes for each one that is wanted, and they keep it
// slow. This is the admission control that breaks that loop: each dial is judged by what the
// kernel knows of it, before anything is spent on it.

// lateDial is how long a hello may lie in the kernel before its client is taken to have dialled elsewhere.
const lateDial = 250 * time.Millisecond

// A dial is what is known of a connection when it is accepted.
type dial struct {
	// redial means that its client has most likely dialled elsewhere too.
	redial bool
	// arrived is how many bytes can be read without waiting.
	arrived int
}

// queues are listeners that share one address. Only Serve accepts from them all.
type queues struct {
	net.Listener
	all []net.Listener
}

func (q queues) Close() (err error) {
	for _, listener := range q.all {
		err = errors.Join(err, listener.Close())
	}
	return err
}

// Listen returns a listener that spends as few system calls as it can on each connection.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1, Control: tuneListener} // Every wait has a deadline.
	config.SetMultipathTCP(false)
	first, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	all := append(moreQueues(ctx, config, first), first)
	for i := range all {
		all[i] = poller.Take(all[i])
	}
	return queues{all[0], all}, nil
}

// Serve adds TLS to a listener and serves it. It returns nil after Shutdown.
func (s *Server) Serve(listener net.Listener) error {
	defer context.AfterFunc(s.closing, func() { listener.Close() })()
	all := []net.Listener{listener}
	if q, ok := listener.(queues); ok {
		all = q.all
	}
	var accepting errgroup.Group
	for _, queue := range all {
		accepting.Go(func() error {
			defer listener.Close()
			return s.acceptFrom(queue)
		})
	}
	return accepting.Wait()
}

func (s *Server) acceptFrom(listener net.Listener) error {
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			s.accept(socket)
		case s.closing.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // Most likely the process has no file to spare.
			s.config.Log.Warn("could not accept a connection", "error", err)
			time.Sleep(10 * time.Millisecond)
		}
	}
}

var hellos = sync.Pool{New: func() any { return new([ordinaryHelloBytes]byte) }}

func (s *Server) accept(socket net.Conn) {
	room := hellos.Get().(*[ordinaryHelloBytes]byte)
	defer hellos.Put(room)
	hello, waited := peek(socket, room[:])
	s.mu.Lock()
	if waited > greetingPatience || s.closing.Err() != nil {
		s.mu.Unlock()
		socket.Close() // With its hello unread that is a reset, which leaves the kernel nothing to keep.
		return
	}
	c := s.newConn(socket)
	s.mu.Unlock()
	c.greeting.dial = s.judge(hello, waited)
	if c.greeting.redial {
		s.connections.Retire(c.seat) // until its turn, so that a crowd of them displaces nobody
	}
	s.workers.run(c.greet)
}

// judge does not parse the hello. Whoever hides that it is hedging gains only what any first dial has.
func (s *Server) judge(hello []byte, waited time.Duration) dial {
	name := s.config.HedgeName
	return dial{arrived: len(hello), redial: waited > lateDial || name != "" && bytes.Contains(hello, []byte(name))}
}
