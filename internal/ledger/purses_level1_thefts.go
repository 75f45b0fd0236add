package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// At level 1, a thief with a region's keys could give its members' purses a key of his own. These are
// the rows by which that level told his orders from hers. Some are still written, since they are in the digest.

// A KeyHistory is the first that a purse's home has given since its last cure.
type KeyHistory struct {
	Index uint64 // in home's control stream
	Keys  []charter.Key
	// undone are the revocations that this history or an earlier one disowned. That may have been a thief's too.
	undone []undoneRevocation
}

type undoneRevocation struct {
	key charter.Key
	purseRevocation
}

func (h *KeyHistory) code(c *coder) {
	number(c, &h.Index)
	list(c, &h.Keys, func(k *charter.Key) { c.fixed(k[:]) })
	list(c, &h.undone, func(u *undoneRevocation) {
		c.fixed(u.key[:])
		u.purseRevocation.code(c)
	})
}

// noteListed lets a key come back though the word that lists it overtakes the history that clears it.
func (l *Ledger) noteListed(barred charter.Key, record keyRecord, rank uint64) {
	if len(record.atPurse.by) > 0 {
		record.atPurse.listedAt = rank
		l.putKeyRecord(barred, record)
	}
}

// Amends are what the trustees have booked at one purse, other than for its exports.
type Amends struct {
	Count           uint64
	Repaid, Charged charter.Amount
}

func (a *Amends) code(c *coder) {
	number(c, &a.Count)
	number(c, &a.Repaid, &a.Charged)
}

func (v View) amends(purse charter.AccountID) (a Amends) {
	v.get(amendsTable, key(uint64(purse)), &a)
	return a
}

// markCure comes before a purse follows a new word. It gives the cure a place
// among the purse's lines, which dates cannot, since they may go back.
func (l *Ledger) markCure(home *peer, purse *Account) {
	if home.awaitsCure(purse) && purse.Anchor.IsZero() {
		purse.robbedLines = l.books.Posted(purse.ID)
	}
}

// noteOwnPurse remembers a settled export that went from one of a member's purses to another.
func (l *Ledger) noteOwnPurse(e *Export, payees []certificate.PurseNumber) {
	if len(payees) == 0 || e.State != Delivered || e.Record.Purse != nil {
		return
	}
	own := certificate.PurseNumber{Account: e.Record.Payee, Home: l.accounts.get(e.Record.Payer).Home}
	if own.Home.Region != 0 && own.Home.Region != e.Destination && slices.Contains(payees, own) {
		l.putCount(ownPurseTable, key(uint64(e.Destination), e.Index), 1)
	}
}
