package node_test

import (
	"bytes"
	"context"
	"testing"

	"kestrelsound.coop/islandline/internal/node/nodetest"
)

func TestOnlyAnAuditorsStatementIsMadeAfreshForALocalPayment(t *testing.T) {
	region := village(t)
	fetch := func(statement func(context.Context) ([]byte, error)) (raw []byte) {
		nodetest.Eventually(t, "a statement", func(ctx context.Context) bool {
			var err error
			raw, err = statement(ctx)
			return err == nil
		})
		return raw
	}
	asked := region.Nodes[1]
	before := fetch(asked.FullStatement)
	if answer := region.Submit(pay(region, 1, 2, 1)); answer.Err != nil {
		t.Fatal(answer.Err)
	}
	if !bytes.Equal(fetch(asked.Statement), before) {
		t.Error("a local payment made a statement for couriers to carry")
	}
	if bytes.Equal(fetch(asked.FullStatement), before) {
		t.Error("the auditor's statement does not cover the payment")
	}
}
