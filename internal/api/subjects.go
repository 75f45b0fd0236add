package api

import (
	"context"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

func (s *Server) addSubjectRoutes() {
	serve(s, s.reading("/v1/registry/{address}", "registry", "Find, as a registrar, the orders that a recovery or a thaw must replace"), s.getRegistry)
	serve(s, route{pattern: "GET /v1/caps/{source}", name: "lastCap", summary: "Find the order that a new cap must replace",
		gate: s.reads}, s.getLastCap)
}

func (s *Server) getRegistry(ctx context.Context, in *AddressParam) (out client.Registry, err error) {
	account, err := s.localAccount(in.Address)
	if err != nil {
		return out, err
	}
	err = s.read(ctx, func(view *store.View) error {
		if !slices.Contains(s.regionIn(view.View).Registrars, bearer(ctx)) {
			return refuse(client.CodeForbidden, "this needs the key of one of %s's registrars", s.region().Name)
		}
		out.LastRecovery = view.Last(order.Subject{Kind: order.KindRecover, Number: uint64(account)})
		out.LastFreeze = view.Last(order.Subject{Kind: order.KindFreeze, Number: uint64(account)})
		return nil
	})
	return out, err
}

// getLastCap is open because anyone may draft a cap. It does not tell the amount.
func (s *Server) getLastCap(ctx context.Context, in *struct {
	Source charter.RegionID `path:"source"`
}) (out client.LastCap, err error) {
	err = s.read(ctx, func(view *store.View) error {
		out.Order = view.Last(order.Subject{Kind: order.KindSetCap, Number: uint64(in.Source)})
		return nil
	})
	return out, err
}
