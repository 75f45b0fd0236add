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
	var turns memberTurns
	if _, got := turns.since(totalsOf); got != 50*time.Millisecond {
		t.Errorf("members are said to wait %v", got)
	}
	totals[schedule.Payment] = schedule.Totals{Done: 1500, Waited: 2 * time.Second}
	if served, got := turns.since(totalsOf); !served || got != 2*time.Millisecond {
		t.Errorf("with only payments since, they are said to wait %v", got)
	}
	totals[schedule.Read] = schedule.Totals{Done: 2, Waited: 2 * time.Hour}
	if served, got := turns.since(totalsOf); served || got != 0 {
		t.Errorf("a read passes for a payment, which waited %v", got)
	}
}
