package node

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/internal/limit/schedule"
)

func TestABackupIsPacedOnlyAmongPhonesWhateverTheSizeOfItsWrites(t *testing.T) {
	const steps = 8
	backup := bytes.Repeat([]byte("rows"), steps*backupStepBytes/4)
	for crowded, rests := range map[bool]int{false: 0, true: steps} {
		for _, size := range []int{1000, len(backup)} {
			synctest.Test(t, func(t *testing.T) {
				var written bytes.Buffer
				yields, began := 0, time.Now()
				n := &Node{config: Config{brake: &schedule.Brake{Pressed: func() bool { yields++; return false }}}}
				n.config.Processor.Crowded = func() bool { return crowded }
				to := n.paced(&written)
				for some := range slices.Chunk(backup, size) {
					to.Write(some)
				}
				if took := time.Since(began); took != time.Duration(rests)*backupRest || yields != rests || !bytes.Equal(written.Bytes(), backup) {
					t.Errorf("crowded %v, in writes of %d: %d bytes took %v and %d yields", crowded, size, written.Len(), took, yields)
				}
			})
		}
	}
}
