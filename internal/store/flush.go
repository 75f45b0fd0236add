package store

import (
	"math/rand/v2"
	"sync"
	"time"
)

// flushes follows the commits from memory to the disk.
type flushes struct {
	mu        sync.Mutex
	unflushed int     // bytes committed since the last flush began
	early     int     // how much sooner than usual the next is due
	running   []flush // oldest first, which is also how they finish
	durable   uint64

	began time.Time // when the last flush did
	reads uint64    // of the id files, since then
}

type flush struct {
	index uint64 // is durable when done is closed
	done  <-chan struct{}
}

func (f *flushes) wrote(bytes int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unflushed += bytes
}

func (f *flushes) restartAt(durable uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unflushed, f.running, f.durable = 0, nil, durable
	f.began, f.reads = time.Now(), 0
}

// collect notes the flushes that have finished. The caller holds f.mu.
func (f *flushes) collect(on *disk) {
	for len(f.running) > 0 {
		select {
		case <-f.running[0].done:
			if on.failure() != nil {
				return // Its manifest may not have been written.
			}
			f.durable, f.running = f.running[0].index, f.running[1:]
		default:
			return
		}
	}
}

// Durable returns an index that survives a power cut. The log up to it may go.
func (s *Store) Durable() uint64 {
	s.flushes.mu.Lock()
	defer s.flushes.mu.Unlock()
	s.flushes.collect(s.disk)
	return s.flushes.durable
}

// Flush returns when all that was applied before the call is durable. It does
// not hold up Apply.
func (s *Store) Flush() error { return s.flushBeyond(0, 0) }

// FlushSoon asks Durable to catch up, and may be called at any rate.
func (s *Store) FlushSoon() {
	s.flushes.mu.Lock()
	s.flushes.collect(s.disk)
	idle := len(s.flushes.running) == 0
	s.flushes.mu.Unlock()
	if idle {
		s.flushBeyond(0, s.config.Memory.sizes().backlog) // A failure stops the store, and the next call reports it.
	}
}

// boundReplay follows each Apply. It starts a flush if a replay would have many reads to make, unless one
// has begun lately: a region that reads so many in less time has a disk that can make them again.
func (s *Store) boundReplay() {
	f, most := &s.flushes, s.config.Memory.sizes().flushReads
	f.mu.Lock()
	f.reads += s.books.ids.TakeReads()
	due := most > 0 && f.reads >= most && time.Since(f.began) >= replayRest
	f.mu.Unlock()
	if due {
		s.FlushSoon()
	}
}

// replayRest is the least time between flushes that reads alone start. Each costs a dozen syncs.
const replayRest = 2 * time.Second

// keepUp starts a flush when one is due, and waits if the disk is far behind.
func (s *Store) keepUp() error {
	sizes := s.config.Memory.sizes()
	return s.flushBeyond(sizes.flushBytes, sizes.backlog)
}

// flushBeyond starts a flush if more than bytes are unflushed, then waits
// until no more than backlog flushes are running.
func (s *Store) flushBeyond(bytes, backlog int) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.users.Done()
	running := s.startFlush(bytes)
	// The pace takes some seconds to rise, and Apply must never wait for that.
	s.disk.trickle.hurry.Store(len(running) > backlog/2)
	if len(running) > backlog {
		select {
		case <-running[len(running)-backlog-1].done:
		case <-s.disk.stopped:
			return s.Err()
		}
	}
	return s.disk.failure()
}

func (s *Store) startFlush(beyond int) (running []flush) {
	f := &s.flushes
	f.mu.Lock()
	defer f.mu.Unlock()
	f.collect(s.disk)
	if f.early == 0 && s.config.Memory.sizes().scatter > 0 {
		f.early = 1 + rand.N(s.config.Memory.sizes().scatter)
	}
	if f.unflushed <= max(0, beyond-f.early) {
		return f.running
	}
	index := s.Applied().Index // Read first: the flush covers at least this.
	done, err := s.disk.db.AsyncFlush()
	if err != nil {
		s.disk.fail(err)
	}
	f.unflushed, f.early, f.running = 0, 0, append(f.running, flush{index, done})
	f.began, f.reads = time.Now(), 0
	return f.running
}
