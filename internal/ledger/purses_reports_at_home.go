package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// Home obeys a purse's report even if it has since revoked the signer, or whoever reached home first would
// win. That signer's say ends with the keys that it knew, so a thief can force one visit to the registrars, and no second.

// survivorTable has, under an account and a key that could manage it until it was revoked, the [survivors] of that key.
const survivorTable Table = 88

// ReportedMemo is on the line of a freeze that a purse's report makes.
const ReportedMemo = "its last key was revoked at a travel purse; see a registrar"

// survivors are the spending keys that a revocation left.
type survivors []charter.KeyHash

func (s *survivors) code(c *coder) {
	list(c, (*[]charter.KeyHash)(s), func(hash *charter.KeyHash) { number(c, hash) })
}

func survivorKey(account charter.AccountID, revoked charter.Key) []byte {
	return append(key(uint64(account)), revoked[:]...)
}

// revokeAtHome is takeKey for an account that is no purse. A recovery does without, since no key survives it.
func (l *Ledger) revokeAtHome(account *Account, revoked charter.Key) {
	managed := account.manages(revoked)
	l.takeKey(account, revoked, forEver)
	if managed && l.Level() >= charter.GatePursesReportHome {
		var left survivors
		for _, key := range account.spendingKeys() {
			left = append(left, key.Hash())
		}
		l.put(survivorTable, survivorKey(account.ID, revoked), &left)
	}
}

// takeReport does nothing twice, so a purse may repeat a report for ever.
func (l *Ledger) takeReport(from *peer, at uint64, report certificate.RevocationReport) {
	signed, err := order.Parse(report.Order)
	if err != nil || signed.CheckFor(l.charter.Network, from.Region) != nil {
		return
	}
	revoke, revokes := signed.Body.(order.RevokeKey)
	if !revokes || signed.Verify() != nil || l.view.RevokedForEver(report.Home, revoke.Key) {
		return
	}
	_, hasPurse := l.view.purse(report.Home, from.Region)
	account, refusal := l.inCare(report.Home)
	mayRevoke := func(signer charter.Key) bool {
		return account.manages(signer) || hasPurse && l.survived(account, revoke.Key, signer)
	}
	if refusal == Accepted && !account.Visitor() && account.spends(revoke.Key) && anySigner(signed, mayRevoke) {
		l.obeyReport(account, revoke.Key, charter.Address{Region: from.Region, Account: signed.Account})
		return
	}
	l.tell(from, certificate.RevocationDecline{Home: report.Home, Report: at, Key: revoke.Key})
	if hasPurse {
		l.tellPurse(account, from)
	}
}

func (l *Ledger) survived(account *Account, key, revoked charter.Key) bool {
	var left survivors
	l.view.get(survivorTable, survivorKey(account.ID, revoked), &left)
	return slices.Contains(left, key.Hash())
}

// obeyReport writes its line even in an account that is frozen already, since no thaw can follow it.
func (l *Ledger) obeyReport(account *Account, revoked charter.Key, purse charter.Address) {
	line := Posting{Account: account.ID, Kind: KeyRevoked, Counterparty: purse, Memo: revoked.String()}
	switch {
	case !account.cannotSpare(revoked):
		l.revokeAtHome(account, revoked)
	case account.MustRecover:
		return
	default:
		account.Frozen, account.MustRecover = true, true
		line.Kind, line.Memo = Frozen, ReportedMemo
	}
	l.saveAccount(account)
	l.post(line)
	l.tellPurses(account)
}

// takeKeylessReport founds another purse on the account's keys, unless those would name the same purse again.
func (l *Ledger) takeKeylessReport(from *peer, report certificate.KeylessReport) {
	abroad, found := l.view.purse(report.Home, from.Region)
	if !found || report.Anchor != l.anchorOf(abroad) {
		return
	}
	if account := l.accounts.get(report.Home); !slices.Equal(abroad.deed.Founders, account.spendingKeys()) {
		l.foundAnew(account, from)
	}
}

// A FormerKey is one that a member's account has revoked.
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
