package sim

import (
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
)

// processor returns a core that is full for one second in every eight, and a different one
// on each node. So bulk is unpaced at some times, paced at others, and held to a trickle at the rest.
func (m *member) processor() consensus.Processor {
	var used time.Duration
	readAt := m.now
	isFull := func() bool { return m.now/second%8 == int64(m.id)%8 }
	read := func() time.Duration {
		if isFull() {
			used += time.Duration(m.now-readAt) * time.Millisecond
		}
		readAt = m.now
		return used
	}
	members := func() (served bool, wait time.Duration) { return isFull(), 0 }
	return consensus.Processor{Cores: 1, Used: read, Members: members}
}
