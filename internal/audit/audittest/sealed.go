// Package audittest lets tests put a seal at any point of a history.
package audittest

import (
	"crypto/sha256"
	"fmt"
	"iter"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// Sealed are books in which each event is a volume, and the first few are under a seal.
type Sealed struct {
	*ledgertest.Books
	UpTo int
}

// SealAll returns a region's books with every event under a seal.
func SealAll(region *ledgertest.Region) Sealed { return Sealed{region.Books, len(region.Books.Events)} }

// SealedVolumes implements audit.SealedBooks.
func (s Sealed) SealedVolumes() uint64 { return uint64(s.UpTo) }

// Volumes implements audit.SealedBooks.
func (s Sealed) Volumes() (labels []volume.Label) {
	for _, event := range s.Events[:s.UpTo] {
		content := fmt.Append(nil, event.Posting, event.Receipt)
		if event.Order != nil {
			content = append(content, event.Order.Bytes()...)
		}
		last := volume.Last(labels)
		labels = append(labels, last.Next(last.End+1, sha256.Sum256(content)))
	}
	return labels
}

// HistoryAfter implements audit.SealedBooks.
func (s Sealed) HistoryAfter(closed uint64, _ map[charter.AccountID]uint64) iter.Seq2[uint64, ledger.Event] {
	return func(yield func(uint64, ledger.Event) bool) {
		for i, event := range s.Events[closed:] {
			if !yield(closed+uint64(i)+1, event) {
				return
			}
		}
	}
}
