package collection

import (
	"context"
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/client"
)

func TestMandatesThatDifferOnlyInSpellingCountAsOne(t *testing.T) {
	const typed, pasted = "båt", "ba\u030at"
	network := chartertest.New("collection", 1).Charter
	payer := network.FormatAddress(charter.Address{Region: 1, Account: 7})
	taken := []client.Collection{{Amount: 30}}
	for want, held := range map[string][]client.Mandate{
		"due [" + pasted + "]": {{Name: pasted, Cap: 50}},
		"over_mandate []":      {{Name: typed, Cap: 50, Given: 1}, {Name: pasted, Cap: 20, Given: 2}},
		"collected []":         {{Name: typed, Cap: 50, Given: 2}, {Name: pasted, Cap: 50, Given: 1, Ended: true, Taken: taken}},
		"due [" + typed + "]":  {{Name: typed, Cap: 50, Given: 1}, {Name: pasted, Cap: 20, Given: 2, Ended: true}},
		"due [\u200fb\u00e5t]": {{Name: "\u200f" + typed, Cap: 50}},
	} {
		f, err := Read(Source{Content: []byte(payer + ",0.30"), Name: "Båt", Period: "2031", Payee: charter.Address{Region: 1}}, network, network.ParseAddress)
		if err != nil {
			t.Fatal(err)
		}
		err = f.Assess(t.Context(), func(_ context.Context, q client.MandateQuery) (page client.MandatePage, _ error) {
			for _, m := range held {
				if m.Payer, m.Every = payer, f.Period.Every; q.Name == "" {
					page.Names = append(page.Names, m.Name)
				} else if q.Name == m.Name {
					page.Mandates = append(page.Mandates, m)
				}
			}
			return page, nil
		}, func(int) {})
		var names []string
		for _, part := range f.Parts() {
			names = append(names, part.Name)
		}
		if got := fmt.Sprintf("%s %s", f.Rows[0].State, names); err != nil || got != want {
			t.Errorf("it is %+q, want %+q: %v", got, want, err)
		}
	}
}
