package node_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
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

// The odd node has 100 in account 1 that the others have in account 2.
func TestANodeThatDiffersGivesNoWrongAnswer(t *testing.T) {
	for name, ask := range map[string]func(*testing.T, *nodetest.Region, *node.Node, *order.Signed){
		"a receipt": func(t *testing.T, region *nodetest.Region, odd *node.Node, _ *order.Signed) {
			answer := odd.Submit(nodetest.Patience(t), pay(region, 1, 2, 1050))[0]
			if answer.Err == nil && answer.Receipt.Refusal == ledger.Accepted {
				t.Errorf("the others refuse, and the odd node answers %+v", answer)
			}
		},
		"a replay": func(t *testing.T, _ *nodetest.Region, odd *node.Node, paid *order.Signed) {
			odd.Flood(paid)
			if answer := odd.Submit(nodetest.Patience(t), paid)[0]; answer.Err == nil && answer.Receipt.Balance != 995 {
				t.Errorf("the odd node answers %+v", answer)
			}
		},
		"a read": func(t *testing.T, _ *nodetest.Region, odd *node.Node, _ *order.Signed) {
			var balance charter.Amount
			err := odd.Read(nodetest.Patience(t), func(view *store.View) error {
				balance = view.Balance(1)
				return nil
			})
			if err == nil && balance != 995 {
				t.Errorf("the odd node reads %d", balance)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			region := village(t)
			odd, paid := plant(t, region, 3, pay(region, 2, 1, 100)), pay(region, 1, 2, 5)
			nodetest.Eventually(t, "the payment", func(ctx context.Context) bool { return region.Nodes[1].Submit(ctx, paid)[0].Err == nil })
			ask(t, region, odd, paid)
		})
	}
}

func TestANodeThatNobodySecondsIsNotCurrentAndTakesNoPayments(t *testing.T) {
	region := village(t)
	alone := region.Nodes[3]
	release := sync.OnceFunc(alone.HoldVerdict())
	defer release()
	nodetest.Eventually(t, "the node to find itself unseconded", func(ctx context.Context) bool {
		region.Nodes[1].Submit(ctx, pay(region, 2, 3, 2000))
		return alone.Unseconded() && !alone.CurrentWithin(time.Second)
	})
	if answer := alone.Submit(nodetest.Patience(t), pay(region, 1, 2, 5))[0]; answer.Err != replica.ErrBusy {
		t.Errorf("it answers %+v", answer)
	}
	release()
	wantBalance(t, alone, 1, 1000)
}
