package ledgertest

import (
	"context"

	"kestrelsound.coop/islandline/internal/ledger"
)

// Timeline is that of a store's view.
func (b *Books) Timeline(context.Context) (timeline ledger.Timeline, err error) {
	slices := b.keptAfter
	for i := range len(b.Events) + 1 {
		for ; len(slices) > 0 && slices[0] <= i; slices = slices[1:] {
			timeline.AddSlice()
		}
		if i < len(b.Events) {
			timeline.AddEvent(b.Events[i].Time())
		}
	}
	return timeline, nil
}
