package replica

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

var fuzzed = chartertest.New("fuzz", 2)

// emptyReplica is a node of region 1 that has applied nothing.
func emptyReplica(t testing.TB) *Replica {
	books, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "store", Charter: fuzzed.Charter, Region: 1, Memory: store.Tiny})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { books.Close() })
	r, _ := New(books, 1, fuzzed.Regions[1].Nodes[1])
	return r
}

// loneReplica is a node of region 1 whose treasury has exported 5 of its 100.
func loneReplica(t testing.TB) *Replica {
	r := emptyReplica(t)
	r.Random = rand.NewChaCha8([32]byte{})
	issue := inTreasury(1, order.Issue{Number: 1, Amount: 100}, fuzzed.Trustees...)
	export := inTreasury(2, order.Pay{To: charter.Address{Region: 2}, Amount: 5}, fuzzed.Regions[1].Treasurer)
	if err := applyNext(r, r.WithEntropy(ProposeOrders(issue, export)), ProposeStatement()); err != nil {
		t.Fatal(err)
	}
	return r
}

func inTreasury(id byte, body order.Body, secrets ...*charter.Secret) *order.Signed {
	signed, _ := order.Order{Network: fuzzed.Charter.Network, Region: 1, ID: order.ID{id}, Body: body}.Sign(secrets...)
	return signed
}

func applyNext(r *Replica, proposals ...[]byte) error {
	index := r.Store.Applied().Index + 1
	_, err := r.Apply(consensus.Run{Entries: []consensus.Entry{{Index: index, Proposals: proposals}}, Index: index})
	return err
}
