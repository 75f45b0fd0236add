package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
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

func TestAPaymentInABeatGetsNoReceiptThatNobodyHasSeconded(t *testing.T) {
	region := village(t)
	alone := region.Nodes[3]
	nodetest.Eventually(t, "a payment that is made, and not answered", func(ctx context.Context) bool {
		if !alone.CurrentWithin(time.Second / 2) {
			return false // It would hand the payment back.
		}
		defer alone.HoldVerdict()()
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		var answer replica.Answer
		before := alone.Counts().Orders
		alone.SubmitEach(ctx, []*order.Signed{pay(region, 1, 2, 1)}, func(_ []int, answers []replica.Answer) { answer = answers[0] })
		if answer.Err == nil {
			t.Fatalf("it answers %+v", answer)
		}
		return answer.Err == replica.ErrUnknown && alone.Counts().Orders > before
	})
}

func TestANodeDoesNotAnswerFromARowThatHasChangedBehindItsDigest(t *testing.T) {
	if knownbug.StillFails(t, "a-fault-that-changes-no-write-is-seconded", `reads the name "Eve Thorne"`) {
		return
	}
	region := village(t)
	opening := order.Open{Members: []order.Member{{Key: region.Member(99).Key(), Name: "Ada Thorne"}}}
	opened := charter.AccountID(region.Do(charter.Treasury, opening, region.Network.Regions[region.ID].Registrars[0]).Receipt.Number)
	nodetest.CatchUp(t, region.Nodes[3])
	region.Stop(3)
	rows, err := pebble.Open(filepath.Join(region.Configs[3].DataDir, "store"), &pebble.Options{DisableWAL: true})
	if err != nil {
		t.Fatal(err)
	}
	row, err := rows.NewIter(&pebble.IterOptions{LowerBound: []byte{1}}) // The digest is made afresh from the head.
	for more := err == nil && row.First(); more; more = row.Next() {
		err = errors.Join(err, rows.Set(row.Key(), bytes.ReplaceAll(row.Value(), []byte("Ada Thorne"), []byte("Eve Thorne")), pebble.NoSync))
	}
	if err := errors.Join(err, row.Close(), rows.Flush(), rows.Close()); err != nil {
		t.Fatal(err)
	}
	region.StartAll()
	var account ledger.Account
	nodetest.Eventually(t, "a read", func(ctx context.Context) bool {
		return nil == region.Nodes[3].Read(ctx, func(view *store.View) error {
			account, _ = view.Account(opened)
			return nil
		})
	})
	if account.Name != "Ada Thorne" {
		t.Errorf("node 3 reads the name %q", account.Name)
	}
}
