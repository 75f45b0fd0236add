package server

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/node"
)

// keepHome keeps in the home what the node would need if its data were lost:
// that its region exists, the amendments that name its peers, and who has left.
func keepHome(ctx context.Context, h *home.Home, papers *home.Papers, n *node.Node, log *slog.Logger) {
	if n.WaitReady(ctx) != nil {
		return
	}
	log.Info("ready")
	for _, amendment := range papers.Amendments {
		n.Notice(ctx, amendment) // A new or restored region may lack some. If this fails, couriers bring them.
	}
	_, err := h.EndFounding()
	savedDeparted := 0
	for saved := papers.Founding; ; err = nil {
		changed := n.Changed() // At once: a restore names its founders from the home's charter.
		if applied := n.Charter(); goesBeyond(applied, saved) && applied.Number >= papers.Current.Number {
			if err = keepCharter(h, papers, n); err == nil {
				saved = applied
			}
		}
		if departed := n.Departed(); err == nil && len(departed) > savedDeparted {
			if err = h.KeepDeparted(departed); err == nil {
				savedDeparted = len(departed)
			}
		}
		if err != nil {
			log.Error("could not bring the home up to date", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-time.After(time.Second):
		}
	}
}

func goesBeyond(c, other *charter.Charter) bool {
	return c != other && (c.Number > other.Number || len(c.SignedSwaps()) > len(other.SignedSwaps()))
}

// keepCharter follows the ledger, even onto another branch than the home's.
func keepCharter(h *home.Home, papers *home.Papers, n *node.Node) error {
	amendments := n.Amendments()
	if len(amendments) < len(papers.Amendments) {
		return nil // The store has stopped.
	}
	if err := papers.Replace(slices.Concat(amendments, n.Charter().SignedSwaps())); err != nil {
		return err
	}
	if err := papers.Write(h.CharterFile()); err != nil {
		return err
	}
	return h.DeleteRetiredSecrets(papers.Current)
}
