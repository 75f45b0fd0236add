package node_test

import (
	"context"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

func TestAMeaninglessEntryStopsNoNodeAndRaisesAnAlarmOnEach(t *testing.T) {
	region := village(t)
	if _, err := region.Any().ProposeAnything(nodetest.Patience(t), []byte{99}); err != nil {
		t.Fatal(err)
	}
	for _, n := range region.Nodes {
		nodetest.Eventually(t, "the alarm", func(context.Context) bool {
			return slices.ContainsFunc(n.Status().Alarms, func(alarm node.Alarm) bool { return alarm.Code == "meaningless_entry" })
		})
	}
	if answer := region.Submit(pay(region, 1, 2, 5)); answer.Err != nil || answer.Receipt.Refusal != ledger.Accepted {
		t.Fatalf("the next payment got %+v", answer)
	}
}
