package sale_test

import (
	"encoding/json"
	"errors"
	"os"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sale"
)

// The TypeScript client is held to the same vectors, and the pages' tests pay such links and codes.
func TestLinksAndCodesAreTheVectors(t *testing.T) {
	var vectors struct {
		Charter charter.Charter
		Sales   []struct {
			To, Item, Link, Code string
			Amount               charter.Amount
			Sale                 sale.Reference
		}
	}
	text, err := os.ReadFile("testdata/vectors.json")
	if err := errors.Join(err, json.Unmarshal(text, &vectors)); err != nil || len(vectors.Sales) == 0 {
		t.Fatal("no vectors:", err)
	}
	c := &vectors.Charter
	for _, v := range vectors.Sales {
		to, err := c.ParseAddress(v.To)
		want := sale.Sale{To: to, Amount: v.Amount, Reference: v.Sale}
		if link, code := want.Link(c, "", v.Item), want.Code(c); err != nil || link != v.Link || code != v.Code {
			t.Errorf("%+v gives %s and %s, %v", v, link, code, err)
		}
		typed := strings.ToUpper(strings.ReplaceAll(v.Code, "-", " "))
		if got, err := sale.ParseCode(c, typed, v.Amount); got != want || err != nil {
			t.Errorf("%q is read as %+v, %v", typed, got, err)
		}
		if _, err := sale.ParseCode(c, v.Code, v.Amount+10); err != sale.ErrMismatch {
			t.Errorf("%s with another amount gives %v", v.Code, err)
		}
		if _, err := sale.ParseCode(c, v.To, v.Amount); err != sale.ErrNoCode {
			t.Errorf("an address gives %v", err)
		}
		if got := sale.NamedBy(want.Memo(v.Item)); got != v.Sale.String() {
			t.Errorf("the memo of %s names %q", v.Sale, got)
		}
	}
}
