package node_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

// BenchmarkRefusals shows what it costs to hold a refusal for a second node.
func BenchmarkRefusals(b *testing.B) {
	const accounts = 1000
	for _, payers := range []int{1, 64} {
		for _, refusedPercent := range []int64{0, 5, 100} {
			b.Run(fmt.Sprintf("payers=%d/refused=%d", payers, refusedPercent), func(b *testing.B) {
				region := nodetest.Found(b, nodetest.Network(b, 1), 1)
				region.Populate(accounts, 1e6)
				var sent atomic.Int64
				var running sync.WaitGroup
				b.ResetTimer()
				for range payers {
					running.Go(func() {
						for i := sent.Add(1); i <= int64(b.N); i = sent.Add(1) {
							amount := charter.Amount(1)
							if i%101 <= refusedPercent && refusedPercent > 0 {
								amount = 1e9
							}
							payment := pay(region, charter.AccountID(2+i%(accounts-1)), 1, amount)
							answer := region.Nodes[charter.NodeID(1+i%charter.RegionSize)].Submit(context.Background(), payment)[0]
							if answer.Err != nil {
								answer = region.Submit(payment)
							}
							if answer.Err != nil || (answer.Receipt.Refusal == 0) != (amount == 1) {
								b.Errorf("a payment of %d got %+v", amount, answer)
							}
						}
					})
				}
				running.Wait()
				b.StopTimer()
			})
		}
	}
}
