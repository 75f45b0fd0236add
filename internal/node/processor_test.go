package node

import (
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/limit/schedule"
)

func TestManyQuickTurnsDoNotHideTheWaitOfHandshakes(t *testing.T) {
	totals := map[schedule.Class]schedule.Totals{
		schedule.Payment:   {Done: 1000, Waited: time.Second},
		schedule.Handshake: {Done: 10, Waited: 500 * time.Millisecond},
		schedule.Read:      {Done: 1, Waited: time.Hour},
	}
	totalsOf := func(class schedule.Class) schedule.Totals { return totals[class] }
	var waits memberWaits
	if got := waits.longestMean(totalsOf); got != 50*time.Millisecond {
		t.Errorf("members are said to wait %v", got)
	}
	totals[schedule.Payment] = schedule.Totals{Done: 1500, Waited: 2 * time.Second}
	if got := waits.longestMean(totalsOf); got != 2*time.Millisecond {
		t.Errorf("with only payments since, they are said to wait %v", got)
	}
}
