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
	// unloadPatience bounds one attempt to unload, so that a node that has gone
	// silent does not keep the cargo from the others.
	unloadPatience = 2 * time.Minute
	unloadAttempts = 8
)

// Manifest says what the region has to send. This call, and all that follow in
// this file, need an operator's key.
func (c *Client) Manifest(ctx context.Context) (cargo.Manifest, error) {
	return fetchJSON[cargo.Manifest](ctx, c, get("/v1/cargo/manifest"))
}

// LoadCargo streams the region's notices and then the parcels that are wanted,
// control first. It changes nothing, so a stream that breaks is asked for again.
func (c *Client) LoadCargo(ctx context.Context, wanted cargo.Wanted) (io.ReadCloser, error) {
	r := postJSON("/v1/cargo/load", wanted)
	return c.stream(ctx, r, bytes.NewReader(r.body))
}

// UnloadCargo hands the region some megabytes of cargo, and returns when all of
// it has been applied. It tries other nodes if one fails, and whatever a failed
// attempt had applied then counts among the duplicates.
func (c *Client) UnloadCargo(ctx context.Context, frames []byte) (cargo.Delivery, error) {
	var doubt error
	for attempt := 1; ; attempt++ {
		attemptCtx, cancel := context.WithTimeout(ctx, unloadPatience)
		delivery, err := c.StreamCargo(attemptCtx, bytes.NewReader(frames))
		cancel()
		if errors.Is(err, ErrUnknown) {
			doubt = err
		} else if errors.Is(err, ErrBusy) && doubt != nil {
			err = doubt
		}
		if err == nil || Declined(err) || attempt == unloadAttempts {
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
	answer, err := c.stream(ctx, post("/v1/cargo", nil), frames)
	if err != nil {
		return cargo.Delivery{}, err
	}
	defer answer.Close()
	body, err := io.ReadAll(io.LimitReader(answer, maxResponse))
	if err != nil {
		return cargo.Delivery{}, unanswered(true, err)
	}
	return decode[cargo.Delivery](body, true)
}
