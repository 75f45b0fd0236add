package phone

import (
	"errors"
	"time"

	"kestrelsound.coop/islandline/client"
)

// A backoff is that of lib/backoff.js.
type backoff struct {
	// random draws from 0 to below 1.
	random func() float64
	// usual is zero at the first pause.
	usual      time.Duration
	doors      doorSet
	triedSince time.Time
}

// tried returns the doors that the request has tried, for an attempt to add to.
func (b *backoff) tried() *doorSet {
	if time.Since(b.triedSince) > triesKept {
		b.doors, b.usual = 0, min(b.usual, longestPause)
	}
	if b.doors == 0 {
		b.triedSince = time.Now()
	}
	return &b.doors
}

func (b *backoff) pause() time.Duration {
	return time.Duration(float64(max(b.usual, firstPause)) * (0.5 + b.random()))
}

func (b *backoff) isShort() bool { return b.usual <= firstPause*5/2 }

func (b *backoff) shorten() { b.usual = 0 }

func (b *backoff) standBack() { b.usual = max(b.usual, firstPauseInACrush) }

func (b *backoff) isStandingBack() bool { return b.usual > longestPause }

func (b *backoff) grow() {
	if b.isStandingBack() {
		b.usual = laterPauseInACrush
		return
	}
	b.usual = min(max(b.usual, firstPause)*5/2, longestPause)
}

// after returns the pause after a failure, which is no shorter than the node has asked for.
func (b *backoff) after(err error) time.Duration {
	pause := b.pause()
	if problem, ok := errors.AsType[*client.Problem](err); ok {
		pause += time.Duration(problem.RetryAfter) * time.Second
	}
	b.grow()
	return pause
}
