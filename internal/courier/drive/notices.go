package drive

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// maxNoticeBytes keeps a drive from filling the office's memory. Forty regions'
// notices, each region's copy different, come to some 10 MiB.
const maxNoticeBytes = 128 << 20

// noticeOverhead is what each costs beyond its bytes, in the list and the set that hold it.
const noticeOverhead = 128

// Notices returns each amendment, swap and statement on the drive once, in
// the order in which they apply. They have not been verified.
func (d *Drive) Notices() (notices [][]byte, skipped cargo.Delivery) {
	type placed struct {
		place  [3]uint64
		notice []byte
	}
	var all []placed
	seen := map[[sha256.Size]byte]bool{} // Each region's file has every amendment.
	files, skipped := d.files(noticesDir, "")
	room := maxNoticeBytes
	for _, f := range files {
		passedOver, _ := d.read(f, func(piece cargo.Piece) {
			hash := sha256.Sum256(piece.Notice)
			if piece.Notice == nil || seen[hash] {
				return
			}
			room -= len(piece.Frame) + noticeOverhead
			if room < 0 {
				skipped.Damaged++
				return
			}
			seen[hash] = true
			all = append(all, placed{placeOf(piece.Notice), slices.Clone(piece.Notice)})
		})
		skipped.Add(passedOver)
	}
	slices.SortFunc(all, func(a, b placed) int {
		return cmp.Or(slices.Compare(a.place[:], b.place[:]), bytes.Compare(a.notice, b.notice))
	})
	for _, one := range all {
		notices = append(notices, one.notice)
	}
	return notices, skipped
}

// placeOf sorts amendments by number, then swaps, and then statements.
// The newest of those goes first, so that the rest cost the region nothing.
func placeOf(notice []byte) [3]uint64 {
	if amendment, err := charter.ReadAmendment(notice); err == nil {
		return [3]uint64{0, amendment.Number}
	}
	if swap, err := charter.ReadSwap(notice); err == nil {
		return [3]uint64{1, uint64(swap.Epoch)}
	}
	note, err := certificate.ReopenNotice(notice)
	if err != nil {
		return [3]uint64{3}
	}
	statement := note.(*certificate.Statement)
	return [3]uint64{2, ^uint64(statement.Epoch), ^statement.Number}
}

// amended returns the office's charter, brought up to date by what the drive
// carries.
func (d *Drive) amended(notices [][]byte) *charter.Charter {
	network := d.network
	for _, notice := range notices {
		if next, err := network.Amend(notice); err == nil {
			network = next
		}
	}
	return network.WithSwaps(notices)
}
