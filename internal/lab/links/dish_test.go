package links

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// These are as in the drill's sky. Nothing here stands for TCP's window, so only small messages are true to life.
const (
	packetBytes, headerBytes = 1448, 52
	longestQueue             = 600 * time.Millisecond
	usualLoss, lossless      = 0.01, 0
	firstTimeout             = time.Second
	// Packets arrive together at every grain, since only work at one virtual instant can use several cores.
	grain = 20 * time.Millisecond
)

// A dish is a region's terminal, which all its nodes share.
type dish struct {
	up, down beam
	loss     float64
}

// A beam is one direction of a dish.
type beam struct {
	bitsPerSecond int64

	mu        sync.Mutex
	busyUntil time.Time
	carried   int
}

// send returns how long a packet takes, unless the queue has no room for it.
func (b *beam) send(bytes int) (time.Duration, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	queued := max(0, time.Until(b.busyUntil))
	if queued > longestQueue {
		return 0, false
	}
	queued += time.Duration(8*bytes) * time.Second / time.Duration(b.bitsPerSecond)
	b.busyUntil, b.carried = time.Now().Add(queued), b.carried+bytes
	return queued, true
}

func (b *beam) bytes() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.carried
}

type way struct{ from, to *dish }

// carry sends each packet until it gets through, or nobody waits for it.
func (w way) carry(bytes int, unwanted <-chan struct{}) <-chan time.Time {
	arrived := make(chan time.Time, 1)
	var left atomic.Int64
	left.Store(int64(bytes/packetBytes + 1))
	for ; bytes >= 0; bytes -= packetBytes {
		go func(bytes int) {
			for timeout := firstTimeout; !w.try(bytes); timeout *= 2 {
				select {
				case <-time.After(timeout):
				case <-unwanted:
					return
				}
				if timeout > time.Minute {
					return
				}
			}
			w.to.up.send(headerBytes) // Its acknowledgement.
			w.from.down.send(headerBytes)
			if left.Add(-1) == 0 {
				arrived <- time.Now()
			}
		}(min(bytes, packetBytes) + headerBytes)
	}
	return arrived
}

func (w way) try(bytes int) bool {
	queued, fits := w.from.up.send(bytes)
	if !fits || rand.Float64() < w.from.loss {
		return false
	}
	time.Sleep(queued + satelliteDelay)
	queued, fits = w.to.down.send(bytes)
	time.Sleep(time.Until(time.Now().Add(queued + grain/2).Round(grain)))
	return fits
}
