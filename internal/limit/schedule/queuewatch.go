package schedule

import (
	"sync"
	"time"
)

// A QueueWatch tells how long a queue has gone without being empty. The zero value is ready for use.
type QueueWatch struct {
	mu      sync.Mutex
	waiting int
	since   time.Time
}

// Enter notes that one more waits. Leave must follow.
func (w *QueueWatch) Enter() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.waiting == 0 {
		w.since = time.Now()
	}
	w.waiting++
}

// Leave notes that one waits no longer.
func (w *QueueWatch) Leave() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waiting--
}

// Standing returns the time since the queue was last empty.
func (w *QueueWatch) Standing() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.waiting == 0 {
		return 0
	}
	return time.Since(w.since)
}
