package api

import (
	"context"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

func (s *memberAPI) addSettingRoute() {
	serve(s.Server, s.reading("/v1/seen/{address}/{setting}", "seen", "Find the version that an order about a limit, an allowance, a mandate or a freeze should name"), s.getSeen)
}

// settings are named for the kinds of order that set them.
var settings = map[string]order.Kind{"set_limit": order.KindSetLimit, "standing": order.KindStanding, "give_mandate": order.KindGiveMandate, "freeze": order.KindFreeze}

// getSeen answers the account's own keys, and the registrars, who set limits and freezes unasked.
func (s *memberAPI) getSeen(ctx context.Context, in *struct {
	AddressParam
	Setting string           `path:"setting" enum:"set_limit,standing,give_mandate,freeze"`
	Region  charter.RegionID `query:"region" doc:"For an allowance, the id of the region that holds it"`
}) (out client.SettingVersion, err error) {
	id, err := s.localAccount(in.Address)
	if err != nil {
		return out, err
	}
	err = s.read(ctx, func(view *store.View) error {
		account, found := view.Account(id)
		if key := bearer(ctx); !slices.Contains(s.regionIn(view.View).Registrars, key) && !(found && s.mayRead(view.View, account, key)) {
			return refuse(client.CodeForbidden, "this needs one of the account's keys, or a registrar's")
		}
		out.Seen = view.Seen(order.Setting{Kind: settings[in.Setting], Account: id, Region: in.Region})
		return nil
	})
	return out, err
}
