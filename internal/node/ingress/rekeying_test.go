package ingress

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/replica/replicatest"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// Hundreds of these from one traveller held every payment up for more than a second.
func TestFewOrdersThatEachPurseMustBeToldOfAreInFlightAtOnce(t *testing.T) {
	ticketFor := func(body order.Body) (*order.Signed, ticket) {
		signed := &order.Signed{Order: order.Order{Account: 1, Body: body}}
		return signed, ticket{payer: payerOf(nil, signed)}
	}
	for _, body := range []order.Body{order.AddKey{Key: charter.Key{1}}, order.SetLimit{Daily: 5}} {
		a, admitted := newAdmission(), 0
		for signed, ticket := ticketFor(body); a.enter(signed, ticket, false); {
			admitted++
		}
		if admitted == 0 || admitted > 4 {
			t.Errorf("%d orders to %s were let in", admitted, body.Kind())
		}
		if signed, ticket := ticketFor(order.Pay{Amount: 1}); !a.enter(signed, ticket, false) {
			t.Errorf("orders to %s kept her payment out", body.Kind())
		}
	}
}

// travellersChanges returns a replica whose members each have a purse in 39 regions, and an order of each for a new key.
// The guards are orders that would stop a thief of the last one's key.
func travellersChanges(t *testing.T, travellers int) (local *replica.Replica, changes []*order.Signed, guards []*order.Signed) {
	network := chartertest.New("travellers", 40)
	home := network.Regions[1]
	books, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "store", Charter: network.Charter, Region: 1, Memory: store.Tiny})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { books.Close() })
	local, _ = replica.New(books, 1, home.Nodes[1])
	sign := func(account charter.AccountID, body order.Body, secrets ...*charter.Secret) *order.Signed {
		signed, _ := order.Order{Network: network.Charter.Network, Region: 1, Account: account, ID: order.NewID(), Body: body}.Sign(secrets...)
		return signed
	}
	apply := func(signed *order.Signed) {
		if err := replicatest.ApplyNext(local, local.WithEntropy(replica.ProposeOrders(signed))); err != nil {
			t.Fatal(err)
		}
	}
	apply(sign(charter.Treasury, order.Issue{Number: 1, Amount: 10_000}, network.Trustees...))
	for i := range travellers {
		secret := network.Secret("traveller", i)
		apply(sign(charter.Treasury, order.Open{Members: []order.Member{{Key: secret.Key(), Name: "Ada"}}}, home.Registrars[0]))
		var account charter.AccountID
		_ = local.View(func(view *store.View) error { account = view.AccountsOf(secret.Key(), 1)[0]; return nil })
		apply(sign(charter.Treasury, order.Pay{To: charter.Address{Region: 1, Account: account}, Amount: 100}, home.Treasurer))
		for _, abroad := range network.Charter.Regions[1:] {
			apply(sign(account, order.LoadPurse{Region: abroad.ID, Amount: 1}, secret))
		}
		changes = append(changes, sign(account, order.AddKey{Key: network.Secret("phone", i).Key()}, secret))
		guards = []*order.Signed{
			sign(account, order.RevokeKey{Key: secret.Key()}, secret),
			sign(charter.Treasury, order.Freeze{Account: account}, home.Registrars[0]),
		}
	}
	return local, changes, guards
}

func TestManyTravellersTogetherPutFewChangesAheadOfAPayment(t *testing.T) {
	local, changes, _ := travellersChanges(t, 12)
	n := stalledNode(t, local)
	n.freshness.uptime = func() time.Duration { return 0 }
	var senders sync.WaitGroup
	t.Cleanup(senders.Wait)
	for _, change := range changes {
		senders.Go(func() { n.Submit(t.Context(), change) })
	}
	for range changes {
		select {
		case <-n.queue.filled:
			t.Fatal("a change stands among the payments")
		case p := <-n.proposed:
			if p.window == nil || p.work != fullLoad/4 || len(n.proposed) > 3 {
				t.Fatalf("a change counts for %d, and %d more are in the log", p.work, len(n.proposed))
			}
			p.apply()
		}
	}
}

func TestAnOrderThatStopsATravellersThiefWaitsForNoBatch(t *testing.T) {
	local, changes, guards := travellersChanges(t, 1)
	for _, orders := range [][]*order.Signed{guards[:1], guards[1:], {changes[0], guards[0]}} {
		t.Run(fmt.Sprint(orders[0].Body.Kind()), func(t *testing.T) {
			t.Parallel()
			n := stalledNode(t, local)
			batches, _ := n.window.Acquire(t.Context(), schedule.Job{Class: schedule.Batch, Size: fullLoad})
			defer batches.Release()
			n.freshness.uptime = func() time.Duration { return 0 }
			var sender sync.WaitGroup
			t.Cleanup(sender.Wait)
			sender.Go(func() { n.Submit(t.Context(), orders...) })
			var p proposed
			select {
			case p = <-n.proposed:
			case <-time.After(time.Minute):
				t.Fatal("it waits for batches")
			}
			if len(p.orders) != len(orders) || p.lane(func() consensus.Status { return consensus.Status{Ready: true} }) != consensus.Urgent {
				t.Errorf("%d orders go at the pace of imports", len(orders))
			}
		})
	}
}
