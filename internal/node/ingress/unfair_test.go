package ingress

import (
	"testing"
	"testing/synctest"

	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/replica/replicatest"
	"kestrelsound.coop/islandline/order"
)

func TestBatchesThatBeginWithAForgeryDoNotStandInItsVictimsLine(t *testing.T) {
	forgery, err := replicatest.InTreasury(9, order.Pay{Amount: 1}).With(order.Signer{Key: replicatest.Network.Regions[1].Treasurer.Key()})
	if err != nil {
		t.Fatal(err)
	}
	wantTurnsBesideDecoys(t, forgery, "one router", "one router")
}

func TestBatchesThatBeginWithACopyDoNotStandInItsVictimsLine(t *testing.T) {
	wantTurnsBesideDecoys(t, treasuryPays(1, 1)[0], "here", "there")
}

// wantTurnsBesideDecoys has a rival queue batches that begin with an order in the victim's name.
func wantTurnsBesideDecoys(t *testing.T, decoy *order.Signed, victimsHost, rivalsHost string) {
	victim, rival := ticket{payer: payer{account: 1}}, ticket{payer: payer{account: 2}}
	hosts := map[ticket]string{victim: victimsHost, rival: rivalsHost}
	replica := replicatest.Lone(t)
	synctest.Test(t, func(t *testing.T) {
		n := stalledNode(t, replica)
		for _, sender := range []ticket{rival, victim} {
			for range 50 {
				batch := &request{orders: treasuryPays(2, 1), places: []int{0, 1}, tickets: []ticket{victim, sender}, work: requestWork, done: make(chan struct{})}
				if sender == rival {
					batch.orders[0] = decoy
				}
				go n.proposeHeavy(WithCaller(t.Context(), hosts[sender]), batch)
			}
			synctest.Wait()
		}
		turns := 0
		for range 20 {
			r := <-n.proposed
			if r.tickets[1] == victim {
				turns++
			}
			r.apply()
			synctest.Wait()
		}
		if turns < 8 {
			t.Errorf("the victim has %d of the first 20 turns", turns)
		}
	})
}

func TestSlicesThatOnlyNameARegionDoNotStandInItsLine(t *testing.T) {
	replica := replicatest.Lone(t)
	synctest.Test(t, func(t *testing.T) {
		n := NewImports(configFor(t, replica))
		n.cores = schedule.NewTurns(1)
		held, _ := n.cores.Acquire(t.Context(), schedule.Job{})
		for range 50 {
			go n.screenInTurn(WithCaller(t.Context(), "a stranger"), nil)
		}
		synctest.Wait()
		go func() {
			// Like the junk, this job names no region.
			turn, _ := n.cores.Acquire(t.Context(), importJob(0, 1))
			defer turn.Release()
			if ahead := n.cores.Totals(schedule.Import).Done; ahead > 2 {
				t.Errorf("a courier's slice waited for %d of a stranger's", ahead)
			}
		}()
		synctest.Wait()
		held.Release()
		synctest.Wait()
	})
}
