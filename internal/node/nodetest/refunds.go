package nodetest

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// Dated returns a refund with its line's time, as the account's reader finds it, and any other body as it is.
func Dated(t testing.TB, reader *client.Client, account charter.AccountID, body order.Body) order.Body {
	t.Helper()
	refund, is := body.(order.Refund)
	if !is {
		return body
	}
	page, err := reader.History(t.Context(), account, client.HistoryQuery{Before: refund.Posting + 1, NewestFirst: true, Limit: 1})
	if err != nil || len(page.Lines) == 0 {
		t.Fatalf("reading line %d: %v", refund.Posting, err)
	}
	refund.Received = page.Lines[0].Time
	return refund
}
