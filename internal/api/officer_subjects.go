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

func (s *officerAPI) addSubjectRoutes() {
	serve(s.Server, s.reading("/v1/registry/{address}", "registry", "Read, as a registrar, how an account stands, and the orders that a recovery or a thaw must replace"), s.getRegistry)
	serve(s.Server, s.reading("/v1/registry/invitations", "invitations", "List, as a registrar, the invitations and what each has opened"), s.getInvitations)
	serve(s.Server, s.reading("/v1/registry/members", "members", "List, as a registrar, the accounts that were opened here"), s.getMembers)
	serve(s.Server, route{pattern: "GET /v1/caps/{source}", name: "lastCap", summary: "Find the order that a new cap must replace",
		reads: true}, s.getLastCap)
	serve(s.Server, route{pattern: "GET /v1/reconciliation", name: "lastReconciliation", summary: "Find the order that a new reconciliation must follow",
		reads: true}, s.getLastReconciliation)
}

func (s *officerAPI) getRegistry(ctx context.Context, in *AddressParam) (out client.Registry, err error) {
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

// getLastCap is open because anyone may draft a cap.
func (s *officerAPI) getLastCap(ctx context.Context, in *struct {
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
func (s *officerAPI) getLastReconciliation(ctx context.Context, _ *struct{}) (out client.LastReconciliation, err error) {
	err = s.read(ctx, func(view *store.View) error {
		out.Order = view.Last(order.Subject{Kind: order.KindReconcile})
		return nil
	})
	return out, err
}
