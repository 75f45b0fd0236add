package api

import (
	"context"
	"errors"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
)

func (s *operatorAPI) swap(ctx context.Context, in *struct{ Body client.Swapping }) (done, error) {
	switch err := s.node.SwapIn(ctx, in.Body.Dead, in.Body.Spare); {
	case errors.Is(err, node.ErrNotSwapped):
		return done{}, refuse(client.CodeCannot, "%v", err).hint("the node must be off, and the spare running and in reach of the others")
	case errors.Is(err, ledger.ErrNoSwap):
		return done{}, refuse(client.CodeCannot, "%v", err)
	case err != nil:
		return done{}, err
	}
	s.log.Warn("an operator swapped in a spare", "dead", in.Body.Dead, "spare", in.Body.Spare, "key", bearer(ctx))
	return done{}, nil
}
