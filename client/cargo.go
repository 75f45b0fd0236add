package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"kestrelsound.coop/islandline/cargo"
)

const (
	// unloadPatience bounds one attempt to unload, for a node that is alive and gets nowhere.
	unloadPatience = 2 * time.Minute
	cargoAttempts  = 8
	leaderPatience = 5 * time.Second
	leaderAttempts = 3

	unloadPath = "/v1/cargo"
)

// Manifest says what the region has to send. This call, and all that follow in
// this file, need an operator's key.
func (c *Client) Manifest(ctx context.Context) (cargo.Manifest, error) {
	return askLeaderFirst(ctx, c, func(nodes *Client) (cargo.Manifest, error) { return nodes.manifest(ctx) })
}

func (c *Client) manifest(ctx context.Context) (cargo.Manifest, error) {
	r := get("/v1/cargo/manifest")
	if c.once { // No other node is asked meanwhile, so this one's silence must end the call.
		return watchedJSON[cargo.Manifest](ctx, c, r, nil, silenceLimit)
	}
	return fetchJSON[cargo.Manifest](ctx, c, r)
}

// LoadCargo streams the region's notices and then the parcels that are wanted,
// control first. It changes nothing, so a stream that breaks is asked for again.
// It breaks within two seconds if its node falls silent.
//
// It asks the leader first, as Manifest does, since only the leader holds what the region relays.
// Any other node has all the rest.
func (c *Client) LoadCargo(ctx context.Context, wanted cargo.Wanted) (io.ReadCloser, error) {
	return askLeaderFirst(ctx, c, func(nodes *Client) (io.ReadCloser, error) { return nodes.loadCargo(ctx, wanted) })
}

func (c *Client) loadCargo(ctx context.Context, wanted cargo.Wanted) (io.ReadCloser, error) {
	r := postJSON("/v1/cargo/load", wanted)
	for attempt := 1; ; attempt++ {
		stream, err := c.watchedStream(ctx, r, bytes.NewReader(r.body), silenceLimit<<(attempt-1))
		again := errors.Is(err, errSilent) && !c.once || CodeOf(err) == CodePassExpired
		if !again || attempt == cargoAttempts || !sleep(ctx, backOff(attempt)) {
			return stream, err
		}
	}
}

// askLeaderFirst looks for the leader afresh after a failure, since one that has fallen silent is soon replaced.
func askLeaderFirst[Content any](ctx context.Context, region *Client, ask func(*Client) (Content, error)) (Content, error) {
	if !region.allowed.several() {
		return ask(region)
	}
	for range leaderAttempts {
		finding, cancel := context.WithTimeout(ctx, leaderPatience)
		position, err := region.Leader(finding)
		cancel()
		if err != nil {
			break
		}
		if content, err := ask(region.Pin(position).Once()); err == nil || region.once {
			return content, err
		}
	}
	return ask(region)
}

// UnloadCargo hands the region some megabytes of cargo, and returns when all of
// it has been applied. It tries other nodes if one fails or falls silent, and whatever
// a failed attempt had applied then counts among the duplicates.
func (c *Client) UnloadCargo(ctx context.Context, frames []byte) (cargo.Delivery, error) {
	var doubt error
	for attempt := 1; ; attempt++ {
		attemptCtx, cancel := context.WithTimeout(ctx, unloadPatience)
		// On a thin line the cargo itself can delay the heartbeats, so each attempt allows longer.
		delivery, err := watchedJSON[cargo.Delivery](attemptCtx, c, post(unloadPath, nil), bytes.NewReader(frames), silenceLimit<<(attempt-1))
		cancel()
		if errors.Is(err, ErrUnknown) {
			doubt = err
		} else if errors.Is(err, ErrBusy) && doubt != nil {
			err = doubt
		}
		if err == nil || notWorthRepeating(err) || attempt == cargoAttempts {
			return delivery, err
		}
		select {
		case <-time.After(time.Duration(attempt) * 100 * time.Millisecond):
		case <-ctx.Done():
			return delivery, err
		}
	}
}

// StreamCargo is one attempt to hand the region cargo of any length.
func (c *Client) StreamCargo(ctx context.Context, frames io.Reader) (cargo.Delivery, error) {
	return watchedJSON[cargo.Delivery](ctx, c, post(unloadPath, nil), frames, unloadPatience)
}
