package charter_test

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
)

func TestAmountsAreReadExactlyOrNotAtAll(t *testing.T) {
	text, err := os.ReadFile("testdata/amounts.json")
	if err != nil {
		t.Fatal(err)
	}
	var vectors []struct {
		Decimals      int
		Text, Refused string
		Amount        charter.Amount
	}
	if err := json.Unmarshal(text, &vectors); err != nil || len(vectors) == 0 {
		t.Fatalf("%d vectors: %v", len(vectors), err)
	}
	for _, v := range vectors {
		got, err := charter.Currency{Code: "KSD", Decimals: v.Decimals}.Parse(v.Text)
		if got != v.Amount || (err != nil) != (v.Refused != "") || err != nil && !strings.Contains(err.Error(), v.Refused) {
			t.Errorf("%+v is read as %d, %v", v, got, err)
		}
	}
	if got := (charter.Currency{Code: "KSD", Decimals: 2}).Format(-5); got != "-0.05 KSD" {
		t.Errorf("-5 is written %q", got)
	}
}
