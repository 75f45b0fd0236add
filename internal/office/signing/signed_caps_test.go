package signing

import (
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/order"
)

// The cap of 500 was in force. The draft that would have lifted it never got its second signature.
func TestSigningToLiftACapDoesNotExcuseItsLossInARestore(t *testing.T) {
	network := chartertest.New("caps", 2)
	s := NewReader(&office.Office{Options: office.Options{Dir: t.TempDir()}, Charter: network.Charter})
	sign := func(generation uint32, amount charter.Amount) {
		t.Helper()
		draft := order.Order{Network: s.Charter.Network, Region: 1, ID: order.NewID(), Generation: generation}
		draft.Body = order.SetCap{Source: 2, Cap: amount}
		if err := s.noteCap(&order.Signed{Order: draft}); err != nil {
			t.Fatal(err)
		}
	}
	sign(0, 500)
	sign(0, 0)
	lift := order.Order{Region: 1, Generation: 1, Body: order.Reconcile{Fence: 1}}
	if err := s.checkCapsSignedAgain(lift); err == nil || !strings.Contains(err.Error(), "no cap from r2") {
		t.Errorf("lifting the fence: %v", err)
	}
	sign(1, 0)
	if err := s.checkCapsSignedAgain(lift); err != nil {
		t.Errorf("once the trustees have said it again: %v", err)
	}
}
