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
	"kestrelsound.coop/islandline/internal/lobby"
)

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

// accept judges a dial by what the kernel knows of it, before anything is spent on it. It does
// not parse the hello. Whoever hides that it is hedging gains only what any first dial has.
func (s *Server) accept(socket net.Conn) {
	room := hellos.Get().(*[ordinaryHelloBytes]byte)
	defer hellos.Put(room)
	hello, waited := peek(socket, room[:])
	host := lobby.HostOf(socket)
	if name := s.config.HedgeName; name != "" && bytes.Contains(hello, []byte(name)) {
		if s.door.refusesHedge(host, waited) {
			socket.Close() // With its hello unread that is a reset, which leaves the kernel nothing to keep.
			return
		}
		waited += headStart
	}
	s.mu.Lock()
	if s.closing.Err() != nil {
		s.mu.Unlock()
		socket.Close()
		return
	}
	c := s.newConn(socket, host)
	s.mu.Unlock()
	s.connections.Sideline(c.seat) // until its turn, so that a backlog displaces nobody who is paying
	c.greeting.arrived = len(hello)
	c.greeting.dial = dial{host: host, came: s.door.now() - waited}
	s.workers.run(c.greet)
}
