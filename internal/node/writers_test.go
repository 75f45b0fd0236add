package node_test

import (
	"testing"

	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

func TestAnOperatorSeesWhoseOrdersFillTheDisk(t *testing.T) {
	region := village(t)
	var orders []*order.Signed
	for range 100 {
		orders = append(orders, pay(region, 2, 2, 1), pay(region, 2, 2, 1), pay(region, 2, 2, 1), pay(region, 1, 3, 1))
	}
	n := region.Any().Node
	nodetest.Patient(n).Submit(nodetest.Patience(t), orders...)
	writers := n.Status().Writers
	if len(writers.Heaviest) == 0 || writers.Heaviest[0].Account != 2 || writers.Heaviest[0].Bytes < writers.Bytes/2 {
		t.Errorf("three orders in four were account 2's, and the status says %+v", writers)
	}
	if nodetest.Patient(n).Submit(nodetest.Patience(t), orders...); n.Status().Writers.Bytes != writers.Bytes {
		t.Error("retries were counted, though they leave nothing on disk")
	}
}
