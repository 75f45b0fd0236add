package ingress

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/limit/budget"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/replica/replicatest"
	"kestrelsound.coop/islandline/order"
)

func TestOneRegionsSlicesDoNotKeepAnothersFromTheLog(t *testing.T) {
	local := replicatest.Lone(t)
	synctest.Test(t, func(t *testing.T) {
		n := NewImports(configFor(t, local))
		for _, source := range [...]charter.RegionID{2, 3} {
			for range 200 {
				go n.enqueue(t.Context(), replica.Part{Weight: fullLoad, Source: budget.Peer{Region: source}})
			}
			synctest.Wait()
		}
		carried := map[charter.RegionID]int{}
		for range 100 {
			slice := <-n.importing
			carried[slice.Source.Region]++
			slice.done <- replica.Imported{}
			synctest.Wait()
		}
		if carried[3] < 40 {
			t.Errorf("the regions' shares are %v", carried)
		}
	})
}

func TestOnePayersBatchesDoNotKeepAnothersFromTheLog(t *testing.T) {
	local := replicatest.Lone(t)
	synctest.Test(t, func(t *testing.T) {
		n := stalledNode(t, local)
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
	n := NewNotices(configFor(t, replicatest.Lone(t)))
	statement := &certificate.Statement{Network: replicatest.Network.Charter.Network, Region: 2, Number: 1}
	quorum := certificatetest.Sign(replicatest.Network, 2, statement)
	statement.Number++
	forged := statement.Seal(quorum)
	synctest.Test(t, func(t *testing.T) {
		for range 1000 {
			if err := n.awaitNotice(context.Background(), forged); !errors.Is(err, replica.ErrBadCargo) {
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

func TestForgeriesThatNeverFillAPayersRoomStillBesiegeIt(t *testing.T) {
	a := newAdmission()
	signed, forged := treasuryPays(1, 1)[0], ticket{payer: payer{account: 1}}
	send := func(count int) {
		for range count {
			a.enter(signed, forged, false)
			a.leave(signed, forged, &replica.Answer{Err: order.ErrSignature})
		}
	}
	for range 10 {
		send(100)
		a.expireFloods(time.Second)
	}
	if a.mustPreverify(forged) {
		t.Error("a hundred a second are a siege")
	}
	send(1000)
	if !a.mustPreverify(forged) {
		t.Error("a thousand in a second are none")
	}
}
