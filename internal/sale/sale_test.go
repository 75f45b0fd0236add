package sale_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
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

// slips returns a text with each one character changed, and with each two neighbours swapped.
func slips(text, alphabet string) (all []string) {
	for i := range len(text) {
		for _, other := range alphabet {
			all = append(all, text[:i]+string(other)+text[i+1:])
		}
		if i > 0 {
			all = append(all, text[:i-1]+text[i:i+1]+text[i-1:i]+text[i+1:])
		}
	}
	return slices.DeleteFunc(all, func(slip string) bool { return slip == text })
}

func TestAShortCodeCatchesEverySlip(t *testing.T) {
	c := chartertest.New("sale", 1).Charter
	for amount := charter.Amount(1); amount <= 1300; amount++ {
		asked := sale.Sale{To: charter.Address{Region: 1, Account: 7}, Amount: amount, Reference: sale.Reference{byte(amount), 77, byte(amount >> 3), byte(amount * 7)}}
		code, digits := asked.Code(c), fmt.Sprint(int64(amount))
		if got, err := sale.ParseCode(c, code, amount); got != asked || err != nil {
			t.Fatalf("%s is read as %+v, %v", code, got, err)
		}
		for _, slip := range append(slips(digits, "0123456789"), digits+"0", digits+"00", digits+"000", strings.TrimRight(digits, "0")) {
			typed, _ := strconv.ParseInt(slip, 10, 64)
			if _, err := sale.ParseCode(c, code, charter.Amount(typed)); err == nil && slip != digits {
				t.Errorf("the code of %d takes %d", amount, typed)
			}
		}
		address := c.FormatAddress(asked.To) + "-"
		for _, slip := range slips(strings.ReplaceAll(strings.TrimPrefix(code, address), "-", ""), "0123456789abcdefghjkmnpqrstvwxyz") {
			if _, err := sale.ParseCode(c, address+slip, amount); err == nil {
				t.Errorf("%s is taken for %s", address+slip, code)
			}
		}
	}
}
