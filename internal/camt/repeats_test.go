package camt_test

import (
	"testing"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/order"
)

func TestTwoPayersShareNoEndToEndIDAcrossStatements(t *testing.T) {
	if knownbug.StillFails(t, "two-payers-share-an-end-to-end-id", `both payments have`) {
		return
	}
	first := client.Line{Seq: 1, Amount: 5, Kind: client.KindReceived, Order: order.ID{1}, Counterparty: "skerry-2-abcd"}
	second := client.Line{Seq: 2, Amount: 7, Kind: client.KindReceived, Order: order.ID{1}, Counterparty: "skerry-3-efgh"}
	if id := entriesOf(t, statementOf(5, first))[0].EndToEnd; id == entriesOf(t, statementOf(7, second))[0].EndToEnd {
		t.Errorf("both payments have %s", id)
	}
}
