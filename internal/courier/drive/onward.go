package drive

import (
	"context"
	"slices"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
)

const (
	// keyEscortBytes bounds what one key has sealed of an escort. It is what a relay
	// reserves for a source's control, and some 200,000 cancels.
	keyEscortBytes = 8 << 20
	// escortBytes keeps a drive with many keys on it from filling the office's memory.
	escortBytes = 4 * keyEscortBytes
)

// An escort is a pair's control, sent again ahead of each batch of its exports. Each node of
// a relay has a hold of its own, and any may lead next, or die. So whichever is given an
// export is given its cancel in the same request.
type escort struct {
	frames  []byte
	parcels uint64
}

// A sealer is the key that signed a parcel's label.
type sealer struct {
	epoch uint32
	node  charter.NodeID
}

func sealerOf(parcel *cargo.Parcel) sealer { return sealer{parcel.Epoch, parcel.Signer} }

// A muster gathers an escort. A key that has sealed too much for one may be a thief's, so it
// is left out, and only its own exports stay behind.
type muster struct {
	frames  map[sealer][][]byte
	bytes   map[sealer]int
	total   int
	leftOut map[sealer]bool
}

func newMuster() *muster {
	return &muster{frames: map[sealer][][]byte{}, bytes: map[sealer]int{}, leftOut: map[sealer]bool{}}
}

func (m *muster) add(control cargo.Piece) {
	by := sealerOf(control.Parcel)
	if m.leftOut[by] {
		return
	}
	m.frames[by] = append(m.frames[by], slices.Clone(control.Frame))
	m.bytes[by] += len(control.Frame)
	m.total += len(control.Frame)
	if m.bytes[by] > keyEscortBytes || m.total > escortBytes {
		m.leftOut[by] = true
		m.total -= m.bytes[by]
		delete(m.frames, by)
	}
}

func (m *muster) escort() (all escort) {
	for _, frames := range m.frames {
		all.frames = append(all.frames, slices.Concat(frames...)...)
		all.parcels += uint64(len(frames))
	}
	return all
}

// passOn hands the region what it is to relay, a pair at a time.
func (u *unloading) passOn(ctx context.Context, files []file) error {
	u.begin(ctx, batchesInFlight)
	for len(files) > 0 {
		// Files are listed by name, so a pair's are together.
		end := 1
		for end < len(files) && files[end].pair() == files[0].pair() {
			end++
		}
		u.addPair(files[:end])
		files = files[end:]
	}
	return u.end()
}

func (u *unloading) addPair(files []file) {
	controls, exports := byKind(files)
	missing, muster := u.newMissingControl(), newMuster()
	var lost cargo.Delivery
	for _, f := range controls {
		skipped := u.addFile(f, func(_ file, piece cargo.Piece) bool {
			if piece.Parcel != nil {
				missing.sound.Add(piece.Parcel.Span)
				muster.add(piece)
			}
			return true
		})
		missing.noteRead(f, skipped)
		lost.Add(cargo.Delivery{Damaged: skipped.Damaged, TooNew: skipped.TooNew})
	}
	missing.settleDoubts()
	u.send()
	u.escort = muster.escort()
	waits := false
	u.addFiles(exports, func(from file, piece cargo.Piece) bool {
		if !missing.lets(from, piece) || len(missing.lostBelow) > 0 { // A relay takes exports only with all their control.
			waits = true
			return false
		}
		return piece.Parcel == nil || !muster.leftOut[sealerOf(piece.Parcel)]
	})
	if waits {
		u.countAll(lost)
	}
	u.send()
	u.escort = escort{}
}
