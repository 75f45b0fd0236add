package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A thief who has a region's keys can put forged money in a member's purse, give the purse
// a key of his own, and spend it. To take that forgery back from the purse would take the
// member's own money. So a confirmation says how much he may have spent after each credit, and
// in all. Until home has given the account's [KeyHistory], any order may have been his.

// confirmationLines bounds the lines of purses' histories read for one page, but for the last purse's.
// It is a variable for a test's sake.
var confirmationLines = 1 << 16

// noteSpending fills in the entries that paid the purses of a peer that has been cured of stolen keys.
func (v View) noteSpending(c *certificate.Confirmation, peer *Peer, try reach) {
	purses := map[charter.AccountID]*spending{}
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
			purses[purse] = &spending{view: v, read: int(MaxPurseLines)} // What is out of reach may have cost that much.
			try(func() { purses[purse] = v.spendingOf(purse, peer) })
			lines += purses[purse].read
			c.Provisional = c.Provisional || purses[purse].pending
		}
		entry.Purse = purse
		entry.SpentSince = purses[purse].since[Crossing{purse, c.Peer, c.Outward, entry.Index}]
		if purses[purse].unread {
			entry.SpentSince = charter.MaxAmount // What he did not spend is charged to the purse itself.
		}
		if c.Outward {
			try(func() { entry.ByThief = purses[purse].sentByThief(c.Peer, entry.Index) })
		} else {
			entry.Refunded = min(v.refunded(importKey(purse, c.Peer, entry.Index, entry.Mark)), entry.Amount)
			entry.ByThief = purses[purse].refunds[entry.Index]
		}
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

// listThefts goes through the peer's purses whose homes have the numbers that an inward page covers.
func (v View) listThefts(c *certificate.Confirmation, peer *Peer) {
	if c.Outward || peer.vouching.robbedBelow == 0 {
		return
	}
	heard := v.Received(certificate.Stream{Source: c.Peer, Destination: c.Region, Kind: certificate.Controls})
	c.Provisional = c.Provisional || !peer.vouching.allRestated(heard)
	setBack := v.summary().SetBack
	lines := 0
	from, to := key(uint64(c.Peer), c.Covers.First), key(uint64(c.Peer), c.Covers.End)
	for id := range rows[count](v, visitorTable, from, to) {
		purse, _ := v.Account(charter.AccountID(id))
		if lines >= confirmationLines {
			c.Covers.End = uint64(purse.Home.Account)
			c.Entries = slices.DeleteFunc(c.Entries, func(entry certificate.Entry) bool { return entry.Index >= c.Covers.End })
			return
		}
		lines++
		if !v.mayHaveBeenRobbed(&purse, peer) {
			continue
		}
		s := v.spendingOf(purse.ID, peer)
		lines += s.read
		if v.isTooLong(purse.ID) {
			c.Thefts = append(c.Thefts, v.unreadTheft(&purse, s.history != nil))
			continue
		}
		if s.pending {
			c.Provisional = true
			continue // A repayment could be spent as well as what comes back, and a charge would find the purse empty.
		}
		s.doubtful = s.doubtful || setBack
		if theft := s.theft(&purse, v.amends(purse.ID)); theft.Spent > 0 || theft.Booked > 0 {
			c.Thefts = append(c.Thefts, theft)
		}
	}
}

// mayHaveBeenRobbed spares reading the history of a purse that has had only its owner's keys.
func (v View) mayHaveBeenRobbed(purse *Account, home *Peer) bool {
	history, known := v.keyHistory(home, purse.ID)
	if known && !history.explains(purse) || !known && v.isTooLong(purse.ID) {
		return true
	}
	_, corrected := first(under[Forgery](v, forgeryTable, key(uint64(purse.ID))))
	return corrected || v.amends(purse.ID).Count > 0
}

// explains reports whether a purse has surely had no other keys.
func (h *KeyHistory) explains(purse *Account) bool {
	foreign := func(held AccountKey) bool { return !h.has(held.Key) }
	return len(purse.Keys) < maxKeysInRow && !slices.ContainsFunc(purse.Keys, foreign)
}

// spending is what a thief may have taken out of one purse by the cure.
type spending struct {
	view    View
	home    charter.Address
	history *KeyHistory // nil until home has given it
	read    int         // the lines that were gone through
	// unread is set if he may have had a key, and the history is too long to say what he did with it.
	unread bool
	// signed has each order that was looked up, since a payroll has a thousand lines.
	signed map[order.ID]bool

	// since is what he spent after each credit from another region, and total is all of it. Both
	// leave out what corrections have already spared, and his refunds to the purse's home.
	since map[Crossing]charter.Amount
	total charter.Amount
	// refunds are those, by the index of their payment. Corrections spare them as they do anyone's.
	refunds map[uint64]charter.Amount
	// overspared is what corrections have spared, and he proves not to have spent.
	overspared charter.Amount
	// cameBack is what his payees have refunded, before the cure or since.
	cameBack charter.Amount

	// pending is set while something that left before the cure may yet come back. Whoever
	// sent it, it counts as his until then, since a correction cannot take it meanwhile.
	pending bool

	// See [certificate.Theft] for these.
	doubtful      bool
	began, funded charter.Time
}

func (v View) spendingOf(id charter.AccountID, home *Peer) *spending {
	purse, _ := v.Account(id)
	s := v.newSpending(&purse, home)
	if v.isTooLong(id) {
		s.unread = s.history == nil || !s.history.explains(&purse)
	} else {
		s.addLines(&purse, home, 1)
	}
	return s
}

func (v View) newSpending(purse *Account, home *Peer) *spending {
	s := &spending{
		view: v, home: purse.Home, doubtful: home.vouching.forgotBelow > 0, signed: map[order.ID]bool{},
		since: map[Crossing]charter.Amount{}, refunds: map[uint64]charter.Amount{},
	}
	if history, known := v.keyHistory(home, purse.ID); known {
		s.history = &history
		s.doubtful = s.doubtful || history.mayLackKeys()
	}
	return s
}

// addLines goes through at most [MaxPurseLines], from some line on.
func (s *spending) addLines(purse *Account, home *Peer, first uint64) {
	lines, paidByOthers := s.linesUntil(purse, home, first)
	itself := charter.Address{Region: s.view.summary().Region, Account: purse.ID}
	s.doubtful = s.doubtful || paidByOthers
	paidLater := false
	var credits []credit
	for _, line := range slices.Backward(lines) {
		switch {
		case line.Kind == Corrected, line.Counterparty == itself:
		case line.Amount < 0:
			if s.addDebit(&line) {
				s.began = line.Time
				s.doubtful = s.doubtful || paidLater
			}
		case line.Amount > 0:
			credits = append(credits, s.addCredit(&line))
			paidLater = paidLater || line.Kind == Imported
			if s.began != 0 && line.Kind != Returned {
				s.funded = max(s.funded, line.Time)
			}
		}
	}
	// What the correction of one credit has spared cannot be spared again for a later one.
	unspared := charter.MaxAmount
	for _, c := range slices.Backward(credits) {
		unspared = min(unspared, c.unspared)
		s.since[c.at] = unspared
	}
}

type credit struct {
	at       Crossing
	unspared charter.Amount // of what was spent after it
}

// precedesCure reports whether a line came before the purse's first word after its home's cure.
func (p *Peer) precedesCure(purse *Account, seq uint64) bool {
	return p.awaitsCure(purse) || seq <= purse.robbedLines
}

// linesUntil returns those lines of a stretch that precede the cure. From all of them, it tells
// whether the purse has had a refund, or money from anywhere but its home region, and notes what came back locally.
func (s *spending) linesUntil(purse *Account, home *Peer, first uint64) (lines []Posting, paidByOthers bool) {
	for seq := first; seq < first+MaxPurseLines; seq++ {
		line, found := s.view.Posting(purse.ID, seq)
		if !found {
			break
		}
		s.read++
		if home.precedesCure(purse, seq) {
			lines = append(lines, line)
		}
		s.addLocalRefund(&line)
		switch line.Kind {
		case Received, Imported, RefundReceived:
			paidByOthers = paidByOthers || line.Kind == RefundReceived || line.Counterparty.Region != home.Region
		}
	}
	return lines, paidByOthers
}

func crossingOf(line *Posting) Crossing {
	return Crossing{line.Account, line.Counterparty.Region, line.Kind == Exported || line.Kind == Returned, line.Index}
}

func (s *spending) addDebit(line *Posting) (counted bool) {
	var export Export
	if line.Kind == Exported {
		export, _ = s.view.Export(line.Counterparty.Region, line.Index)
	}
	if line.Kind == Exported && export.State == Refunded {
		return false
	}
	pending := line.Kind == Exported && export.State.Open()
	s.pending = s.pending || pending
	refund := export.Record.Purpose == certificate.Refund && export.Destination == s.home.Region
	// What was paid to the purse's own account, or to another of its purses, is still the member's, whoever paid it.
	kept := line.Counterparty == s.home && !refund || s.view.paidOwnPurse(&export)
	if s.history != nil && (refund || !pending) && (kept || !s.signedByThief(line.Account, line.Order)) {
		return false
	}
	// The member may have the money, by an outcome that cannot be believed.
	s.doubtful = s.doubtful || s.view.saidToPayOwnPurse(&export)
	if !refund {
		if line.Kind != Paid || !s.view.cameBackWhole(s.home, line.Counterparty.Account, -line.Amount, line.Order) {
			s.total = addUpToMax(s.total, -line.Amount)
		}
		s.addRefundsOf(&export)
	} else if s.history != nil && !s.isCorrected(line.Account, &export.Record) {
		s.refunds[export.Record.Ref] = addUpToMax(s.refunds[export.Record.Ref], -line.Amount)
	}
	return true
}

// paidOwnPurse believes no outcome that a thief may have signed.
func (v View) paidOwnPurse(e *Export) bool {
	if !v.saidToPayOwnPurse(e) {
		return false
	}
	destination, _ := v.Peer(e.Destination)
	return e.Outcome >= destination.vouching.robbedBelow
}

func (v View) saidToPayOwnPurse(e *Export) bool {
	return e.State == Delivered && v.Get(ownPurseTable, key(uint64(e.Destination), e.Index)) != nil
}

// isCorrected reports whether the payment that a refund to the purse's home region gave back has been corrected as forged.
func (s *spending) isCorrected(purse charter.AccountID, refund *certificate.Export) bool {
	_, corrected := s.view.forgery(MarkedCrossing{Crossing{purse, s.home.Region, false, refund.Ref}, refund.RefMark})
	return corrected
}

// signedByThief goes by the keys that the purse has had, since anyone can add a signature by another.
func (s *spending) signedByThief(purse charter.AccountID, id order.ID) bool {
	if _, known := s.signed[id]; !known {
		_, signed, found := s.view.Receipt(purse, id)
		s.signed[id] = found && anySigner(signed, func(key charter.Key) bool { return !s.history.has(key) && s.view.everHad(purse, key) })
	}
	return s.signed[id]
}

// sentByThief returns the amount of an export that came back, if he may have made it. If he forged its refusal too, he has spent that.
func (s *spending) sentByThief(destination charter.RegionID, index uint64) charter.Amount {
	e, _ := s.view.Export(destination, index)
	kept := destination == s.home.Region && e.Record.Payee == s.home.Account && e.Record.Purpose != certificate.Refund
	if kept || s.history != nil && !s.signedByThief(e.Record.Payer, e.Order) {
		return 0
	}
	return e.Record.Amount
}

// addReturn counts an export of his that came back. It was spent only if its refusal was forged,
// but either way the purse has been made whole for it, and a refund of it is more.
func (s *spending) addReturn(at Crossing, forged bool) {
	sent := s.sentByThief(at.Peer, at.Index)
	if forged {
		s.total = addUpToMax(s.total, sent)
	}
	if sent > 0 {
		export, _ := s.view.Export(at.Peer, at.Index)
		s.addRefundsOf(&export)
	}
}

func (s *spending) addCredit(line *Posting) credit {
	at := crossingOf(line)
	spared, corrected := s.view.sparedAsSpent(at)
	if at.Outward {
		s.addReturn(at, corrected)
	}
	spent := min(spared, s.total)
	s.total -= spent
	s.overspared = addUpToMax(s.overspared, spared-spent)
	return credit{at, s.total}
}

func (s *spending) theft(purse *Account, amends Amends) certificate.Theft {
	theft := certificate.Theft{Home: purse.Home.Account, Purse: purse.ID, Amends: amends.Count, Doubtful: s.doubtful}
	if s.history == nil {
		theft.Booked = max(s.overspared-amends.Charged, 0)
		return theft
	}
	theft.KeysKnown = true
	theft.Began = s.began
	theft.Funded = s.funded
	theft.Spent = addUpToMax(s.withRefunds(), amends.Charged)
	theft.Booked = addUpToMax(s.madeGood(), amends.Repaid)
	return theft
}

func (s *spending) withRefunds() charter.Amount {
	total := s.total
	for _, refunded := range s.refunds {
		total = addUpToMax(total, refunded)
	}
	return total
}
