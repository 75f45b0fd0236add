package ingress

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/replica/replicatest"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

func TestAHeldExportWaitsForItsCancelThoughTheStatementIsLost(t *testing.T) {
	deliverRoomAndThenACancel(t, charter.Level3, false)
}

func TestAHeldExportWaitsForACancelThatAStatementCounts(t *testing.T) {
	deliverRoomAndThenACancel(t, charter.Level3, true)
}

// An export of 3 waits under a cap of 1. One delivery brings the outcome of an export of 5 the other way, and a cancel.
func deliverRoomAndThenACancel(t *testing.T, level charter.Level, stated bool) {
	network := chartertest.New("passed", 2)
	network.Charter.Level = level
	books, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "store", Charter: network.Charter, Region: 1, Memory: store.Tiny})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { books.Close() })
	r, _ := replica.New(books, 1, network.Regions[1].Nodes[1])
	imports := NewImports(Config{Replica: r, Log: instantLog{replica: r}, Host: roomyHost{}})
	applyAndRelease := func(proposal []byte) {
		if err := replicatest.ApplyNext(r, r.WithEntropy(proposal)); err != nil {
			t.Fatal(err)
		}
		imports.Release(t.Context())
	}
	inTreasury := func(id byte, body order.Body, secrets ...*charter.Secret) {
		signed, _ := order.Order{Network: network.Charter.Network, Region: 1, ID: order.ID{id}, Body: body}.Sign(secrets...)
		applyAndRelease(replica.ProposeOrders(signed))
	}
	standing := func() (from ledger.Peer) {
		if err := r.ViewStale(func(view ledger.View) error { from, _ = view.Peer(2); return nil }); err != nil {
			t.Fatal(err)
		}
		return from
	}
	inTreasury(1, order.Issue{Number: 1, Amount: 100}, network.Trustees...)
	inTreasury(2, order.Pay{To: charter.Address{Region: 2}, Amount: 5}, network.Regions[1].Treasurer)
	inTreasury(3, order.SetCap{Source: 2, Cap: 1}, network.Trustees...)
	exports := certificatetest.NewSource(network, 2, 1, certificate.Exports)
	exports.Export(certificate.Export{Payer: 1, Payee: charter.Treasury, Amount: 3})
	if applyAndRelease(replica.ProposeSlices(exports.Slice(0, 1))); standing().Waiting != 1 || r.Level() != level {
		t.Fatalf("at level %d the standing is %+v", r.Level(), standing())
	}

	control := certificatetest.NewSource(network, 2, 1, certificate.Controls)
	control.Control(firstExportDelivered(t, r), certificate.CancelRequest{Amount: 3, Root: exports.HeadAt(1).Root})
	if stated {
		statement := &certificate.Statement{Network: network.Charter.Network, Region: 2, Number: 1, Pairs: []certificate.Pair{{Peer: 1, ControlsMade: 2}}}
		applyAndRelease(replica.ProposeNotice(statement.Seal(certificatetest.Sign(network, 2, statement))))
	}
	applyAndRelease(replica.ProposeSlices(control.Slice(0, 1)))
	applyAndRelease(replica.ProposeSlices(control.Slice(1, 2)))
	if from := standing(); from.Imported.Count != 0 {
		t.Error("the cancelled export was paid")
	} else if from.Refused.Count != 1 {
		t.Errorf("the standing is %+v", from)
	}
}
