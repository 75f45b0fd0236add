package node

import (
	"io"
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/limit/schedule"
)

// newBrake lets imports pause first, which is enough to end most queues.
func newBrake(processor consensus.Processor, cores *schedule.Turns) *schedule.Brake {
	return &schedule.Brake{Pressed: func() bool {
		return processor.Collecting != nil && processor.Collecting() || cores.Dials.Standing() > 2*congestedAfter
	}}
}

// Among phones a backup rests after each step, and so makes at most 64 MiB a second. That is over twice as fast as
// a flood fills volumes. Unpaced, it takes more of the cores than phones leave: see journal/worst-window.md.
const (
	backupStepBytes = 256 << 10
	backupRest      = 4 * time.Millisecond
)

// A pacedBackup is where a backup is written. It is checked and encrypted as it goes, so all of that waits too.
type pacedBackup struct {
	to      io.Writer
	crowded func() bool
	yield   func()
	// unrested is the bytes since the last step ended.
	unrested int
}

func (n *Node) paced(to io.Writer) io.Writer {
	if n.config.Processor.Crowded == nil {
		return to
	}
	return &pacedBackup{to: to, crowded: n.config.Processor.Crowded, yield: n.config.brake.Yield}
}

func (b *pacedBackup) Write(data []byte) (int, error) {
	for b.unrested += len(data); b.unrested >= backupStepBytes; b.unrested -= backupStepBytes {
		if b.crowded() {
			time.Sleep(backupRest)
			b.yield()
		}
	}
	return b.to.Write(data)
}
