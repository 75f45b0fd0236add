package webhook

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"kestrelsound.coop/islandline/client"
)

const regionSilent = "the region is not answering; if it has been restored, fetch the new charter and start again"

// Persist asks a region until it has an answer, or an error that ends a forwarder. It returns nil if ctx ends first.
// All that a forwarder asks goes through it, since a shop hears of no payment once the forwarder has exited.
func Persist(ctx context.Context, log *slog.Logger, ask func() error) error {
	for ctx.Err() == nil {
		err := ask()
		if err == nil || ctx.Err() != nil {
			break
		} else if isFinal(err) {
			return err
		}
		log.Warn(regionSilent, "error", err)
		pause(ctx, time.Second)
	}
	return nil
}

// isFinal names what ends a forwarder. Any other answer, such as one of a later release, is waited out.
func isFinal(err error) bool {
	switch client.CodeOf(err) {
	case "": // The fault is not the region's: the disk has failed, say, or the endpoint is gone.
		return true
	case client.CodeForbidden, client.CodeNotEntitled, client.CodeNotFound, client.CodeUnknownAccount: // The key has no such account.
		return true
	}
	return errors.Is(err, client.ErrRefused)
}
