package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// Home obeys a purse's report even if it has since revoked the signer, or whoever reached home first would
// win. That signer's say ends with the keys that it knew, so a thief can force one visit to the registrars, and no second.

// survivorTable has, under an account and a key that could manage it until it was revoked or confined, the [survivors] of that key.
const survivorTable Table = 88

// ReportedMemo is on the line of a freeze that a purse's report makes.
const ReportedMemo = "its last key was revoked at a travel purse; see a registrar"

// survivors are the other keys that the account had then. Below level 5 they are only those that could spend.
type survivors []charter.KeyHash

func (s *survivors) code(c *coder) {
	list(c, (*[]charter.KeyHash)(s), func(hash *charter.KeyHash) { number(c, hash) })
}

func survivorKey(account charter.AccountID, revoked charter.Key) []byte {
	return append(key(uint64(account)), revoked[:]...)
}

func (l *Ledger) noteSurvivors(account *Account, former charter.Key) {
	var left survivors
	for _, held := range account.live() {
		if held.Key != former && (!held.ReadOnly || l.Level() >= charter.GateRevocationsStand) {
			left = append(left, held.Key.Hash())
		}
	}
	l.put(survivorTable, survivorKey(account.ID, former), &left)
}

// takeReport does nothing twice, so a purse may repeat a report for ever.
func (l *Ledger) takeReport(from *peer, at uint64, report certificate.RevocationReport) {
	signed, err := order.Parse(report.Order)
	if err != nil || signed.CheckFor(l.charter.Network, from.Region) != nil {
		return
	}
	revoke, revokes := signed.Body.(order.RevokeKey)
	if !revokes || signed.Verify() != nil {
		return
	}
	_, hasPurse := l.view.purse(report.Home, from.Region)
	gone := l.view.RevokedForEver(report.Home, revoke.Key)
	if gone && (report.Heard == 0 || !hasPurse) {
		return
	}
	account, refusal := l.inCare(report.Home)
	signers := signed.Keys()
	signer := slices.IndexFunc(signers, func(signer charter.Key) bool {
		return refusal == Accepted && !account.Visitor() && l.mayReport(account, signer, revoke.Key, hasPurse)
	})
	switch {
	case signer >= 0 && !l.view.everHad(account.ID, revoke.Key):
		l.bar(order.KindAddKey, account.ID, revoke.Key)
	case signer >= 0:
		revoked := l.addedUnseen(account, revoke.Key, signers[signer], from.Region, report.Heard)
		if !gone {
			revoked = append(revoked, revoke.Key)
		}
		l.obeyReport(account, revoked, Posting{Counterparty: charter.Address{Region: from.Region, Account: signed.Account}})
	case !gone:
		l.tell(from, certificate.RevocationDecline{Home: report.Home, Report: at, Key: revoke.Key})
		if hasPurse {
			l.tellPurse(account, from)
		}
	}
}

// mayReport reports whether a signer has a say over a key. One that can no longer manage
// the account has it only at a purse, and over itself and the keys that it had beside it.
func (l *Ledger) mayReport(account *Account, signer, revoked charter.Key, hasPurse bool) bool {
	if l.Level() < charter.GateRevocationsStand && !account.spends(revoked) {
		return false
	}
	if account.manages(signer) {
		return true
	}
	left, managed := l.view.survivorsOf(account.ID, signer)
	leftByRevoked, _ := l.view.survivorsOf(account.ID, revoked)
	besideIt := slices.Contains(leftByRevoked, signer.Hash())
	if account.holds(revoked) {
		besideIt = signer == revoked
	}
	return hasPurse && managed && (besideIt || slices.Contains(left, revoked.Hash()))
}

func (v View) survivorsOf(account charter.AccountID, former charter.Key) (left survivors, managed bool) {
	managed = v.get(survivorTable, survivorKey(account, former), &left)
	return left, managed
}

// MaxUnseenGivers is how far a key's line of givers is followed. Only a thief who is covering his tracks
// adds that many keys, each by the last, between two boats.
const MaxUnseenGivers = 8

func revokerKey(account charter.AccountID, revoked, signer charter.Key) []byte {
	return append(barKey(order.KindRevokeKey, account, revoked), signer[:]...)
}

// noteRevokersAtHome must come before the order takes effect, since a key may revoke itself.
func (l *Ledger) noteRevokersAtHome(signed *order.Signed, revoked charter.Key) {
	if l.Level() < charter.GateGrantsEndWithKeys {
		return
	}
	for _, signer := range l.EntitledSigners(signed) {
		l.putCount(lastOrderTable, revokerKey(signed.Account, revoked, signer), 1)
	}
}

// addedUnseen returns the keys that a revoked one has added, itself or through others, and of which
// the purse had not heard. Only a region's first report of a key counts, so no replay can name an earlier word.
// A signer who has revoked the key at home too saw them all there, and kept them.
func (l *Ledger) addedUnseen(account *Account, revoked, signer charter.Key, in charter.RegionID, heard uint64) (unseen []charter.Key) {
	first := appendKey(barKey(order.KindRevokeKey, account.ID, revoked), uint64(in))
	if heard == 0 || l.view.Get(lastOrderTable, first) != nil {
		return nil
	}
	l.putCount(lastOrderTable, first, heard)
	if l.view.Get(lastOrderTable, revokerKey(account.ID, revoked, signer)) != nil {
		return nil
	}
	root := l.view.rootOf(account.ID, revoked)
	comesFromRevoked := func(key charter.Key) bool {
		for range MaxUnseenGivers {
			by := l.view.giverOf(grantOfKey(account.ID, key))
			late := slices.ContainsFunc(by.told, func(at toldAt) bool { return at.region == in && at.rank >= heard })
			if !late || by.root != root || key == signer || key == revoked {
				return false
			}
			if key = by.key; key == revoked {
				break
			}
		}
		return true
	}
	for _, held := range account.live() {
		if comesFromRevoked(held.Key) {
			unseen = append(unseen, held.Key)
		}
	}
	return unseen
}

// obeyReport writes the line of a freeze even in an account that is frozen already, since no thaw can follow it.
func (l *Ledger) obeyReport(account *Account, revoked []charter.Key, cause Posting) {
	leavesNone := account.cannotSpare(revoked...)
	freezes := leavesNone && !account.MustRecover && len(revoked) > 0
	if leavesNone && l.Level() < charter.GateRevocationsStand {
		revoked = nil
	}
	if len(revoked) == 0 && !freezes {
		return
	}
	suspected := l.revokeAtHome(account, revoked, cause)
	if freezes {
		account.Frozen, account.MustRecover = true, true
		l.post(cause.event(account.ID, Frozen, ReportedMemo))
	}
	l.endGrants(account, suspected, cause)
}

// takeKeylessReport founds another purse on the account's keys, unless those would name the same purse again.
func (l *Ledger) takeKeylessReport(from *peer, report certificate.KeylessReport) {
	abroad, found := l.view.purse(report.Home, from.Region)
	if !found || report.Anchor != l.anchorOf(abroad) {
		return
	}
	if account := l.accounts.get(report.Home); !slices.Equal(abroad.deed.Founders, account.founders()) {
		l.foundAnew(account, from)
	}
}

// A FormerKey is one that could once manage a member's account.
type FormerKey struct {
	Account charter.AccountID
	Key     charter.Key
}

// Survivors returns, for each former key whose report would still be obeyed, the keys that it may revoke.
func (v View) Survivors() map[FormerKey][]charter.KeyHash {
	all := map[FormerKey][]charter.KeyHash{}
	for row, value := range v.Scan(survivorTable, nil, nil) {
		parts, revoked := partsBeforeKey(survivorTable, row, 1)
		var left survivors
		decode(survivorTable, value, &left)
		all[FormerKey{narrow[charter.AccountID](parts[0]), revoked}] = left
	}
	return all
}
