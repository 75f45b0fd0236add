package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// That a word of home's leaves a key out does not show that it was revoked: the history that
// spoke may never have had it. So each word also names the keys that home has revoked, and the
// purse keeps those names, whichever words reach it and in whatever order. Home may forget them.

// revokedKeys lists the keys that only read too, if the account's row is full and may have
// let one go. The list is then longer than [certificate.MaxRevoked], and so is known not to be whole.
func (a *Account) revokedKeys() (revoked []charter.KeyHash) {
	for _, held := range a.Keys {
		if held.Revoked && (!held.ReadOnly || len(a.Keys) == maxKeysInRow) {
			revoked = append(revoked, held.Key.Hash())
		}
	}
	return revoked
}

// revokedAtHomePrefix changes with each cure, which voids all that home's old keys have named.
func revokedAtHomePrefix(home *Peer, purse charter.AccountID) []byte {
	return key(uint64(purse), home.doubtedBelow)
}

func revokedAtHomeKey(home *Peer, purse charter.AccountID, named charter.KeyHash) []byte {
	return appendKey(revokedAtHomePrefix(home, purse), uint64(named))
}

func (l *Ledger) noteRevokedAtHome(home *Peer, purse charter.AccountID, named charter.KeyHash) {
	if !l.view.isRevokedAtHome(home, purse, named) {
		l.putCount(revokedAtHomeTable, revokedAtHomeKey(home, purse, named), 1)
	}
}

func (v View) isRevokedAtHome(home *Peer, purse charter.AccountID, named charter.KeyHash) bool {
	_, found := v.count(revokedAtHomeTable, revokedAtHomeKey(home, purse, named))
	return found
}

// revokedAtHome leaves out the keys that are listed already. It fails if home has named too many to be sure of.
func (v View) revokedAtHome(home *Peer, purse charter.AccountID, listed []charter.Key) (others []charter.KeyHash, whole bool) {
	var known []charter.KeyHash
	for _, key := range listed {
		known = append(known, key.Hash())
	}
	read := 0
	prefix := revokedAtHomePrefix(home, purse)
	for row := range v.Scan(revokedAtHomeTable, prefix, after(prefix)) {
		if read == certificate.MaxRevoked {
			return others, false
		}
		read++
		if named := charter.KeyHash(keyParts(revokedAtHomeTable, row, 3)[2]); !slices.Contains(known, named) {
			others = append(others, named)
		}
	}
	return others, true
}
