package api_test

import (
	"encoding/json"
	"iter"
	"sync/atomic"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/api"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// A sliceCounter counts the archived slices that are read for accounts.
type sliceCounter struct {
	api.Node
	read atomic.Int64
}

type countedReader struct {
	ledger.Reader
	read *atomic.Int64
}

func (c countedReader) Archived(number uint64) []byte {
	c.read.Add(1)
	return c.Reader.Archived(number)
}

func (n *sliceCounter) ViewAccount(account charter.AccountID, read func(*store.View) error) error {
	return n.Node.ViewAccount(account, func(view *store.View) error {
		view.Reader = countedReader{view.Reader, &n.read}
		return read(view)
	})
}

func TestANodeOpensASliceOnceForAllTheAccountsThatItPays(t *testing.T) {
	opensASlice(t, charter.Level3, 1)
}

func TestANodeOpensNoSliceForLinesThatKeepTheirMeaning(t *testing.T) {
	opensASlice(t, charter.GateStoredMeaning, 0)
}

func opensASlice(t *testing.T, level charter.Level, times int64) {
	r, counter := startRegionsAt(t, level, 2, 1)[0], new(sliceCounter)
	r.beneath = func(n api.Node) api.Node {
		counter.Node = n
		return counter
	}
	r.crash(1)
	r.restart(1)
	traders := []charter.AccountID{alice, bob, carol, dave}
	holm := certificatetest.NewSource(r.Network, 2, 1, certificate.Exports)
	for _, trader := range traders {
		r.give(trader, order.LoadPurse{Region: 2, Amount: 8})
		holm.Export(certificate.Export{Payer: 60, Payee: trader, Amount: 1})
		holm.Export(certificate.Export{Payer: 70 + trader, Payee: trader, Amount: 1, Home: r.at(trader)})
		holm.Export(certificate.Export{Payer: 70 + trader, Payee: trader, Amount: 1, Purpose: certificate.Homecoming})
	}
	must(r.client.HandIn(r.ctx, holm.Slice(0, holm.Size())))(t)

	for _, trader := range traders {
		var page client.HistoryPage
		got := r.request("GET /v1/accounts/"+r.address(trader)+"/history?newest_first=true&limit=3", r.pass(r.Member(trader)), nil)
		if json.Unmarshal(got.body, &page) != nil || len(page.Lines) != 3 {
			t.Fatalf("the history is %s", got.body)
		}
		for i, want := range []string{client.PurposeHomecoming, client.PurposeOwn, client.PurposePayment} {
			if page.Lines[i].Purpose != want {
				t.Errorf("want the purpose %s in %+v", want, page.Lines[i])
			}
		}
	}
	if read := counter.read.Load(); read != times {
		t.Errorf("the slice was read %d times", read)
	}
}

func TestAFeedKnowsAPurseThatAnAllowanceOpenedAfterItBegan(t *testing.T) {
	r := start(t)
	next, stop := iter.Pull2(r.as(alice).Feed(r.ctx, alice, 0))
	defer stop()
	next()
	r.give(alice, order.Standing{Region: 2, Low: 100, High: 300, Cap: 1000})
	holm := certificatetest.NewSource(r.Network, 2, 1, certificate.Exports)
	holm.Export(certificate.Export{Payer: 70, Payee: alice, Amount: 2, Home: r.at(alice)})
	must(r.client.HandIn(r.ctx, holm.Slice(0, 1)))(t)
	for {
		line, err, more := next()
		if err != nil || !more {
			t.Fatalf("the feed ended: %v", err)
		}
		if line.Kind == client.KindImported {
			if line.Purpose != client.PurposeOwn {
				t.Errorf("the feed calls her purse's payment %q", line.Purpose)
			}
			return
		}
	}
}
