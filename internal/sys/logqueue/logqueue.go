// Package logqueue keeps a service from depending on whoever reads its log.
package logqueue

import (
	"io"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// queuedLines are kept for a reader that has stalled. Later ones are dropped.
	queuedLines = 4096
	// writeTimeout is well under the 60 ms of silence for which a leader is deposed.
	writeTimeout = 20 * time.Millisecond
	flushTimeout = 2 * time.Second
)

// A Writer passes lines on in order, and never fails. While its reader keeps up, a line has been
// written when Write returns, so a crash loses none. Otherwise only the first line waits, and briefly.
type Writer struct {
	queue   chan line
	stalled atomic.Bool // from a write that timed out until the queue is empty
	dropped atomic.Uint64
}

type line struct {
	text    []byte
	written chan struct{}
}

// New returns a Writer that lasts as long as the process. Once a reader has caught up,
// reportDropped is told how many lines it missed, and may write to it.
func New(to io.Writer, reportDropped func(lines uint64)) *Writer {
	w := &Writer{queue: make(chan line, queuedLines)}
	go func() {
		for next := range w.queue {
			if len(next.text) > 0 {
				_, _ = to.Write(next.text) // There is nowhere to report it.
			}
			if len(w.queue) == 0 {
				if lines := w.dropped.Swap(0); lines > 0 {
					reportDropped(lines)
				}
				w.stalled.Store(false)
			}
			close(next.written)
		}
	}()
	return w
}

func (w *Writer) Write(text []byte) (int, error) {
	next, stalled := line{slices.Clone(text), make(chan struct{})}, w.stalled.Load()
	select {
	case w.queue <- next:
	default:
		w.dropped.Add(1)
		return len(text), nil
	}
	if !stalled {
		select {
		case <-next.written:
		case <-time.After(writeTimeout):
			w.stalled.Store(true)
		}
	}
	return len(text), nil
}

// Flush gives the reader a moment to take what is queued, before the process ends.
func (w *Writer) Flush() {
	end, timeout := line{written: make(chan struct{})}, time.After(flushTimeout)
	select {
	case w.queue <- end:
	case <-timeout:
		return
	}
	select {
	case <-end.written:
	case <-timeout:
	}
}
