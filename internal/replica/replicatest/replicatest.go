// Package replicatest gives tests a replica in memory, with no log and no peers.
package replicatest

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// Network is a network of two regions, with all its keys.
var Network = chartertest.New("fuzz", 2)

// Empty is a node of region 1 that has applied nothing.
func Empty(t testing.TB) *replica.Replica {
	books, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "store", Charter: Network.Charter, Region: 1, Memory: store.Tiny})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { books.Close() })
	r, _ := replica.New(books, 1, Network.Regions[1].Nodes[1])
	return r
}

// Lone is a node of region 1 whose treasury has exported 5 of its 100.
func Lone(t testing.TB) *replica.Replica {
	r := Empty(t)
	r.Random = rand.NewChaCha8([32]byte{})
	issue := InTreasury(1, order.Issue{Number: 1, Amount: 100}, Network.Trustees...)
	export := InTreasury(2, order.Pay{To: charter.Address{Region: 2}, Amount: 5}, Network.Regions[1].Treasurer)
	if err := ApplyNext(r, r.WithEntropy(replica.ProposeOrders(issue, export)), replica.ProposeStatement()); err != nil {
		t.Fatal(err)
	}
	return r
}

// InTreasury signs an order of region 1's treasury.
func InTreasury(id byte, body order.Body, secrets ...*charter.Secret) *order.Signed {
	signed, _ := order.Order{Network: Network.Charter.Network, Region: 1, ID: order.ID{id}, Body: body}.Sign(secrets...)
	return signed
}

// ApplyNext applies proposals as the next entry of the log.
func ApplyNext(r *replica.Replica, proposals ...[]byte) error {
	index := r.Store.Applied().Index + 1
	_, err := r.Apply(consensus.Run{Entries: []consensus.Entry{{Index: index, Proposals: proposals}}, Index: index})
	return err
}
