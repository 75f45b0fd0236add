package client

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func TestAPlainReceiptIsWrittenAsAnyOtherIs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		receipt := Receipt{
			ID: rapid.Make[order.ID]().Draw(t, "id"), Time: charter.Time(rapid.Int64().Draw(t, "time")),
			Balance: charter.Amount(rapid.Int64().Draw(t, "balance")), BalanceWithheld: rapid.Bool().Draw(t, "withheld"),
			Replayed: rapid.Bool().Draw(t, "replayed"),
		}
		got, _ := receipt.MarshalJSON()
		if want, err := receipt.marshalAny(); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("got %s, want %s (%v)", got, want, err)
		}
	})
}
