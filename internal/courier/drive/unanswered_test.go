package drive

import (
	"context"
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// A forgetfulHarbour says of control records that some need a volume out of reach.
type forgetfulHarbour struct{ *port }

func (h forgetfulHarbour) UnloadCargo(ctx context.Context, frames []byte) (cargo.Delivery, error) {
	if piece, err := cargo.Parse(frames); err == nil && piece.Parcel != nil && piece.Parcel.Stream.Kind == certificate.Controls {
		return cargo.Delivery{Parcels: 1, Early: 1, Unanswered: 1}, nil
	}
	return h.port.UnloadCargo(ctx, frames)
}

func TestACancelThatNeedsALostVolumeIsSkippedAndKeepsNoExportOnTheDrive(t *testing.T) {
	home, away, drive := voyage(t)
	home.export(away.ID, 1)
	home.load(drive, cargo.Wanted{}) // Only an export that has left can be in such a volume.
	home.export(away.ID, 2)
	home.Do(1, order.Cancel{Destination: away.ID, Index: 0}, home.Member(1))
	home.load(drive, cargo.Wanted{})
	got, err := drive.Unload(nodetest.Patience(t), away.ID, forgetfulHarbour{away}, nil)
	if check(t, err); got.Skipped() != 1 || got.Unanswered != 1 || got.Credited != 3 {
		t.Errorf("unloaded %+v", got)
	}
}
