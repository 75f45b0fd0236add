package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A stored order may name its signer by a position in the account's row, which lets old keys go.
func TestAStoredOrderKeepsItsSignerHoweverManyKeysComeAndGo(t *testing.T) {
	const account = 1
	trade := newTrade(1, 5)
	entries := trade.opening(100)
	var orders []*order.Signed
	for device := range byte(100) {
		old, next := keyOf(account, device), keyOf(account, device+1)
		orders = append(orders, trade.sign(account, old, order.AddKey{Key: next}), trade.sign(account, next, order.RevokeKey{Key: old}))
	}
	for _, signed := range orders {
		entries = append(entries, trade.entry(signed))
	}
	s := open(t, vfs.NewMem())
	err := s.Apply(Position{1, appliedState(1)}, func(l *ledger.Ledger) {
		for _, entry := range entries {
			entry(l)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	view(t, s, func(v *View) {
		for i, signed := range orders {
			receipt, stored, found := v.Receipt(account, signed.ID)
			if !found || receipt.Refusal != ledger.Accepted || !slices.Equal(stored.Signers, signed.Signers) {
				t.Fatalf("order %d came back as %+v, %+v", i, receipt, stored)
			}
		}
	})
}
