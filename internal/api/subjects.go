package api

import (
	"context"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

func (s *Server) addSubjectRoutes() {
	serve(s, s.reading("/v1/registry/{address}", "registry", "Read, as a registrar, how an account stands, and the orders that a recovery or a thaw must replace"), s.getRegistry)
	serve(s, s.reading("/v1/registry/invitations", "invitations", "List, as a registrar, the invitations and what each has opened"), s.getInvitations)
	serve(s, s.reading("/v1/registry/members", "members", "List, as a registrar, the accounts that were opened here"), s.getMembers)
	serve(s, s.reading("/v1/seen/{address}/{setting}", "seen", "Find the version that an order about a limit, an allowance, a mandate or a freeze should name"), s.getSeen)
	serve(s, route{pattern: "GET /v1/caps/{source}", name: "lastCap", summary: "Find the order that a new cap must replace",
		reads: true}, s.getLastCap)
	serve(s, route{pattern: "GET /v1/reconciliation", name: "lastReconciliation", summary: "Find the order that a new reconciliation must follow",
		reads: true}, s.getLastReconciliation)
}

func (s *Server) getRegistry(ctx context.Context, in *AddressParam) (out client.Registry, err error) {
	account, err := s.localAccount(in.Address)
	if err != nil {
		return out, err
	}
	err = s.readAsRegistrar(ctx, func(view *store.View) {
		out.LastRecovery = view.Last(order.Subject{Kind: order.KindRecover, Number: uint64(account)})
		out.LastFreeze = view.Last(order.Subject{Kind: order.KindFreeze, Number: uint64(account)})
		held, exists := view.Account(account)
		out.Exists, out.Name, out.Frozen, out.Closed, out.Home = exists, held.Name, held.Frozen, held.Closed, s.format(held.Home)
		out.History, out.Handover = view.HistoryName(), s.handover(view, account, out.LastRecovery)
		out.Unclaimed, out.Number, out.ClaimedBy = held.Unclaimed(), numberOf(view, held), claimantOf(held)
		out.Latest = view.LatestProtection(account)
		out.HandedTo = handedTo(view, account, out.LastRecovery)
		out.KeysChanged = out.HandedTo != nil && slices.ContainsFunc(held.Keys, func(key ledger.AccountKey) bool { return !key.Revoked && key.Key != *out.HandedTo })
	})
	return out, err
}

// settings are named for the kinds of order that set them.
var settings = map[string]order.Kind{"set_limit": order.KindSetLimit, "standing": order.KindStanding, "give_mandate": order.KindGiveMandate, "freeze": order.KindFreeze}

// getSeen answers the account's own keys, and the registrars, who set limits and freezes unasked.
func (s *Server) getSeen(ctx context.Context, in *struct {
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

// getLastCap is open because anyone may draft a cap.
func (s *Server) getLastCap(ctx context.Context, in *struct {
	Source charter.RegionID `path:"source"`
}) (out client.LastCap, err error) {
	err = s.read(ctx, func(view *store.View) error {
		out.Order = view.Last(order.Subject{Kind: order.KindSetCap, Number: uint64(in.Source)})
		source, _ := view.Peer(in.Source)
		out.Cap = view.OwnCap(source)
		return nil
	})
	return out, err
}

// getLastReconciliation is open for the same reason, and tells no amount.
func (s *Server) getLastReconciliation(ctx context.Context, _ *struct{}) (out client.LastReconciliation, err error) {
	err = s.read(ctx, func(view *store.View) error {
		out.Order = view.Last(order.Subject{Kind: order.KindReconcile})
		return nil
	})
	return out, err
}
