package repair

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"kestrelsound.coop/islandline/internal/consensus/flow"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// shortHistory stays in the page cache of the smallest node, and is soon read into it after a power cut.
const shortHistory = 8 * store.VolumeBytes

// lull is how long no volume must have closed. In a flood they close every few seconds, and the work would be wasted.
const lull = 15 * time.Second

const (
	// While there are members, a step rests so many times as long as it took. That time includes its reads, so this spares the disk too.
	restRatio = 19
	// None is taken while the node is pressed, which is looked at again after pressedRest.
	pressedRest = time.Second
)

// A ScreenfulStore is a [store.Store].
type ScreenfulStore interface {
	Volumes() []volume.Label
	RenewScreenfuls(step int) (more bool, err error)
}

// RenewOneStep rests after it.
func RenewOneStep(ctx context.Context, books ScreenfulStore, step int, demand func() flow.Demand) (more bool, err error) {
	began := time.Now()
	more, err = books.RenewScreenfuls(step)
	if demand() != flow.Idle {
		sleep(ctx, time.Since(began)*restRatio)
	}
	for more && demand() == flow.Pressed && sleep(ctx, pressedRest) {
	}
	return more, err
}

// RenewScreenfuls follows each closed volume with a pass over all accounts, until ctx ends. It makes none while the
// disk lacks room, or while all closed history is so short that it stays in memory. See journal/age-at-full-size.md.
func RenewScreenfuls(ctx context.Context, books ScreenfulStore, demand func() flow.Demand, hasRoom func() bool, log *slog.Logger) {
	var seen, renewed volume.Label
	// A pass that was cut short is finished first, or the last accounts might never be reached.
	var begun volume.Label
	step := 0
	for sleep(ctx, lull) {
		last := volume.Last(books.Volumes())
		quiet := last == seen
		if seen = last; !quiet || last.End*volume.PageBytes < shortHistory || !hasRoom() {
			continue
		}
		var failed error
		for renewed != last && volume.Last(books.Volumes()) == last && ctx.Err() == nil {
			if step == 0 {
				begun = last
			}
			more, err := RenewOneStep(ctx, books, step, demand)
			if step++; !more {
				step, renewed = 0, begun
			}
			failed = cmp.Or(failed, err)
		}
		if failed != nil && ctx.Err() == nil {
			log.Warn("some home screens will be slower to read", "error", failed)
		}
	}
}
