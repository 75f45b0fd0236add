package sim

import (
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
)

func TestReplicasAgreeOnlyIfTheyNameTheSameFence(t *testing.T) {
	behind := func(fence int) replica.Answer {
		return replica.Answer{Err: fmt.Errorf("%w: fence %d", ledger.ErrFenced, fence)}
	}
	if !sameAnswer(behind(7), behind(7)) {
		t.Error("two replicas that say the same are held to differ")
	}
	for _, other := range []replica.Answer{behind(8), {Err: ledger.ErrFenced}, {}} {
		if sameAnswer(behind(7), other) {
			t.Errorf("%+v passes for %+v", other, behind(7))
		}
	}
}
