package httpd

import (
	"sync/atomic"

	"kestrelsound.coop/islandline/internal/httpd/poller"
)

// mostUnclosed is a small part of the files that a node keeps beyond its connections.
const mostUnclosed = 256

// resets are the sockets that a loop has refused. Closing is over a third of what they cost,
// and the loop has only one core, so it leaves that to other goroutines while those keep up.
type resets struct {
	inBeat   []poller.Socket
	unclosed atomic.Int32
}

func (r *resets) add(socket poller.Socket) {
	if r.unclosed.Load() >= mostUnclosed {
		socket.Close()
		return
	}
	r.unclosed.Add(1)
	r.inBeat = append(r.inBeat, socket)
}

// flush ends a beat.
func (r *resets) flush(w *workers) {
	sockets := r.inBeat
	if len(sockets) == 0 {
		return
	}
	r.inBeat = nil
	w.run(func() {
		for _, socket := range sockets {
			socket.Close()
			r.unclosed.Add(-1)
		}
	})
}
