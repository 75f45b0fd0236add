package ingress

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/replica/replicatest"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

type fullHost struct{ Host }

func (fullHost) RegionRoom() consensus.Room { return consensus.Full }

// withMember returns a replica, and what signs the payments of its one member.
func withMember(t *testing.T) (*replica.Replica, func(id byte) *order.Signed) {
	local, key, network := replicatest.Lone(t), charter.NewSecret(), replicatest.Network
	open := order.Open{Members: []order.Member{{Key: key.Key(), Name: "Ada"}}}
	var account charter.AccountID
	err := errors.Join(
		replicatest.ApplyNext(local, replica.ProposeOrders(replicatest.InTreasury(3, open, network.Regions[1].Registrars[0]))),
		local.View(func(view *store.View) error { account = view.AccountsOf(key.Key(), 1)[0]; return nil }),
	)
	if err != nil {
		t.Fatal(err)
	}
	return local, func(id byte) *order.Signed {
		pay := order.Pay{To: charter.Address{Region: 1}, Amount: 1}
		signed, _ := order.Order{Network: network.Charter.Network, Region: 1, Account: account, ID: order.ID{id}, Body: pay}.Sign(key)
		return signed
	}
}

// submitEach returns what gives the answers so far, by their places, once all goroutines wait.
func (n stalled) submitEach(ctx context.Context, orders ...*order.Signed) (soFar func() map[int]error) {
	var mu sync.Mutex
	told := map[int]error{}
	go n.SubmitEach(ctx, orders, func(places []int, answers []replica.Answer) {
		mu.Lock()
		defer mu.Unlock()
		for i, place := range places {
			told[place] = answers[i].Err
		}
	})
	synctest.Wait()
	return func() map[int]error {
		synctest.Wait()
		mu.Lock()
		defer mu.Unlock()
		return maps.Clone(told)
	}
}

// proposeNext puts the first of the queue in the log, by itself.
func (n stalled) proposeNext() proposed {
	n.proposeLight([]*request{n.takeRequest()})
	return <-n.proposed
}

func TestAMembersOrderDoesNotWaitBehindAnotherPayersThatCameWithIt(t *testing.T) {
	local, pay := withMember(t)
	synctest.Test(t, func(t *testing.T) {
		n, own := stalledNode(t, local), pay(1)
		orders := append(treasuryPays(payerOrdersInFlight+10, 1), own)
		told := n.submitEach(t.Context(), orders...)
		if len(told()) != 10 || told()[payerOrdersInFlight] != replica.ErrBusy {
			t.Fatalf("of ten orders beyond a payer's share, these were turned away: %v", told())
		}
		turns := []proposed{n.proposeNext(), n.proposeNext()}
		at := slices.IndexFunc(turns, func(p proposed) bool { return p.orders[0] == own })
		if at < 0 {
			t.Fatal("the member's order is not among the first two")
		}
		turns[at].apply()
		if err, answered := told()[len(orders)-1]; !answered || err != nil || len(told()) != 11 {
			t.Errorf("she was answered (%t) with %v, and so were %d others", answered, err, len(told())-11)
		}
	})
}

func TestAnOrderThatWouldKeepOthersWaitingIsHandedBackUntouched(t *testing.T) {
	local, pay := withMember(t)
	synctest.Test(t, func(t *testing.T) {
		n := stalledNode(t, local)
		n.PreverifyFor(pay(0).Account, time.Minute)
		freeze := replicatest.InTreasury(9, order.Freeze{Account: 1}, replicatest.Network.Regions[1].Registrars[0])
		stranger := replicatest.InTreasury(9, treasuryPays(1, 1)[0].Body, charter.NewSecret())
		told := n.submitEach(t.Context(), pay(1), freeze, stranger, treasuryPays(1, 1)[0])
		if len(told()) != 3 || told()[0] != ErrUnusual || told()[1] != ErrUnusual || told()[2] != ErrUnusual || n.admission.total.orders != 1 {
			t.Errorf("they were told %v, and %d hold room", told(), n.admission.total.orders)
		}
		n.host = fullHost{}
		if told := n.submitEach(t.Context(), treasuryPays(1, 1)...); told()[0] != ErrUnusual {
			t.Errorf("a full region answered %v", told())
		}
		n.host, n.freshness = roomyHost{}, NewFreshness(local, nil)
		if told := n.submitEach(t.Context(), treasuryPays(1, 1)...); told()[0] != ErrUnusual {
			t.Errorf("a stale node answered %v", told())
		}
	})
}

func TestAnAnswerThatNeedsOldHistoryDelaysNoOther(t *testing.T) {
	local, pay := withMember(t)
	synctest.Test(t, func(t *testing.T) {
		n := stalledNode(t, local)
		n.cores = schedule.NewTurns(1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		told := n.submitEach(ctx, pay(1), pay(2), pay(3))
		old, fresh := n.proposeNext(), n.proposeNext()
		core, _ := n.cores.Acquire(ctx, schedule.Job{})
		defer core.Release()
		old.done([]replica.Answer{{Err: ledger.AnsweredLongAgo{}}}, nil)
		fresh.apply()
		if err, answered := told()[1]; !answered || err != nil || len(told()) != 1 {
			t.Errorf("while the first waits for a core, the answers are %v", told())
		}
		<-ctx.Done()
		if told()[0] != replica.ErrUnknown || told()[2] != replica.ErrUnknown {
			t.Errorf("once time is up, the answers are %v", told())
		}
	})
}
