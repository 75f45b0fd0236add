package audit

import (
	"bytes"
	"runtime"
	"slices"
	"sync"

	"kestrelsound.coop/islandline/order"
)

const signatureBatch = 256

// signatures are most of a deep audit's work, so they are checked on all cores.
type signatures struct {
	batch   []*order.Signed
	batches chan []*order.Signed
	workers sync.WaitGroup

	mu     sync.Mutex
	forged []*order.Signed
}

func checkSignatures() *signatures {
	s := &signatures{batches: make(chan []*order.Signed)}
	for range runtime.GOMAXPROCS(0) {
		s.workers.Go(s.work)
	}
	return s
}

func (s *signatures) add(signed *order.Signed) {
	if s.batch = append(s.batch, signed); len(s.batch) == signatureBatch {
		s.batches <- s.batch
		s.batch = nil
	}
}

func (s *signatures) work() {
	for batch := range s.batches {
		for i, err := range order.VerifyAll(batch) {
			if err != nil {
				s.mu.Lock()
				s.forged = append(s.forged[:min(len(s.forged), maxFindings)], batch[i])
				s.mu.Unlock()
			}
		}
	}
}

// finish returns the orders whose signatures are false.
func (s *signatures) finish() []*order.Signed {
	s.batches <- s.batch
	close(s.batches)
	s.workers.Wait()
	slices.SortFunc(s.forged, func(a, b *order.Signed) int { return bytes.Compare(a.Content(), b.Content()) })
	return s.forged
}
