package server

import (
	"context"
	"log/slog"
	"time"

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
	for saved := uint64(0); ; err = nil {
		changed := n.Changed() // At once: a restore names its founders from the home's charter.
		if applied := n.Charter().Number; applied > saved && applied >= papers.Current.Number {
			if err = keepCharter(h, papers, n); err == nil {
				saved = papers.Current.Number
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

// keepCharter follows the ledger, even onto another branch than the home's.
func keepCharter(h *home.Home, papers *home.Papers, n *node.Node) error {
	amendments := n.Amendments()
	if len(amendments) < len(papers.Amendments) {
		return nil // The store has stopped.
	}
	if err := papers.Replace(amendments); err != nil {
		return err
	}
	if err := papers.Write(h.CharterFile()); err != nil {
		return err
	}
	return h.DeleteRetiredSecrets(papers.Current)
}
