package replica

import (
	"bytes"
	"slices"
	"sync"

	"kestrelsound.coop/islandline/certificate"
)

// An opened is a slice with its buffers, which are used again.
type opened struct {
	certificate.Slice
	// copied is what a screened slice was read from, since it outlasts its caller's bytes.
	copied []byte
}

var spareSlices = sync.Pool{New: func() any { return new(opened) }}

// screened has the slices that this replica has lately verified and passed whole, and so will soon meet in the log.
type screened struct {
	mu     sync.Mutex
	slices []*opened // oldest first
}

// maxScreened is the full slices that a node has on their way to the log: eight entries of three. Each takes about 600 kB.
// One that is forgotten is only verified again.
const maxScreened = 24

func (s *screened) keep(slice *opened) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.slices) == maxScreened {
		spareSlices.Put(s.slices[0])
		s.slices = slices.Delete(s.slices, 0, 1)
	}
	s.slices = append(s.slices, slice)
}

// take gives up the slice that has exactly these bytes, or returns nil.
func (s *screened) take(raw []byte) *opened {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, slice := range s.slices {
		if bytes.Equal(slice.copied, raw) {
			s.slices = slices.Delete(s.slices, i, i+1)
			return slice
		}
	}
	return nil
}
