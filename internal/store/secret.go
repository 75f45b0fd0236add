package store

import (
	"crypto/hmac"
	"crypto/sha256"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/idindex"
)

// LastingSecret returns one for each purpose, which all of a region's nodes agree on and which never changes.
// It tells nothing of the id index's salt, from which it comes. It is nil until the region's first order.
func (s *Store) LastingSecret(purpose string) ([]byte, error) {
	var salt idindex.Salt
	if err := s.Read(func(*ledger.Ledger) { salt = *s.books.ids.Salt() }); err != nil || salt == (idindex.Salt{}) {
		return nil, err
	}
	mac := hmac.New(sha256.New, salt[:])
	mac.Write([]byte(purpose))
	return mac.Sum(nil), nil
}
