package client_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

func TestAPurseIsDisownedOnlyIfItsHomeNamesAnother(t *testing.T) {
	home := charter.Address{Region: 1, Account: 7}
	hers := certificate.Deed{Founders: []charter.Key{payer.Key()}}.Anchor(home)
	names := func(region string, anchor charter.Anchor) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			json.NewEncoder(w).Encode(client.Account{Purses: []client.Purse{{Region: region, Anchor: anchor}}})
		}
	}
	unasked := func(http.ResponseWriter, *http.Request) { t.Error("home was asked") }
	for name, story := range map[string]struct {
		anchor charter.Anchor
		home   http.HandlerFunc
		want   error
	}{
		"home names it":            {charter.Anchor{1}, names("r2", charter.Anchor{1}), nil},
		"home names another":       {charter.Anchor{1}, names("r2", charter.Anchor{2}), client.ErrDisowned},
		"home has one of level 1":  {charter.Anchor{1}, names("r2", charter.Anchor{}), client.ErrDisowned},
		"home has forgotten it":    {charter.Anchor{1}, names("r3", charter.Anchor{2}), nil},
		"home is silent":           {charter.Anchor{1}, hangs, nil},
		"her key alone founded it": {hers, unasked, nil},
		"it is of level 1":         {charter.Anchor{}, unasked, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := script(t, story.home)
			format := s.network.Charter.FormatAddress
			purse := client.Account{Address: format(charter.Address{Region: 2, Account: 9}), Home: format(home), Anchor: story.anchor}
			if err := s.CheckPurse(t.Context(), purse); !errors.Is(err, story.want) {
				t.Errorf("the check says %v", err)
			}
		})
	}
}
