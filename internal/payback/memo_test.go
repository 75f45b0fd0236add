package payback

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

func TestOnlyAReturnMayNameAPartOfItsPayment(t *testing.T) {
	currency, about := charter.Currency{Code: "KSD", Decimals: 2}, client.About{Payment: "1-2-3", Amount: 50_00}
	for rest, want := range map[string]bool{"50.00": true, "20.00 of 50.00": true, "50.00 of 50.00": false, "60.00 of 50.00": false, "20 of 50.00": false} {
		if got, is := Return.Read(currency, string(Return)+rest+" KSD. Ref 1-2-3"); is != want || is && got != about {
			t.Errorf("a return of %s reads as %+v, %v", rest, got, is)
		}
	}
	if _, is := Request.Read(currency, Request.MemoOfPart(currency, about, 20_00)); is {
		t.Error("a request named a part")
	}
}
