package api

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
)

type confirmationQuery struct {
	Peer    charter.RegionID `path:"peer" doc:"The other region's id"`
	Outward bool             `query:"outward" doc:"List this region's exports, and not what it has credited"`
	First   uint64           `query:"first" doc:"The index at which the page before ended"`
}

func (s *operatorAPI) confirm(ctx context.Context, q *confirmationQuery) ([]byte, error) {
	page, err := s.node.Confirm(ctx, ledger.Page{Peer: q.Peer, Outward: q.Outward, First: q.First})
	if errors.Is(err, ledger.ErrNothingClosed) {
		return nil, refuse(client.CodeCannot, "%v", err)
	}
	return page, err
}

// confirmForPeer shows a region's operator only the trade with her own region. Such reads take
// turns among themselves, so that a captured region can keep neither members nor operators waiting.
func (s *operatorAPI) confirmForPeer(ctx context.Context, q *confirmationQuery) (page []byte, err error) {
	if err := s.checkPeersOperator(ctx, q.Peer); err != nil {
		return nil, err
	}
	err = limited(ctx, s.peersConfirmations, func() (err error) {
		page, err = s.confirm(ctx, q)
		return err
	})
	return page, cmp.Or(s.checkPeersOperator(ctx, q.Peer), err) // The node has caught up meanwhile.
}

func (s *operatorAPI) checkPeersOperator(ctx context.Context, id charter.RegionID) error {
	network := s.node.Charter()
	if peer := network.Region(id); peer != nil && !s.isSuspended(bearer(ctx)) && slices.Contains(peer.Operators, bearer(ctx)) {
		return nil
	}
	return refuse(client.CodeForbidden, "this needs the key of one of that region's operators")
}
