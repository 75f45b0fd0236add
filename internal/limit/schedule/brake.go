package schedule

import (
	"sync"
	"time"
)

const (
	// longestHold outlasts a garbage collection, and the queue that it leaves.
	longestHold = 500 * time.Millisecond
	// holdRatio is how many times as long as it has been held the work must then be let run.
	holdRatio = 4
	holdCheck = 10 * time.Millisecond
)

// A Brake holds back work that takes no turns, such as a compaction or a backup, while members
// need all of the cores for a moment. It cannot starve that work, however long they go on needing them.
type Brake struct {
	// Pressed reports whether they do at this instant.
	Pressed func() bool

	mu sync.Mutex
	// spent is how much of longestHold has been used, and holding the answer, as of askedAt.
	spent   time.Duration
	holding bool
	askedAt time.Time
}

// Yield returns when the next step of such work may begin.
func (b *Brake) Yield() { b.YieldUnless(func() bool { return false }) }

// YieldUnless is Yield, for work that may become urgent while it is held.
func (b *Brake) YieldUnless(urgent func() bool) {
	for b.holds(urgent()) {
		time.Sleep(holdCheck)
	}
}

func (b *Brake) holds(isUrgent bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	if elapsed := now.Sub(b.askedAt); b.holding {
		b.spent += elapsed
	} else {
		b.spent = max(b.spent-elapsed/holdRatio, 0)
	}
	b.askedAt = now
	b.holding = !isUrgent && b.spent < longestHold && b.Pressed()
	return b.holding
}
