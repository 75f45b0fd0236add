package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// Confirmations are the verified pages of some regions' confirmations.
type Confirmations struct{ pages []signedPage }

type signedPage struct {
	*certificate.Confirmation
	proofs [][]byte
}

// Add verifies a file of pages, and keeps all of them or none.
func (c *Confirmations) Add(known *charter.Charter, file []byte) error {
	if len(file) == 0 {
		return errors.New("it is empty")
	}
	var pages []signedPage
	for len(file) > 0 {
		page, proofs, rest, err := certificate.OpenConfirmation(known, file)
		if err != nil {
			return err
		}
		pages = append(pages, signedPage{page, proofs})
		file = rest
	}
	c.pages = append(c.pages, pages...)
	return nil
}

// confirmed is all that one region's books say of its closed trade with another.
type confirmed struct {
	exports, imports []certificate.Entry
	proofs           [][]byte
	past             past // of the region whose books these are
}

// books puts together one region's pages about another, or says why it cannot.
func (c *Confirmations) books(known *charter.Charter, from, of charter.RegionID) (books confirmed, missing []Missing) {
	generation := known.Region(from).Generation + known.Region(of).Generation
	why := "none was given"
	var outward, inward []signedPage
	for _, page := range c.pages {
		switch {
		case page.Region != from || page.Peer != of:
		case page.Generation > generation:
			return books, []Missing{{from, of, "it has heard of a later restart than this charter has; update the charter"}}
		case page.Generation < generation:
			why = "the one given was made before it heard of the latest restart"
		case page.Epoch != known.Region(from).Epoch:
			why = "the one given was signed with keys that have since been retired"
		case page.Outward:
			outward = append(outward, page)
		default:
			inward = append(inward, page)
		}
	}
	if len(outward)+len(inward) == 0 {
		return books, []Missing{{from, of, why}}
	}
	books.past = pastOf(known, from, of)
	var exportsEnd, importsEnd uint64
	books.exports, _, exportsEnd = join(outward)
	books.imports, books.proofs, importsEnd = join(inward)
	if end := min(exportsEnd, importsEnd); end < certificate.Floor(generation) {
		return books, []Missing{{from, of, fmt.Sprintf("the one given stops short, at export %d", end)}}
	}
	return books, nil
}

// join strings pages together from index zero up to the first gap. Where pages
// overlap, as when a region has confirmed twice, either is true of its time.
func join(pages []signedPage) (entries []certificate.Entry, proofs [][]byte, end uint64) {
	slices.Reverse(pages) // Of two that begin together, the one given later is likelier to be the newer.
	slices.SortStableFunc(pages, func(a, b signedPage) int { return cmp.Compare(a.Covers.First, b.Covers.First) })
	for _, page := range pages {
		if !page.Covers.Contains(end) {
			continue
		}
		for _, entry := range page.Entries {
			if entry.Index >= end {
				entries = append(entries, entry)
			}
		}
		proofs = append(proofs, page.proofs...)
		end = page.Covers.End
	}
	return entries, proofs, end
}
