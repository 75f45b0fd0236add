package charter_test

import (
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

func TestAnOperatorsKeyHoldsNoOfficeAnywhere(t *testing.T) {
	network := chartertest.New("two hats", 2)
	for office, key := range map[string]charter.Key{
		"a trustee":                  network.Trustees[0].Key(),
		"its own region's treasurer": network.Regions[1].Treasurer.Key(),
		"another region's treasurer": network.Regions[2].Treasurer.Key(),
		"another region's registrar": network.Regions[2].Registrars[0].Key(),
	} {
		region := *network.Charter.Region(1)
		region.Operators = append(slices.Clone(region.Operators), key)
		_, err := network.Charter.Preview(network.Charter.Next(charter.Amendment{Region: &region}))
		if err == nil || !strings.Contains(err.Error(), "could move money") {
			t.Errorf("making the key of %s an operator's: %v", office, err)
		}
	}
}
