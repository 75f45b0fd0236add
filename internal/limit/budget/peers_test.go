package budget

import "testing"

func TestOnePeerCannotFillADiskInAWeekOrHoldUpAnother(t *testing.T) {
	const week, minute, slice = 7 * 24 * 3600_000, 60_000, 1 << 20
	for tight, most := range map[bool]uint64{false: 200e9, true: 1 << 30} {
		var peers Peers
		peers.SetRoom(Room{Low: tight})
		thief := Peer{Region: 2}
		var written uint64
		for elapsed := int64(0); elapsed < week && written <= most; elapsed += minute {
			peers.Advance(elapsed)
			for ; !peers.MustWait(thief) && written <= most; written += slice {
				peers.Charge(thief, slice)
			}
		}
		if written > most || written < most/2 {
			t.Errorf("with tight %t, a peer wrote %d bytes in a week", tight, written)
		}
		if peers.MustWait(Peer{Region: 3}) || peers.MustWait(Peer{Region: 2, Epoch: 1}) {
			t.Error("another region, or the keys that replace the thief's, must wait")
		}
	}
}
