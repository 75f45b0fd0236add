package ledger

import (
	"errors"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// A thief can make a purse's history as long as he likes, and a page that takes three nodes too long
// to read is never signed. So a long history is summed in stretches, each on a page of its own. What
// he spent less what corrections have spared is a sum over lines, so the stretches need only be added.

// MaxPurseLines is the most of one purse's history that a page reads. It is a variable for a test's sake.
var MaxPurseLines uint64 = 1 << 16

// ErrNoStretch means that a page was asked for which no other has called for.
var ErrNoStretch = errors.New("no purse of that account has such a line, or its home has never been cured of stolen keys")

// StretchesAfter returns the pages that one calls for. They must follow it in its file, before any that is no stretch.
func StretchesAfter(c *certificate.Confirmation) (pages []Page) {
	if c.NextLine != 0 {
		return []Page{{Peer: c.Peer, First: c.Covers.First, Line: c.NextLine}}
	}
	for _, theft := range c.Thefts {
		if theft.Unread {
			pages = append(pages, Page{Peer: c.Peer, First: uint64(theft.Home), Line: 1})
		}
	}
	return pages
}

func (v View) isTooLong(purse charter.AccountID) bool {
	_, found := v.Posting(purse, MaxPurseLines+1)
	return found
}

// unreadTheft gives the part of a long purse's sums that is in none of its stretches. It is
// doubtful, since only the order of all its lines could show that no money went round.
func (v View) unreadTheft(purse *Account, keysKnown bool) certificate.Theft {
	amends := v.amends(purse.ID)
	theft := certificate.Theft{
		Home: purse.Home.Account, Purse: purse.ID, Amends: amends.Count, Spent: amends.Charged,
		KeysKnown: keysKnown, Doubtful: true, Unread: true,
	}
	if keysKnown {
		theft.Booked = amends.Repaid
	}
	return theft
}

func (v View) sumStretch(c *certificate.Confirmation, home *Peer, first uint64, try reach) error {
	id, found := v.count(visitorTable, key(uint64(c.Peer), c.Covers.First))
	if !found || c.Outward || home.vouching.robbedBelow == 0 {
		return ErrNoStretch
	}
	purse, _ := v.Account(charter.AccountID(id))
	c.Covers.End = c.Covers.First + 1
	c.Line = first
	c.Thefts = []certificate.Theft{{Home: purse.Home.Account, Purse: purse.ID}}
	var err error
	try(func() { err = v.readStretch(c, &purse, home) })
	return err
}

func (v View) readStretch(c *certificate.Confirmation, purse *Account, home *Peer) error {
	if _, found := v.Posting(purse.ID, c.Line); !found {
		return ErrNoStretch
	}
	s := v.newSpending(purse, home)
	s.addLines(purse, home, c.Line)
	c.Provisional = s.pending
	c.Thefts = []certificate.Theft{{
		Home: purse.Home.Account, Purse: purse.ID, Amends: v.amends(purse.ID).Count,
		Spent: s.withRefunds(), Booked: s.madeGood(), KeysKnown: s.history != nil, Began: s.began,
	}}
	next := c.Line + MaxPurseLines
	if _, found := v.Posting(purse.ID, next); found { // A refund may come long after the cure.
		c.NextLine = next
	}
	return nil
}
