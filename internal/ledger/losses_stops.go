package ledger

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A restore forgets the revocations and freezes since its backup. A region where the member
// has a purse was told of them, so its confirmation lists them, and home's lists what may spend
// now. The trustees then order a stop for each account where the two differ.

// StopMemo is on the line of a freeze that a stop makes.
const StopMemo = "a restore forgot a freeze or a change of keys; see a registrar"

// A stopped says which losses of history a stop has answered. There is one stop for each, at either end:
// a peer that is restored can remember a revocation that it had forgotten.
type stopped struct {
	lost     uint64 // the generation that had last left this region's history behind
	peerLost uint64 // likewise, as a place in the peer's streams; zero at level 1
}

func (s *stopped) code(c *coder) {
	if number(c, &s.lost); c.more(s.peerLost != 0) {
		number(c, &s.peerLost)
	}
}

// stopNow returns what a stop on a peer's word would answer.
func stopNow(fence Fence, peer *Peer) stopped {
	return stopped{lost: uint64(fence.Generation), peerLost: peer.vouching.forgotBelow}
}

// stop cannot fail. It passes over a number that is no member's account, but records that too, or it would be drafted for ever.
func (l *Ledger) stop(o *order.Order, stop order.Stop) {
	made := stopped{lost: uint64(l.summary.Fence.Generation)}
	if from := l.peer(stop.Peer); from != nil {
		made = stopNow(l.summary.Fence, &from.Peer)
	}
	l.put(stopTable, key(uint64(stop.Account), uint64(stop.Peer)), &made)
	account, refusal := l.inCare(stop.Account)
	if refusal != Accepted || account.Visitor() || stop.PassesBy(account.Downtime) {
		return
	}

	revoked := slices.DeleteFunc(account.spendingKeys(), func(key charter.Key) bool { return !stop.Revokes(key) })
	leavesNone := account.cannotSpare(revoked...)
	if leavesNone && l.Level() < charter.GateRevocationsStand {
		revoked = nil
	}
	mustRecover := leavesNone || stop.MustRecover
	account.MustRecover = account.MustRecover || mustRecover
	freezes := stop.Frozen || mustRecover
	suspected := l.revokeAtHome(account, revoked, l.causedBy(o))
	if freezes {
		l.noteLastOf(order.Subject{Kind: order.KindFreeze, Number: uint64(account.ID)}, o)
	}
	if freezes && !account.Frozen {
		account.Frozen = true
		l.note(account.ID, Frozen, o, StopMemo)
	}
	l.endGrants(account, suspected, l.causedBy(o))
}

// listPurses comes last, since it may shorten a page that is otherwise whole.
func (v View) listPurses(c *certificate.Confirmation, with *Peer, try reach) (proofs [][]byte) {
	if c.Outward {
		now := stopNow(v.summary().Fence, with)
		v.listSpendingKeys(c, now)
		v.listStopped(c, now)
	} else {
		proofs = v.listVisitors(c, with, try)
	}
	c.Purses = slices.DeleteFunc(c.Purses, func(purse certificate.PurseKeys) bool { return uint64(purse.Home) >= c.Covers.End })
	c.Homeward = slices.DeleteFunc(c.Homeward, func(sum certificate.Homeward) bool { return uint64(sum.Home) >= c.Covers.End })
	c.Entries = slices.DeleteFunc(c.Entries, func(entry certificate.Entry) bool { return entry.Index >= c.Covers.End })
	c.Thefts = slices.DeleteFunc(c.Thefts, func(theft certificate.Theft) bool { return uint64(theft.Home) >= c.Covers.End })
	return proofs
}

// listSpendingKeys leaves out the accounts that have been stopped on this peer's word since
// history was last lost. Otherwise one that a registrar had thawed would be frozen again.
func (v View) listSpendingKeys(c *certificate.Confirmation, now stopped) {
	if now.lost == 0 {
		return
	}
	var read int
	var last charter.AccountID
	for abroad := range rows[purse](v, purseTable, key(c.Covers.First), key(c.Covers.End)) {
		if read >= confirmationStep && abroad.account != last {
			c.Covers.End = uint64(abroad.account)
			return
		}
		read++
		last = abroad.account
		if abroad.region != c.Peer {
			continue
		}
		var made stopped
		if v.get(stopTable, key(uint64(abroad.account), uint64(c.Peer)), &made); made != now {
			account, _ := v.Account(abroad.account)
			c.Purses = append(c.Purses, certificate.PurseKeys{Home: account.ID, Keys: account.spendingKeys(), Frozen: account.Frozen})
		}
	}
}

// listStopped adds the accounts that listSpendingKeys left out, and those of which these books know no purse.
func (v View) listStopped(c *certificate.Confirmation, now stopped) {
	var read int
	var last uint64
	for row, value := range v.Scan(stopTable, key(c.Covers.First), key(c.Covers.End)) {
		parts := keyParts(stopTable, row, 2)
		if read >= confirmationStep && parts[0] != last {
			c.Covers.End = parts[0]
			break
		}
		read++
		last = parts[0]
		var made stopped
		decode(stopTable, value, &made)
		if now.lost != 0 && made == now && parts[1] == uint64(c.Peer) {
			c.Purses = append(c.Purses, certificate.PurseKeys{Home: narrow[charter.AccountID](parts[0]), Stopped: true})
		}
	}
	slices.SortFunc(c.Purses, func(a, b certificate.PurseKeys) int { return cmp.Compare(a.Home, b.Home) })
	if len(c.Purses) > confirmationStep {
		c.Covers.End = min(c.Covers.End, uint64(c.Purses[confirmationStep].Home))
	}
}

// listVisitors gives their debts and revoked keys. It leaves out a freeze that home has told of in this
// generation. What may rest on void keys is left out too, or given as doubted.
func (v View) listVisitors(c *certificate.Confirmation, home *Peer, try reach) (proofs [][]byte) {
	kept := v.archive()
	var opened reopening
	read := 0
	for id := range rows[count](v, visitorTable, key(uint64(c.Peer), c.Covers.First), key(uint64(c.Peer), c.Covers.End)) {
		visitor, _ := v.Account(charter.AccountID(id))
		if read == confirmationStep || opened.work >= confirmationBites*workPerBite {
			c.Covers.End = uint64(visitor.Home.Account)
			break
		}
		read++
		revoked, unsure := v.revokedAt(home, &visitor)
		// A thief can add and revoke keys until his own is left out, so a list that is not whole says so.
		incomplete := len(revoked) > certificate.MaxKeys || len(visitor.Keys) == maxKeysInRow
		revoked = revoked[:min(len(revoked), certificate.MaxKeys)]
		named, whole := v.revokedAtHome(home, visitor.FirstPurse(), revoked)
		incomplete = incomplete || !whole
		doubted := append(v.doubtedAtHome(home, &visitor), unsure...)
		doubted = doubted[:min(len(doubted), certificate.MaxRevoked+1)]
		frozen, doubtedFreeze := home.listsFreeze(&visitor), home.listsDoubtedFreeze(&visitor)
		debt, _ := v.count(debtTable, key(uint64(visitor.ID)))
		if frozen || doubtedFreeze || incomplete || len(revoked)+len(named)+len(doubted) > 0 || debt > 0 {
			c.Purses = append(c.Purses, certificate.PurseKeys{
				Home: visitor.Home.Account, Keys: revoked, Hashes: named, Frozen: frozen, Owes: charter.Amount(debt), Incomplete: incomplete,
				Doubted: doubted, DoubtedFreeze: doubtedFreeze,
			})
			try(func() { proofs = v.appendLastWord(proofs, home, &visitor, kept, &opened) })
		}
	}
	return proofs
}

// revokedAt returns the keys that a purse bars, the latest first. It is unsure of those
// that were revoked by an order at a purse which a thief may have founded.
func (v View) revokedAt(home *Peer, visitor *Account) (revoked []charter.Key, unsure []charter.KeyHash) {
	mayBeMadeUp := !visitor.Anchor.IsZero() && home.awaitsCure(visitor)
	for _, held := range slices.Backward(visitor.Keys) {
		switch record, _ := v.keyRecord(visitor.ID, held.Key); {
		case !home.bars(record) || home.canJudge(record.atPurse):
		case mayBeMadeUp:
			unsure = append(unsure, held.Key.Hash())
		default:
			revoked = append(revoked, held.Key)
		}
	}
	return revoked, unsure
}

// appendLastWord shows a home that may have forgotten a purse that it did speak of it. A credited load
// shows that already, unless a thief may have made it.
func (v View) appendLastWord(proofs [][]byte, home *Peer, visitor *Account, kept *archive, opened *reopening) [][]byte {
	if visitor.Loaded && home.doubtedBelow == 0 || visitor.keysAsOf == 0 || visitor.keysAsOf >= home.vouching.forgotBelow {
		return proofs
	}
	word := certificate.Interval{First: visitor.keysAsOf - 1, End: visitor.keysAsOf}
	held, found := v.pieceWith(home.Region, certificate.Controls, word.First)
	if !found {
		return proofs // The registrars here have adopted it.
	}
	opened.add(held.archived, held.bytes)
	proof, err := kept.open(held.archived).Cut(word)
	if err != nil {
		broken("%v", err)
	}
	opened.work += uint64(len(proof)) / bytesPerWork
	return append(proofs, proof)
}

// mayHaveForgottenFreeze reports whether a purse is frozen by the word of a closed generation alone.
func (p *Peer) mayHaveForgottenFreeze(visitor *Account) bool {
	return visitor.FrozenAtHome && (visitor.keysAsOf < p.floor() || visitor.freezeKept) && !p.doubts(visitor)
}
