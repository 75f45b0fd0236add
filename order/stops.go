package order

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

const (
	// MaxStops fit in one order beside [MaxExportCorrections].
	MaxStops = 96
	// MaxStoppedKeys is as many as can spend one account.
	MaxStoppedKeys = 16
	// MaxStoppedHashes is as many as a confirmation gives for one purse.
	MaxStoppedHashes = 31
)

// A Stop makes again the revocations and the freeze that a restore forgot of one account, as the
// region that holds its purse remembers them. It gives no right, and never takes an account's last
// key that can spend: the account is frozen instead, until registrars have recovered it.
type Stop struct {
	Peer    charter.RegionID
	Account charter.AccountID
	Keys    []charter.Key
	// Hashes name more keys to revoke, which that region knows only so.
	Hashes []charter.KeyHash
	Frozen bool
	// MustRecover freezes the account until registrars have recovered it, since Keys may lack a stolen one.
	MustRecover bool
	// OpenedBefore is as in an [ExportCorrection].
	OpenedBefore uint64
}

// Revokes reports whether the stop names a key.
func (s Stop) Revokes(key charter.Key) bool {
	return slices.Contains(s.Keys, key) || slices.Contains(s.Hashes, key.Hash())
}

// PassesBy reports whether an account that was opened after so much downtime only has the number that the stop names.
func (s Stop) PassesBy(downtime uint64) bool {
	return s.OpenedBefore != 0 && downtime >= s.OpenedBefore
}

// The last field of a stop.
const (
	noFreeze = iota
	freezeUntilThawed
	freezeUntilRecovered
)

func appendStop(to []byte, s Stop) []byte {
	to = appendAccount(appendRegion(to, s.Peer), s.Account)
	to = appendList(to, s.Keys, func(to []byte, key charter.Key) []byte { return append(to, key[:]...) })
	to = appendList(to, s.Hashes, func(to []byte, hash charter.KeyHash) []byte { return appendNumber(to, uint64(hash)) })
	to = appendNumber(to, s.OpenedBefore)
	switch {
	case s.MustRecover:
		return append(to, freezeUntilRecovered)
	case s.Frozen:
		return append(to, freezeUntilThawed)
	}
	return append(to, noFreeze)
}

func readStop(r *wire.Reader) Stop {
	s := Stop{Peer: readRegion(r), Account: readAccount(r)}
	for range r.Count(MaxStoppedKeys) {
		s.Keys = append(s.Keys, readKey(r))
	}
	for range r.Count(MaxStoppedHashes) {
		s.Hashes = append(s.Hashes, charter.KeyHash(r.Uint64()))
	}
	s.OpenedBefore = r.Uint64()
	freeze := r.Byte()
	if freeze > freezeUntilRecovered {
		r.Fail("a stop has no freeze of kind %d", freeze)
	}
	s.Frozen = freeze == freezeUntilThawed
	s.MustRecover = freeze == freezeUntilRecovered
	return s
}
