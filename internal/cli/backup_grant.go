package cli

import (
	"bytes"
	"context"
	"log/slog"
	"sync"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// grantForm names the file, beside the follower's charter, in which it keeps a region's grant.
const grantForm = "follower-of-%s.grant"

// A keptGrant is the follower's own copy of its grant, which nodes below level 4 have sealed. It gives that back to nodes that have forgotten it.
type keptGrant struct {
	path string
	log  *slog.Logger

	mu      sync.Mutex
	sealed  []byte
	unsaved bool
}

func readKeptGrant(path string, log *slog.Logger) *keptGrant {
	sealed, _ := durable.ReadFile(path) // The nodes replace one that is lost or damaged.
	return &keptGrant{path: path, log: log, sealed: sealed}
}

// exchange leaves both the node and the follower with the newer of their grants.
func (g *keptGrant) exchange(ctx context.Context, with *client.Client) error {
	g.mu.Lock()
	shown := g.sealed
	g.mu.Unlock()
	newest, err := with.ExchangeGrant(ctx, shown)
	if client.CodeOf(err) == client.CodeForbidden {
		return nil // Its next request is refused too, but may first show a rollback.
	} else if err != nil {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if !bytes.Equal(g.sealed, shown) || bytes.Equal(newest, shown) && !g.unsaved {
		return nil
	}
	err = durable.WriteFile(g.path, newest, 0o600)
	if err != nil && !g.unsaved {
		g.log.Warn("cannot save the follower's grant", "error", err) // A full disk must not keep it from reporting a rollback.
	}
	g.sealed, g.unsaved = newest, err != nil
	return nil
}
