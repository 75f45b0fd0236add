package courier

import (
	"context"
	"fmt"
	"io"
	"sync"

	"kestrelsound.coop/islandline/cargo"
)

const (
	// sortedBytes is how far an unload reads ahead for notices and control.
	// Anything longer was put in order by whoever loaded it.
	sortedBytes = 8 << 20
	// maxUnloads bounds the memory that reading ahead takes.
	maxUnloads = 8
)

// Unload takes cargo in, and returns when all of it has been applied, or kept to
// be passed on. Bad cargo is counted, and is never an error. After an error, send the same again.
func (c *Courier) Unload(ctx context.Context, from io.Reader) (cargo.Delivery, error) {
	if err := c.intake.unloads.Acquire(ctx, 1); err != nil {
		return cargo.Delivery{}, err
	}
	defer c.intake.unloads.Release(1)
	c.early.unloads.Add(1)
	defer signal(c.early.stirred)
	defer c.early.unloads.Add(-1)
	var (
		mu    sync.Mutex
		total cargo.Delivery
	)
	count := func(one cargo.Delivery) {
		mu.Lock()
		defer mu.Unlock()
		total.Add(one)
	}
	reader, arrival := cargo.NewReader(from), c.newArrival(ctx, byDrive)
	var readErr error
	for readErr == nil && arrival.ctx.Err() == nil {
		var pieces []cargo.Piece
		pieces, readErr = readAhead(reader)
		Sort(pieces)
		taken := c.watchForNews(pieces)
		for _, piece := range pieces {
			arrival.take(piece, count)
		}
		taken()
	}
	arrival.retakeOwnEarly(func(one cargo.Delivery) {
		mu.Lock()
		defer mu.Unlock()
		total.Add(one)
		total.Early--
	})
	err := arrival.finish()
	if err == nil && readErr != io.EOF {
		err = fmt.Errorf("reading cargo: %w", readErr)
	}
	total.Add(reader.Skipped())
	c.count(reader.Skipped())
	return total, err
}

func readAhead(reader *cargo.Reader) (pieces []cargo.Piece, err error) {
	// A kept frame pins the damaged bytes around it, so those count too.
	for start := reader.Skipped().Bytes; reader.Skipped().Bytes-start < sortedBytes; {
		piece, err := reader.Next()
		if err != nil {
			return pieces, err
		}
		pieces = append(pieces, piece)
	}
	return pieces, nil
}

func (c *Courier) count(delivery cargo.Delivery) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.taken.Add(delivery)
}
