package sim

import (
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
)

func TestReplicasAgreeOnlyIfTheyNameTheSameFence(t *testing.T) {
	behind := func(fence int) node.Answer {
		return node.Answer{Err: fmt.Errorf("%w: fence %d", ledger.ErrFenced, fence)}
	}
	if !sameAnswer(behind(7), behind(7)) {
		t.Error("two replicas that say the same are held to differ")
	}
	for _, other := range []node.Answer{behind(8), {Err: ledger.ErrFenced}, {}} {
		if sameAnswer(behind(7), other) {
			t.Errorf("%+v passes for %+v", other, behind(7))
		}
	}
}
