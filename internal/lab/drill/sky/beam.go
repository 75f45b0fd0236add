package sky

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A beam is one direction of one dish: a rate, a drop-tail queue before it, and a delay after.
type beam struct {
	bitsPerSecond int64
	delay         time.Duration
	inFlight      chan packet
	carried       atomic.Uint64

	mu        sync.Mutex
	busyUntil time.Time
}

func (b *beam) init(bitsPerSecond int64, delay time.Duration) {
	b.bitsPerSecond = bitsPerSecond
	b.delay = delay
	b.inFlight = make(chan packet, 1<<14)
}

func (b *beam) send(p packet) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	queued := max(0, b.busyUntil.Sub(now))
	if queued > longestQueue || len(b.inFlight) == cap(b.inFlight) {
		return
	}
	b.busyUntil = now.Add(queued + time.Duration(8*len(p.data))*time.Second/time.Duration(b.bitsPerSecond))
	b.carried.Add(uint64(len(p.data)))
	p.due = b.busyUntil.Add(b.delay)
	b.inFlight <- p
}

func (b *beam) run(ctx context.Context, arrive func(packet)) {
	for {
		select {
		case p := <-b.inFlight:
			time.Sleep(time.Until(p.due))
			arrive(p)
		case <-ctx.Done():
			return
		}
	}
}
