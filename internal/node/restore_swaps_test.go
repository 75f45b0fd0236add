package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

// A crossing is a history of two swaps, and an amendment that crosses them.
type crossing struct {
	swaps [2]struct{ dead, spare charter.NodeID }
	// These count the swaps that the backup has, and those signed before and after the amendment.
	backedUp, signedBefore, signedAfter int
}

func TestARestoreFollowsEverySwapThatWasSigned(t *testing.T) {
	for _, swaps := range [][2]struct{ dead, spare charter.NodeID }{{{2, 6}, {3, 7}}, {{3, 7}, {2, 6}}, {{3, 7}, {7, 6}}} {
		for counts := range 3 * 3 * 3 {
			c := crossing{swaps, counts % 3, counts / 3 % 3, counts / 9}
			t.Run(fmt.Sprint(c), c.restore)
		}
	}
}

func (c crossing) restore(t *testing.T) {
	network := chartertest.New("crossing", 1)
	kept := network.WithSpares(network.Charter.Regions[0], 6, 7)
	network.Charter.Regions[0] = network.WithSpares(kept, 8)
	amendment := network.Sign(network.Charter.Next(charter.Amendment{Region: &kept}).Draft())

	lost, backup := booksAfterSwaps(t, network, c, len(c.swaps)), booksAfterSwaps(t, network, c, c.backedUp)
	var last *charter.Charter
	change(t, lost, func(l *ledger.Ledger) error {
		err := errors.Join(signSwaps(network, l, c.signedBefore), replica.AmendOffline(l, amendment), signSwaps(network, l, c.signedAfter))
		last = l.Charter()
		return err
	})

	home := node.Config{Charter: network.Charter, Amendments: [][]byte{amendment}, Swaps: last.SignedSwaps(), Region: 1, ID: 1}
	founding, err := home.Fence(backup, 1)
	if err != nil {
		t.Fatal(err)
	}
	change(t, backup, func(l *ledger.Ledger) error {
		restored := l.Charter()
		if !slices.EqualFunc(restored.SignedSwaps(), home.Swaps, bytes.Equal) {
			t.Errorf("the books hold %d of %d signed swaps", len(restored.SignedSwaps()), len(home.Swaps))
		}
		if nodes := replica.MembersOf(restored.Region(1)); !slices.Equal(founding.Founders, slices.Sorted(slices.Values(nodes))) {
			t.Errorf("the founders are %v, and the books' nodes %v", founding.Founders, nodes)
		}
		_, unsigned := last.UnsignedSwap(1)
		knowable := !unsigned || max(c.backedUp, c.signedBefore) == len(c.swaps)
		if is, was := restored.StandingSwaps(1), last.StandingSwaps(1); knowable && !slices.Equal(is, was) {
			t.Errorf("the swaps that stand are %v, and were %v", is, was)
		}
		return nil
	})
}

func booksAfterSwaps(t *testing.T, network *chartertest.Network, c crossing, count int) *store.Store {
	books, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "store", Charter: network.Charter, Region: 1, Memory: store.Tiny})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { books.Close() })
	for _, swap := range c.swaps[:count] {
		change(t, books, func(l *ledger.Ledger) error { return l.SwapIn(0, swap.dead, swap.spare, 9) })
	}
	return books
}

func change(t *testing.T, books *store.Store, do func(*ledger.Ledger) error) {
	t.Helper()
	var refused error
	failed := books.Apply(books.Applied(), func(l *ledger.Ledger) { refused = do(l) })
	if err := errors.Join(failed, refused); err != nil {
		t.Fatal(err)
	}
}

// signSwaps signs up to so many of the swaps that stand.
func signSwaps(network *chartertest.Network, l *ledger.Ledger, most int) error {
	for range most {
		if swap, unsigned := l.Charter().UnsignedSwap(1); unsigned {
			if _, err := l.ApplyNotice(0, network.SignSwap(l.Charter(), swap)); err != nil {
				return err
			}
		}
	}
	return nil
}
