package certificate

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// Places picks some of a record's keys. Its lowest bit stands for the first.
type Places uint16

// PlacesOf picks those of at most [MaxKeys] keys that pass a test.
func PlacesOf(keys []charter.Key, picked func(charter.Key) bool) (p Places) {
	for i, key := range keys {
		if picked(key) {
			p |= 1 << i
		}
	}
	return p
}

// Among returns the keys that are picked.
func (p Places) Among(keys []charter.Key) (picked []charter.Key) {
	for i, key := range keys {
		if p>>i&1 != 0 && !slices.Contains(picked, key) {
			picked = append(picked, key)
		}
	}
	return picked
}

func readPlaces(r *wire.Reader, among []charter.Key) Places {
	p := Places(readAtMost(r, 1<<len(among)-1, "the places of some keys"))
	if p == 0 {
		r.Fail("places that pick no key are left out")
	}
	return p
}

// Confined is zero unless the export has [PurseDetails].
func (e *Export) Confined() Places { return e.purse().Confined }
