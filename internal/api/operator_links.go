package api

import (
	"context"
	"errors"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/node"
)

func (s *operatorAPI) addLinkRoute() {
	serve(s.Server, s.operating("POST /v1/links", "links", "Pause or resume the region's links"), s.setLinks)
}

func (s *operatorAPI) setLinks(ctx context.Context, in *struct{ Body client.Links }) (done, error) {
	err := s.node.SetPaused(ctx, bearer(ctx), in.Body.Paused, in.Body.Peers...)
	if errors.Is(err, node.ErrNoSuchPeer) {
		return done{}, refuse(client.CodeNotFound, "%v", err)
	}
	if errors.Is(err, node.ErrNoOperator) {
		return done{}, refuse(client.CodeForbidden, "%v", err)
	}
	s.log.Info("an operator set the links", "paused", in.Body.Paused, "peers", in.Body.Peers, "key", bearer(ctx))
	return done{}, err
}
