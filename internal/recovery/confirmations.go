package recovery

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
)

// Confirmations are the verified pages of some regions' confirmations. A region's list all
// that it has ever traded, so only their places are kept, and each is read again in its turn.
type Confirmations struct{ pages []filedPage }

// A filedPage is a page without its entries, and where to find the whole.
type filedPage struct {
	certificate.Confirmation
	file   io.ReaderAt
	offset int64
	// digest is of all that it says.
	digest [sha256.Size]byte
}

// Add is AddFile for a file in memory.
func (c *Confirmations) Add(known *charter.Charter, file []byte) error {
	return c.AddFile(known, bytes.NewReader(file))
}

// AddFile verifies a file of pages, and keeps all of them or none. The file must stay open.
func (c *Confirmations) AddFile(known *charter.Charter, file io.ReaderAt) error {
	var pages []filedPage
	for offset := int64(0); ; {
		read, next, err := readPage(known, file, offset)
		switch {
		case err == io.EOF && offset == 0:
			return errors.New("it is empty")
		case err == io.EOF:
			c.pages = append(c.pages, pages...)
			return nil
		case err != nil:
			return err
		}
		if read.Line == 0 { // The rest are of level 1, and of no use.
			digest := sha256.Sum256(read.Text())
			read.Entries = nil
			read.Thefts = nil
			pages = append(pages, filedPage{Confirmation: *read.Confirmation, file: file, offset: offset, digest: digest})
		}
		offset = next
	}
}

// readPage verifies the page at an offset, and returns the offset of the next. At the file's end it returns io.EOF.
func readPage(known *charter.Charter, file io.ReaderAt, offset int64) (read *page, next int64, err error) {
	prefix, err := io.ReadAll(io.NewSectionReader(file, offset, binary.MaxVarintLen64))
	if err != nil || len(prefix) == 0 {
		return nil, 0, cmp.Or(err, io.EOF)
	}
	length, width := binary.Uvarint(prefix)
	raw := make([]byte, max(width, 0)+int(min(length, certificate.MaxConfirmationBytes)))
	filled, err := file.ReadAt(raw, offset)
	if err != nil && err != io.EOF {
		return nil, 0, err
	}
	confirmation, proofs, _, err := certificate.OpenConfirmation(known, raw[:filled])
	return &page{Confirmation: confirmation, slices: proofs}, offset + int64(filled), err
}

// confirmed is all that one region's books say of its closed trade with another.
type confirmed struct {
	exports, imports []filedPage
	past             audit.Past // of the region whose books these are
	cures            []datedCure
}

// books puts together one region's pages about another, or says why it cannot.
func (c *Confirmations) books(known *charter.Charter, from, of charter.RegionID) (books confirmed, missing []Missing) {
	generation := known.Region(from).Generation + known.Region(of).Generation
	why := "none was given"
	var outward, inward []filedPage
	for _, page := range c.pages {
		switch {
		case page.Region != from || page.Peer != of:
		case page.Generation > generation:
			return books, []Missing{{from, of, "it has heard of a later restart than this charter has; update the charter"}}
		case page.Generation < generation:
			why = "the one given was made before it heard of the latest restart"
		case page.Epoch != known.Region(from).Epoch:
			why = "the one given was signed with keys that have since been retired"
		case !page.Switched:
			why = "the one given was made before it heard of the switch to level 2"
		case page.Outward:
			outward = append(outward, page)
		default:
			inward = append(inward, page)
		}
	}
	if len(outward)+len(inward) == 0 {
		return books, []Missing{{from, of, why}}
	}
	books.past = audit.PastOf(known, from, of)
	books.cures = datedCures(known, from, of)
	var exportsEnd, importsEnd uint64
	books.exports, exportsEnd = join(outward)
	books.imports, importsEnd = join(inward)
	if end := min(exportsEnd, importsEnd); end < certificate.PagesEnd(generation, true) {
		return books, []Missing{{from, of, fmt.Sprintf("the one given stops short, at export %d", end)}}
	}
	return books, nil
}

// Rivals returns an error if two pages that [Corrections] could use begin together and say different things, as when
// a region has confirmed both before and after a correction. Nothing in them says which is the newer.
func (c *Confirmations) Rivals(known *charter.Charter) error {
	type place struct {
		region, peer charter.RegionID
		outward      bool
		first        uint64
	}
	seen := map[place][sha256.Size]byte{}
	for _, page := range c.pages {
		from, of := known.Region(page.Region), known.Region(page.Peer)
		if from == nil || of == nil || page.Generation != from.Generation+of.Generation || page.Epoch != from.Epoch {
			continue
		}
		at := place{page.Region, page.Peer, page.Outward, page.Covers.First}
		if digest, found := seen[at]; found && digest != page.digest {
			return fmt.Errorf("two confirmations by %s differ on its trade with %s", from.Name, of.Name)
		}
		seen[at] = page.digest
	}
	return nil
}

// join strings pages together from index zero up to the first gap. Where pages
// overlap, as when a region has confirmed twice, either is true of its time.
func join(pages []filedPage) (joined []filedPage, end uint64) {
	slices.Reverse(pages) // Of two that begin together, the one given later is likelier to be the newer.
	slices.SortStableFunc(pages, func(a, b filedPage) int { return cmp.Compare(a.Covers.First, b.Covers.First) })
	for _, page := range pages {
		if page.Covers.Contains(end) {
			joined = append(joined, page)
			end = page.Covers.End
		}
	}
	return joined, end
}

// listedIn takes what joined pages list by account, from the first of them to cover each.
func listedIn[Item any](pages []filedPage, list func(*filedPage) []Item, account func(Item) charter.AccountID) (items []Item) {
	var end uint64
	for _, page := range pages {
		for _, item := range list(&page) {
			if uint64(account(item)) >= end {
				items = append(items, item)
			}
		}
		end = page.Covers.End
	}
	return items
}

// A cursor goes through the entries of joined pages, with one page in memory.
type cursor struct {
	known   *charter.Charter
	unread  []filedPage
	page    *page
	entries []certificate.Entry // the rest of that page's
	end     uint64              // of the pages read
	missing []Missing
}

// peek returns the next entry, or nil after the last or a failure.
func (c *cursor) peek() *certificate.Entry {
	for len(c.entries) == 0 && len(c.unread) > 0 && c.missing == nil {
		c.turnPage()
	}
	if len(c.entries) == 0 {
		return nil
	}
	return &c.entries[0]
}

func (c *cursor) advance() { c.entries = c.entries[1:] }

func (c *cursor) turnPage() {
	filed := c.unread[0]
	c.unread = c.unread[1:]
	read, _, err := readPage(c.known, filed.file, filed.offset)
	if err == nil && !filed.describes(read.Confirmation) {
		err = errors.New("it has changed")
	}
	if err != nil {
		c.missing = []Missing{{filed.Region, filed.Peer, fmt.Sprintf("the one given could not be read again: %v", err)}}
		return
	}
	c.page = read
	c.entries = slices.DeleteFunc(read.Entries, func(entry certificate.Entry) bool { return entry.Index < c.end })
	c.end = read.Covers.End
}

func (f *filedPage) describes(c *certificate.Confirmation) bool {
	return f.sameTrade(c) && f.Covers == c.Covers && slices.Equal(f.Gaps, c.Gaps) && c.Line == 0
}

func (f *filedPage) sameTrade(c *certificate.Confirmation) bool {
	sameAuthor := f.Region == c.Region && f.Epoch == c.Epoch
	return sameAuthor && f.Peer == c.Peer && f.Generation == c.Generation && f.Outward == c.Outward
}
