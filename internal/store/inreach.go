package store

import (
	"errors"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// unlessOutOfReach runs a query, and returns the volume for want of which it stopped, if it did.
func unlessOutOfReach(query func()) (absent *volume.OutOfReach) {
	defer func() {
		cause := recover()
		failed, _ := cause.(failure)
		if found, ok := errors.AsType[volume.OutOfReach](failed.error); ok {
			absent = &found
		} else if cause != nil {
			panic(cause)
		}
	}()
	query()
	return nil
}

// UnlessArchiveIsAway runs a view's query, and reports whether it stopped at an archive that is out of reach.
// A volume that the node merely lacks still ends the view, since another node will have it.
func UnlessArchiveIsAway(query func()) (away bool) {
	absent := unlessOutOfReach(query)
	if absent != nil && !absent.Archived {
		panic(failure{*absent})
	}
	return absent != nil
}

// InReach returns up to limit postings that end with the one numbered last, oldest first.
// It stops short of an archive that is out of reach, and says so.
func (v *View) InReach(account charter.AccountID, last uint64, limit int) (page []ledger.Posting, isShort bool) {
	if limit <= 0 {
		return nil, false
	}
	isShort = UnlessArchiveIsAway(func() {
		for found := range v.books.linesBack(account, last, v.books.ownScreenful) {
			if page = append(page, found.Posting); len(page) == limit {
				break
			}
		}
	})
	slices.Reverse(page)
	return page, isShort
}
