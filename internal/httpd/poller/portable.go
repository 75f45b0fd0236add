package poller

import (
	"errors"
	"net"
	"sync"
	"time"
)

// A portable is a Source for any listener. Goroutines wait in its place, and post what they find.
type portable struct {
	listeners []net.Listener
	accepting sync.WaitGroup
	bell      chan struct{}
	// arrivals has no more room than this, so that connections wait in the kernel while the loop is busy.
	arrivals chan Event
	stopped  chan struct{}

	mu     sync.Mutex
	events []Event
}

func newPortable(listeners []net.Listener) *portable {
	p := &portable{listeners: listeners, bell: make(chan struct{}, 1), arrivals: make(chan Event, 1), stopped: make(chan struct{})}
	for _, listener := range listeners {
		p.accepting.Go(func() { p.accept(listener) })
	}
	return p
}

func (p *portable) accept(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		event := Event{Err: err}
		if err == nil {
			from, _ := conn.RemoteAddr().(*net.TCPAddr)
			event = Event{Accepted: newPumped(p, conn), From: from.AddrPort()}
		}
		select {
		case p.arrivals <- event:
			p.Wake()
		case <-p.stopped:
			event.discard()
			return
		}
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(acceptPause)
		}
	}
}

func (e Event) discard() {
	if e.Accepted != nil {
		e.Accepted.Close()
	}
}

func (p *portable) post(event Event) {
	p.mu.Lock()
	p.events = append(p.events, event)
	p.mu.Unlock()
	p.Wake()
}

func (p *portable) Run(beat func() Next) {
	for next := beat(); next != Stop; next = beat() {
		if next == Rest {
			<-p.bell
		}
	}
}

func (p *portable) Poll() (events []Event, more bool) {
	p.mu.Lock()
	events, p.events = p.events, nil
	p.mu.Unlock()
	select {
	case arrival := <-p.arrivals:
		return append(events, arrival), true
	default:
		return events, false
	}
}

func (p *portable) Wake() {
	select {
	case p.bell <- struct{}{}:
	default:
	}
}

func (p *portable) StopAccepting() {
	close(p.stopped)
	for _, listener := range p.listeners {
		listener.Close()
	}
	p.accepting.Wait()
	select {
	case arrival := <-p.arrivals:
		arrival.discard()
	default:
	}
}
