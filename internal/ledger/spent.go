package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// A thief who has a region's keys can put forged money in a member's purse, give the purse
// a key of his own, and spend it. To take that forgery back from the purse would take the
// member's own money. So a confirmation says how much left the purse after each credit.

// confirmationLines bounds the lines of purses' histories read for one page, but for the last purse's.
const confirmationLines = 1 << 16

// A crossing names the line by which an export left an account, or came to one.
type crossing struct {
	outward bool
	peer    charter.RegionID
	index   uint64
}

// noteSpending fills in the entries that paid the purses of a peer that has been cured of stolen keys.
func (v View) noteSpending(c *certificate.Confirmation, peer *Peer) {
	purses := map[charter.AccountID]map[crossing]charter.Amount{}
	lines := 0
	for i := range c.Entries {
		entry := &c.Entries[i]
		if entry.Index >= peer.vouching.robbedBelow {
			return
		}
		purse, paid := v.pursePaidBy(entry, c)
		if !paid {
			continue
		}
		if purses[purse] == nil {
			if lines >= confirmationLines {
				c.Covers.End = entry.Index
				c.Entries = c.Entries[:i]
				return
			}
			var read int
			purses[purse], read = v.spentSince(purse, peer.vouching.curedAt)
			lines += read
		}
		entry.Purse = purse
		entry.SpentSince = purses[purse][crossing{c.Outward, c.Peer, entry.Index}]
	}
}

// pursePaidBy returns the account here that an entry credited or refunded, if that is a purse of the peer's.
func (v View) pursePaidBy(entry *certificate.Entry, c *certificate.Confirmation) (charter.AccountID, bool) {
	id := entry.Payee
	switch {
	case c.Outward && entry.State != certificate.Returned:
		return 0, false
	case c.Outward:
		id = entry.Payer
	case loadsPurse(&certificate.Export{Purpose: entry.Purpose}):
		id, _ = v.Visitor(charter.Address{Region: c.Peer, Account: entry.Payer})
	}
	account, _ := v.Account(id)
	return id, account.Home.Region == c.Peer
}

// spentSince returns, for each credit from another region, what left an account after it and
// by some time. It also counts the lines up to that time, which later ones cannot change.
func (v View) spentSince(account charter.AccountID, until charter.Time) (since map[crossing]charter.Amount, read int) {
	var lines []Posting
	returned := map[crossing]bool{}
	for seq := uint64(1); ; seq++ {
		line, found := v.Posting(account, seq)
		if !found {
			break
		}
		if line.Time <= until {
			lines = append(lines, line)
		}
		if line.Kind == Returned {
			returned[crossing{true, line.Counterparty.Region, line.Index}] = true
		}
	}
	since = map[crossing]charter.Amount{}
	var spent charter.Amount
	for _, line := range slices.Backward(lines) {
		export := crossing{line.Kind == Exported || line.Kind == Returned, line.Counterparty.Region, line.Index}
		switch {
		case line.Kind == Corrected, line.Kind == Exported && returned[export]:
		case line.Amount < 0:
			spent = min(spent-line.Amount, charter.MaxAmount)
		case line.Amount > 0:
			since[export] = spent
		}
	}
	return since, len(lines)
}
