package order

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

const (
	// MaxStops fit in one order beside [MaxExportCorrections].
	MaxStops = 128
	// MaxStoppedKeys is as many as can spend one account.
	MaxStoppedKeys = 16
)

// A Stop makes again the revocations and the freeze that a restore forgot of one account, as the
// region that holds its purse remembers them. It gives no right, and never takes an account's last
// key that can spend: the account is frozen instead, until registrars have recovered it.
type Stop struct {
	Peer    charter.RegionID
	Account charter.AccountID
	Keys    []charter.Key
	Frozen  bool
}

func appendStop(to []byte, s Stop) []byte {
	to = appendAccount(appendRegion(to, s.Peer), s.Account)
	to = appendList(to, s.Keys, func(to []byte, key charter.Key) []byte { return append(to, key[:]...) })
	return wire.AppendBool(to, s.Frozen)
}

func readStop(r *wire.Reader) Stop {
	s := Stop{Peer: readRegion(r), Account: readAccount(r)}
	for range r.Count(MaxStoppedKeys) {
		s.Keys = append(s.Keys, readKey(r))
	}
	s.Frozen = r.Bool()
	return s
}
