package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// Whatever a key grants ends when that key is lost, since a thief may have held it. What it restricts stays.
//
//	a standing allowance, a raise of the limit that still waits   end in [Ledger.endGrants]
//	a mandate                                                     is found to have ended whenever it is read
//	another key                                                   stays if the revoker could see it: see [Ledger.addedUnseen]
//
// An allowance or a raise from before level 5 has no recorded giver, and ends with any key that could have given it.

// giverTable has a [giver] under each [Grant] that was made at level 5.
const giverTable Table = 89

// A Grant names something that an account's key has given, and that lasts.
type Grant struct {
	Account charter.AccountID
	Kind    order.Kind       // of the order that gave it
	Region  charter.RegionID // that holds an allowance
	Key     charter.Key      // that was added
}

func (g Grant) key() []byte {
	return append(key(uint64(g.Account), uint64(g.Kind), uint64(g.Region)), g.Key[:]...)
}

func grantOfKey(account charter.AccountID, added charter.Key) Grant {
	return Grant{Account: account, Kind: order.KindAddKey, Key: added}
}

// A giver is the first of an order's signers that had the right to give it.
type giver struct {
	key charter.Key

	// The rest is of a key that was added.

	root charter.Key // the first of its line of givers: one that has none
	told []toldAt    // each purse that the account had then, or that a restore may have made home forget
}

// toldAt is the rank of the word that first told a region. For one that was not told it is the generation's first.
type toldAt struct {
	region charter.RegionID
	rank   uint64
}

func (g *giver) code(c *coder) {
	if c.fixed(g.key[:]); c.more(g.root != charter.Key{}) {
		c.fixed(g.root[:])
		list(c, &g.told, func(at *toldAt) {
			number(c, &at.region)
			number(c, &at.rank)
		})
	}
}

// giverOf returns zeros if none was recorded.
func (v View) giverOf(grant Grant) (by giver) {
	v.get(giverTable, grant.key(), &by)
	return by
}

// noteGiver must come before the purses are told of the grant.
func (l *Ledger) noteGiver(grant Grant, signed *order.Signed) {
	if l.Level() < charter.GateGrantsEndWithKeys {
		return
	}
	by := giver{key: l.EntitledSigners(signed)[0]}
	if grant.Kind == order.KindAddKey {
		by.root = l.view.rootOf(grant.Account, by.key)
		purses := l.view.Purses(grant.Account)
		for _, p := range l.exchange.peers {
			if slices.Contains(purses, p.Region) {
				by.told = append(by.told, toldAt{p.Region, p.sizes[certificate.Controls] + 1})
			} else if p.floor() > 0 {
				by.told = append(by.told, toldAt{p.Region, p.floor()})
			}
		}
	}
	l.put(giverTable, grant.key(), &by)
}

func (v View) rootOf(account charter.AccountID, held charter.Key) charter.Key {
	if by := v.giverOf(grantOfKey(account, held)); by.root != (charter.Key{}) {
		return by.root
	}
	return held
}

// Givers reads them all.
func (v View) Givers() map[Grant]charter.Key {
	all := map[Grant]charter.Key{}
	for row, value := range v.Scan(giverTable, nil, nil) {
		parts, added := partsBeforeKey(giverTable, row, 3)
		var by giver
		decode(giverTable, value, &by)
		all[Grant{narrow[charter.AccountID](parts[0]), order.Kind(narrow[uint16](parts[1])), narrow[charter.RegionID](parts[2]), added}] = by.key
	}
	return all
}

// A suspicion says whether a giver's grants end. It is asked about the zero key if none was recorded.
type suspicion func(giver charter.Key) bool

func everyKey(charter.Key) bool { return true }

// suspecting is for some keys that could give grants, and are lost.
func (l *Ledger) suspecting(lost []charter.Key) suspicion {
	ends := l.Level() >= charter.GateGrantsEndWithKeys && len(lost) > 0
	return func(giver charter.Key) bool { return ends && (giver == charter.Key{} || slices.Contains(lost, giver)) }
}

// endGrants follows every loss of keys by an account that is no purse: a revocation, a recovery, a suspension or
// a dismissal. It saves the account, and tells its purses. Any line that it writes has the cause's counterparty and order.
func (l *Ledger) endGrants(account *Account, suspected suspicion, cause Posting) {
	ends := func(kind order.Kind, in charter.RegionID) bool {
		return suspected(l.view.giverOf(Grant{Account: account.ID, Kind: kind, Region: in}).key)
	}
	if account.Limit.From > l.now && ends(order.KindSetLimit, 0) {
		account.Limit = certificate.Limit{Daily: account.Limit.Daily}
		l.post(cause.event(account.ID, LimitSet, account.Limit.Memo(l.charter.Currency)))
	}
	l.saveAccount(account)
	l.tellPurses(account)
	for _, standing := range l.view.Standings(account.ID) {
		if !standing.Ended && ends(order.KindStanding, standing.Region) {
			l.endStanding(account.ID, standing.Region)
		}
	}
}

// revokeAtHome takes some keys from an account that is no purse, with a line for each. The caller
// then ends the grants of the keys that it returns. A recovery does without, since no key survives it.
func (l *Ledger) revokeAtHome(account *Account, revoked []charter.Key, cause Posting) suspicion {
	var spenders []charter.Key
	for _, key := range revoked {
		managed := account.manages(key)
		if account.spends(key) {
			spenders = append(spenders, key)
		}
		l.takeKey(account, key, forEver)
		if managed && l.Level() >= charter.GatePursesReportHome {
			l.noteSurvivors(account, key)
		}
		l.post(cause.event(account.ID, KeyRevoked, key.String()))
	}
	return l.suspecting(spenders)
}

// endOffice follows a suspension or a dismissal. Any key that reads the treasury may be a treasurer's, and otherwise only the officers' own go.
func (l *Ledger) endOffice(officers []charter.Key, ofTreasurer bool, suspected suspicion) {
	treasury := l.accounts.edit(charter.Treasury)
	for _, reader := range treasury.live() {
		if ofTreasurer || slices.Contains(officers, reader.Key) {
			l.takeKey(treasury, reader.Key, forEver)
		}
	}
	l.endGrants(treasury, suspected, Posting{})
}

// followDismissals comes after each amendment. It goes by the switch, since an audit cannot tell whether an amendment came before an activation.
func (l *Ledger) followDismissals(was *charter.Charter) {
	var officers, treasurers []charter.Key
	if l.charter.NetworkLevel() >= charter.GateDismissalsEndGrants {
		officers, treasurers = l.charter.Dismissed(was, l.summary.Region)
		if was.NetworkLevel() < charter.GateDismissalsEndGrants {
			treasurers = append(treasurers, l.dismissedGivers()...)
		}
	}
	if dropsTreasurer := l.charter.DropsTreasurer(was, l.summary.Region); dropsTreasurer || len(officers)+len(treasurers) > 0 {
		l.endOffice(officers, dropsTreasurer, l.suspecting(treasurers))
	}
}

// dismissedGivers returns the former treasurers who are on record as the givers of the treasury's allowances.
func (l *Ledger) dismissedGivers() (former []charter.Key) {
	for _, p := range l.exchange.peers {
		by := l.view.giverOf(Grant{Account: charter.Treasury, Kind: order.KindStanding, Region: p.Region}).key
		if by != (charter.Key{}) && !slices.Contains(l.home().Treasurers, by) {
			former = append(former, by)
		}
	}
	return former
}
