package transport

import (
	"encoding/binary"
	"sync"
)

const (
	// maxQueueBytes of messages wait for one peer; later ones are lost.
	maxQueueBytes = 16 << 20
	// A page takes no more messages once it has pageBytes.
	pageBytes = 256 << 10
)

// A queue holds the messages for one peer, as frames. It is in pages because its
// sender is holding up the whole node: to regrow one buffer of megabytes, in memory
// not touched before, has taken long enough to cost a leader its office.
type queue struct {
	mu    sync.Mutex
	pages []*page
	bytes int
}

type page struct{ frames []byte }

var freePages = sync.Pool{New: func() any { return new(page) }}

func (p *page) free() {
	p.frames = p.frames[:0]
	freePages.Put(p)
}

func (q *queue) add(m Message) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes >= maxQueueBytes {
		return
	}
	if len(q.pages) == 0 || len(q.pages[len(q.pages)-1].frames) >= pageBytes {
		q.pages = append(q.pages, freePages.Get().(*page))
	}
	p := q.pages[len(q.pages)-1]
	start := len(p.frames)
	p.frames = m.Append(append(p.frames, 0, 0, 0, 0))
	binary.BigEndian.PutUint32(p.frames[start:], uint32(len(p.frames)-start-lengthBytes))
	q.bytes += len(p.frames) - start
}

// take empties the queue. It keeps spare, a slice that it gave before.
func (q *queue) take(spare []*page) (pages []*page) {
	clear(spare)
	q.mu.Lock()
	defer q.mu.Unlock()
	pages, q.pages, q.bytes = q.pages, spare[:0], 0
	return pages
}
