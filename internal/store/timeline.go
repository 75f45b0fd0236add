package store

import (
	"context"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// Timeline plays the whole history, but restores no order. It fails only if ctx ends.
func (v *View) Timeline(ctx context.Context) (timeline ledger.Timeline, err error) {
	var slices []place
	for _, row := range scan(v.books.rows, []byte{archiveSpace}, []byte{archiveSpace + 1}) {
		slices = append(slices, placeOfSlice(row))
	}
	read := 0
	for record := range v.books.play(volume.Beginning.End) {
		for ; len(slices) > 0 && slices[0] < record.at; slices = slices[1:] {
			timeline.AddSlice()
		}
		cause := record.link.cause
		if record.isReceipt {
			cause = record.stored.cause
		}
		timeline.AddEvent(v.books.causeAt(cause).time)
		if read++; read%4096 == 0 && ctx.Err() != nil {
			break
		}
	}
	for range slices {
		timeline.AddSlice()
	}
	return timeline, ctx.Err()
}
