package store

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"kestrelsound.coop/islandline/order"
)

// A Tail is a fingerprint of how the history ended at one moment. Unlike an entry of the log, it can still be
// checked years later. It is keyed, so that whoever keeps it cannot try guesses at the newest payment.
type Tail struct {
	// Index is that of the last entry applied.
	Index uint64 `json:"index"`
	End   uint64 `json:"end"`
	Hash  uint64 `json:"hash"`
}

const tailPurpose = "islandline history's tail v1"

func hashTail(secret, page []byte) uint64 {
	mac := hmac.New(sha256.New, secret)
	mac.Write(page)
	return binary.BigEndian.Uint64(mac.Sum(nil))
}

// Tail returns zeros if the history's last page is empty.
func (s *Store) Tail() (tail Tail, err error) {
	secret, err := s.LastingSecret(tailPurpose)
	if secret == nil {
		return tail, err
	}
	err = s.View(func(v *View) error {
		if history := v.books.head.history; len(history.open) > 0 {
			tail = Tail{v.Applied().Index, uint64(history.end()), hashTail(secret, history.open)}
		}
		return nil
	})
	return tail, err
}

// Denies reports whether the history is known never to have ended so. It is false while the page cannot be read.
// The store must first have applied all that its region has committed as far as the tail's Index.
func (s *Store) Denies(tail Tail) (denies bool) {
	secret, err := s.LastingSecret(tailPurpose)
	if end := place(tail.End); err == nil && end >= historyStart {
		_ = s.View(func(v *View) error {
			if denies = end > v.books.head.history.end(); !denies && end.offset() > 0 {
				page := v.books.bytesAt(end - place(end.offset()))
				denies = hashTail(secret, page[:min(len(page), end.offset())]) != tail.Hash
			}
			return nil
		})
	}
	return denies
}

// HadDecided reports whether an order had its receipt when the history ended so. It is false if that cannot be read.
func (s *Store) HadDecided(tail Tail, signed *order.Signed) (had bool) {
	err := s.View(func(v *View) error {
		for stored := range v.books.storedReceipts(signed.Account, signed.ID) {
			had = stored.at < place(tail.End) // Of several under one id, the newest counts.
		}
		return nil
	})
	return had && err == nil
}
