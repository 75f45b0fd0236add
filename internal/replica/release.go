package replica

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/wire"
)

// A release has no payload at level 1, which ignores any. From level 2 it may have one of these, and then:
const (
	releaseWithout    = 1 // the numbers of the archived slices that are lost
	releaseReconsider = 2 // nothing
)

// ProposeReleaseWithout is ProposeRelease, but passes over the archived slices that are lost.
func ProposeReleaseWithout(lost ...uint64) []byte {
	return wire.AppendUvarints([]byte{kindRelease, releaseWithout}, lost...)
}

// ProposeReconsider returns a proposal to judge again what releases have passed over.
func ProposeReconsider() []byte { return []byte{kindRelease, releaseReconsider} }

func prepareRelease(now charter.Time, payload []byte) step {
	return func(l *ledger.Ledger) any {
		var lost []uint64
		if in := wire.NewReader(payload); in.Len() > 0 && l.Activated() {
			switch in.Byte() {
			case releaseWithout:
				for in.Len() > 0 && in.Err() == nil {
					lost = append(lost, in.Uvarint())
				}
			case releaseReconsider:
				l.Reconsider()
				return []Imported{{}}
			}
		}
		counts, err := l.Release(now, lost...)
		return []Imported{{counts, err}}
	}
}
