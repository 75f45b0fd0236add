package sim

import (
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
)

// processor returns a core that is full for one second in every eight, and a different one
// on each node. So bulk is unpaced at some times, and at others held to its least rate.
func (m *member) processor() consensus.Processor {
	var used time.Duration
	readAt := m.now
	read := func() time.Duration {
		if m.now/second%8 == int64(m.id)%8 {
			used += time.Duration(m.now-readAt) * time.Millisecond
		}
		readAt = m.now
		return used
	}
	return consensus.Processor{Cores: 1, Used: read, Serving: read}
}
