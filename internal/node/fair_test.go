package node

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/budget"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/schedule"
	"kestrelsound.coop/islandline/order"
)

func TestOneRegionsSlicesDoNotKeepAnothersFromTheLog(t *testing.T) {
	replica := loneReplica(t)
	synctest.Test(t, func(t *testing.T) {
		n := &Node{Replica: replica, life: t.Context(), loading: schedule.NewTurns(loadingWindow), importing: make(chan queuedSlice)}
		for _, source := range [...]charter.RegionID{2, 3} {
			for range 200 {
				go n.enqueue(t.Context(), Part{weight: fullLoad, source: budget.Peer{Region: source}})
			}
			synctest.Wait()
		}
		carried := map[charter.RegionID]int{}
		for range 100 {
			slice := <-n.importing
			carried[slice.source.Region]++
			slice.done <- Imported{}
			synctest.Wait()
		}
		if carried[3] < 40 {
			t.Errorf("the regions' shares are %v", carried)
		}
	})
}

func TestOnePayersBatchesDoNotKeepAnothersFromTheLog(t *testing.T) {
	replica := loneReplica(t)
	synctest.Test(t, func(t *testing.T) {
		n := stalledNode(t, replica)
		for _, account := range [...]charter.AccountID{1, 2} {
			for range 50 {
				tickets := []ticket{{payer: payer{account: account}}}
				go n.proposeHeavy(t.Context(), &request{orders: treasuryPays(1, 1), places: []int{0}, tickets: tickets, work: requestWork, done: make(chan struct{})})
			}
			synctest.Wait()
		}
		proposed := map[charter.AccountID]int{}
		for range 20 {
			r := <-n.proposed
			proposed[r.tickets[0].payer.account]++
			r.apply()
			synctest.Wait()
		}
		if proposed[2] < 8 {
			t.Errorf("the payers' shares are %v", proposed)
		}
	})
}

func TestAStatementOverItsAuthorsLimitIsNotEvenVerified(t *testing.T) {
	n := &Node{Replica: loneReplica(t), Cores: schedule.NewCores()}
	statement := &certificate.Statement{Network: fuzzed.Charter.Network, Region: 2, Number: 1}
	quorum := certificatetest.Sign(fuzzed, 2, statement)
	statement.Number++
	forged := statement.Seal(quorum)
	synctest.Test(t, func(t *testing.T) {
		for range 1000 {
			if err := n.awaitNotice(context.Background(), forged); !errors.Is(err, ErrBadCargo) {
				t.Fatalf("a forgery, which must cost its author nothing, got %v", err)
			}
		}
		for n.statementLimits.allow(time.Now(), forged) {
		}
		if err := n.awaitNotice(context.Background(), forged); !errors.Is(err, ErrTooManyStatements) {
			t.Errorf("over the limit it got %v", err)
		}
	})
}

func TestWhatPassesASpentPoolIsChargedToItsHomesCargo(t *testing.T) {
	r := loneReplica(t)
	r.purseBudgets.SetRoom(budget.Room{Low: true})
	r.peerBudgets.SetRoom(budget.Room{Low: true})
	network := ledgertest.New(2)
	traveller := network.Ledgers[1].Member("cai", 10)
	traveller.Order(order.LoadPurse{Region: 1, Amount: 10})
	network.Settle()
	l := network.Ledgers[0].Ledger
	purse := traveller.In(network.Ledgers[0]).Account
	for _, step := range []struct {
		body    order.Body
		charged bool
	}{{order.SendHome{Region: 1}, false}, {order.Pay{}, false}, {order.SendHome{Region: 1}, true}} {
		r.chargePool(l, &order.Signed{Order: order.Order{Account: purse, Body: step.body}}, budget.Accepted, 32<<20)
		if got := r.peerBudgets.MustWait(budget.Peer{Region: 2, Epoch: l.Charter().Region(2).Epoch}); got != step.charged {
			t.Errorf("after %T, that cargo must wait is %t", step.body, got)
		}
	}
}

func TestForgeriesThatNeverFillAPayersRoomStillBesiegeIt(t *testing.T) {
	a := newAdmission()
	signed, forged := treasuryPays(1, 1)[0], ticket{payer: payer{account: 1}}
	send := func(count int) {
		for range count {
			a.enter(signed, forged, false)
			a.leave(signed, forged, &Answer{Err: order.ErrSignature})
		}
	}
	for range 10 {
		send(100)
		a.endSieges(time.Second)
	}
	if a.mustVet(forged) {
		t.Error("a hundred a second are a siege")
	}
	send(1000)
	if !a.mustVet(forged) {
		t.Error("a thousand in a second are none")
	}
}
