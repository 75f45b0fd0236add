package server

import (
	"context"
	"net"
	"sync"
	"time"

	"kestrelsound.coop/islandline/internal/httpd"
)

// dialLife is how long a browser repeats a dial that gets no reply.
const dialLife = 30 * time.Second

// A port is the API's, bound before the store is opened. Browsers are still repeating their dials to a machine
// that has been silent. A closed port would send them all to the next address at once, where they pass for new.
type port struct {
	address  string
	listener net.Listener
	// giveUp closes it if the opening takes long, as a migration's does. A closed port then serves members better than a silent one.
	giveUp *time.Timer
	// release returns once the address is free, whoever began it.
	release func() error
}

// holdPort reports no failure, since take will. That of the store's lock says more of a second process.
func holdPort(address string, longest time.Duration) *port {
	p := &port{address: address}
	if listener, err := httpd.Listen(context.Background(), address); err == nil {
		p.listener, p.release = listener, sync.OnceValue(listener.Close)
		p.giveUp = time.AfterFunc(longest, func() { p.release() })
	}
	return p
}

// take hands the listener over, or else makes a new one.
func (p *port) take(ctx context.Context) (net.Listener, error) {
	if held := p.listener; held != nil && p.giveUp.Stop() {
		p.listener = nil
		return held, nil
	}
	p.close()
	return httpd.Listen(ctx, p.address)
}

// close does nothing once the listener has been taken.
func (p *port) close() {
	if p.listener != nil {
		p.giveUp.Stop()
		p.release()
		p.listener = nil
	}
}
