package node_test

import (
	"testing"

	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

func TestAnOperatorSeesWhoseOrdersFillTheDisk(t *testing.T) {
	region := village(t)
	var orders []*order.Signed
	for range 100 {
		orders = append(orders, pay(region, 2, 2, 1), pay(region, 2, 2, 1), pay(region, 2, 2, 1), pay(region, 1, 3, 1))
	}
	n := region.Any()
	n.Submit(t.Context(), orders...)
	writers := n.Status().Writers
	if len(writers.Heaviest) == 0 || writers.Heaviest[0].Account != 2 || writers.Heaviest[0].Bytes < writers.Bytes/2 {
		t.Errorf("three orders in four were account 2's, and the status says %+v", writers)
	}
	if n.Submit(t.Context(), orders...); n.Status().Writers.Bytes != writers.Bytes {
		t.Error("retries were counted, though they leave nothing on disk")
	}
}

func TestSendingForAPurseOverAndOverIsRationed(t *testing.T) {
	region := nodetest.Found(t, nodetest.Network(t, 2), 1)
	region.Populate(1, 10)
	region.Do(1, order.LoadPurse{Region: 2, Amount: 1}, region.Member(1))
	through := region.Any()
	for range 20 {
		requests := make([]*order.Signed, 100)
		for i := range requests {
			requests[i] = region.Sign(1, order.SendHome{Region: 2}, region.Member(1))
		}
		if through.Submit(nodetest.Patience(t), requests...)[0].Err == node.ErrBusy {
			return
		}
	}
	t.Error("all 2,000 requests were kept")
}
