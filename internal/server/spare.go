package server

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/node"
)

// WaitAsSpare returns once the machine is no longer an idle spare, or ctx ends. Open the home again afterwards.
func WaitAsSpare(ctx context.Context, h *home.Home, papers *home.Papers, config node.Config, log *slog.Logger) error {
	var known atomic.Pointer[charter.Charter]
	known.Store(papers.Current)
	stop, err := config.AnswerAsSpare(known.Load, log)
	if err != nil {
		return err
	}
	defer stop()
	log.Info("waiting as a spare")
	daemon.SdNotify(false, daemon.SdNotifyReady)
	for {
		daemon.SdNotify(false, daemon.SdNotifyWatchdog)
		if err := followNews(ctx, h, papers, config); err != nil {
			return err
		}
		known.Store(papers.Current)
		if !IsIdleSpare(papers, config) {
			log.Info("no longer a spare")
			return nil
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(node.SpareInterval):
		}
	}
}

// IsIdleSpare reports whether a machine has never served, and the charter names it as a spare.
// One that was restored as a founder has served, by a swap that the backup holds and its home may lack.
func IsIdleSpare(papers *home.Papers, config node.Config) bool {
	held := papers.Current
	pin, _ := config.Pin() // An idle spare needs none.
	founder := pin.Founding.Restored && slices.Contains(pin.Founding.Founders, consensus.NodeID(config.ID))
	return held.Region(config.Region).Spare(config.ID) != nil && held.LastEntry(config.Region, config.ID) == nil && !founder
}

// followNews takes the lineage before it saves the swap that names it, so that a power cut cannot leave a node without one.
func followNews(ctx context.Context, h *home.Home, papers *home.Papers, config node.Config) error {
	before := papers.Current
	for _, documents := range config.AskForNews(ctx, before) {
		_ = papers.Amend(documents...) // Anyone may have answered, and what was verified stands.
	}
	if papers.Current == before {
		return nil
	}
	for _, swap := range papers.Current.StandingSwaps(config.Region) {
		if swap.Spare != config.ID {
			continue
		}
		config.Amendments, config.Swaps = papers.Amendments, papers.Current.SignedSwaps()
		if _, err := node.Rejoin(config, consensus.ClusterID(swap.Lineage), true); err != nil {
			return fmt.Errorf("taking the region's lineage: %w", err)
		}
	}
	return papers.Write(h.CharterFile())
}
