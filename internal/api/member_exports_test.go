package api_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/api"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

func startTwo(t *testing.T) (home, away *region) {
	regions := startRegions(t, 2, 2)
	return regions[0], regions[1]
}

// sail carries all of one region's cargo to another.
func sail(from, to *region) {
	from.t.Helper()
	loaded := must(from.operator.LoadCargo(from.ctx, cargo.Wanted{}))(from.t)
	defer loaded.Close()
	must(to.operator.UnloadCargo(from.ctx, must(io.ReadAll(loaded))(from.t)))(from.t)
}

func TestAnExportIsFollowedFromPendingToArrived(t *testing.T) {
	home, away := startTwo(t)
	id := *home.give(alice, order.Pay{To: away.at(bob), Amount: 300, Memo: "rope"}).Export
	if got := home.account(alice); got.Balance != 700 || got.PendingAmount != 300 || got.Pending[0].ID != id ||
		got.Pending[0].Payee != away.address(bob) || got.Pending[0].Words != "waiting to hear from r2" {
		t.Errorf("%+v", got)
	}
	proof := must(home.as(alice).Certificate(home.ctx, alice, id))(t)
	if verified := must(certificate.Verify(home.Network.Charter, proof))(t); len(verified.Exports()) != 1 || verified.Exports()[0].Amount != 300 {
		t.Errorf("%+v", verified.Exports())
	}
	refused(home.client.HandIn(home.ctx, proof))(t, client.CodeBadCargo)
	refused(away.client.HandIn(home.ctx, proof[:len(proof)-1]))(t, client.CodeBadCargo)
	must(away.client.HandIn(home.ctx, proof))(t)
	if again := must(away.client.HandIn(home.ctx, proof))(t); again != (client.Delivery{Duplicates: 1}) {
		t.Errorf("handed in again: %+v", again)
	}
	sail(away, home)
	if got := must(home.as(alice).Export(home.ctx, alice, id))(t); got.State != client.ExportImported || home.account(alice).PendingCount != 0 {
		t.Errorf("%+v", got)
	}
	refused(home.as(alice).Refusal(home.ctx, alice, id))(t, client.CodeNotFound)
	sent, came := home.history(alice, client.HistoryQuery{After: 1})[0], away.history(bob, client.HistoryQuery{After: 1})[0]
	if *sent.Export != id || *came.Export != id || came.Balance != 1300 || came.Counterparty != home.address(alice) || came.Memo != "rope" {
		t.Errorf("sent %+v, came %+v", sent, came)
	}
}

// A flood is imports without a pause, so no read may have to wait for them to end.
func TestEveryNodeAnswersReadsBetweenImports(t *testing.T) {
	home, away := startTwo(t)
	reading, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	var answered atomic.Int32
	home.give(alice, order.Pay{To: away.at(bob), Amount: 1})
	sail(home, away)
	for node := range charter.RegionSize {
		readers.Go(func() {
			if _, err := away.as(bob).Pin(node).Account(reading, bob); err == nil {
				answered.Add(1)
			}
		})
	}
	for imports := 1; answered.Load() < charter.RegionSize; imports++ {
		if imports == 300 {
			t.Fatalf("%d nodes answered a read during %d imports", answered.Load(), imports)
		}
		home.give(alice, order.Pay{To: away.at(bob), Amount: 1})
		sail(home, away)
	}
}

func TestACancelledExportComesBackWithItsRefusal(t *testing.T) {
	home, away := startTwo(t)
	id := *home.give(alice, order.Pay{To: away.at(bob), Amount: 300}).Export
	home.give(alice, order.Cancel{Destination: id.Destination, Index: id.Index})
	if got := home.account(alice); got.Pending[0].State != client.ExportCancelling || got.Balance != 700 {
		t.Errorf("%+v", got)
	}
	refused(home.as(alice).Certificate(home.ctx, alice, id))(t, client.CodeCannot)
	sail(home, away)
	sail(away, home)
	if got := must(home.as(alice).Export(home.ctx, alice, id))(t); got.State != client.ExportRefunded || got.Reason != "cancelled" {
		t.Errorf("%+v", got)
	}
	must(certificate.Verify(home.Network.Charter, must(home.as(alice).Refusal(home.ctx, alice, id))(t)))(t)
	if line := home.history(alice, client.HistoryQuery{NewestFirst: true})[0]; line.Kind != client.KindReturned || *line.Export != id || line.Balance != opening {
		t.Errorf("%+v", line)
	}
}

// A slowSigner lets something happen while its signatures wait for the backup follower.
type slowSigner struct {
	api.Node
	meanwhile func()
}

func (n slowSigner) Certify(ctx context.Context, streams ...certificate.Stream) ([]certificate.SignedCheckpoint, error) {
	defer n.meanwhile()
	return n.Node.Certify(ctx, streams...)
}

func TestACancelThatComesDuringTheSigningStopsACertificate(t *testing.T) {
	r := start(t)
	id := *r.give(alice, order.Pay{To: charter.Address{Region: 2, Account: bob}, Amount: 1}).Export
	cancel := sync.OnceFunc(func() { r.give(alice, order.Cancel{Destination: id.Destination, Index: id.Index}) })
	r.beneath = func(n api.Node) api.Node { return slowSigner{n, cancel} }
	r.crash(1)
	r.restart(1)
	path := fmt.Sprintf("GET /v1/accounts/%s/exports/%s/certificate", r.address(alice), id)
	var status int
	nodetest.Eventually(t, "a definite answer", func(context.Context) bool {
		status = r.request(path, r.pass(r.Member(alice)), nil).StatusCode
		return status != http.StatusServiceUnavailable && status != http.StatusTooManyRequests
	})
	if status != http.StatusConflict {
		t.Errorf("it was answered %d", status)
	}
}

func TestPendingExportsPageAcrossDestinations(t *testing.T) {
	r := startRegions(t, 3, 1)[0]
	r.give(bob, order.Pay{To: r.at(alice), Amount: 100})
	var orders []*order.Signed
	for i := range client.MaxPage + 10 {
		orders = append(orders, r.Sign(alice, order.Pay{To: charter.Address{Region: charter.RegionID(2 + i%2), Account: 1}, Amount: 1}, r.Member(alice)))
	}
	r.client.SubmitBatch(r.ctx, orders)
	first := must(r.as(alice).PendingExports(r.ctx, alice, nil))(t)
	second := must(r.as(alice).PendingExports(r.ctx, alice, &first.Exports[len(first.Exports)-1].ID))(t)
	if account := r.account(alice); !first.More || second.More || len(second.Exports) != 10 || account.PendingCount != len(orders) || len(account.Pending) != 100 {
		t.Errorf("pages of %d and %d, and the account counts %d", len(first.Exports), len(second.Exports), account.PendingCount)
	}
}

func TestResumedLinksSettleByThemselves(t *testing.T) {
	home, away := startTwo(t)
	home.give(alice, order.Pay{To: away.at(bob), Amount: 300})
	home.account(alice)
	for _, r := range []*region{home, away} {
		if err := r.operator.SetLinks(r.ctx, false); err != nil {
			t.Fatal(err)
		}
	}
	nodetest.Eventually(t, "the export to settle", func(context.Context) bool { return home.account(alice).PendingCount == 0 })
	refused(0, home.operator.Pin(0).SetLinks(home.ctx, true, 9))(t, client.CodeNotFound)
}
