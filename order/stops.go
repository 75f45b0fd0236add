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
	// MustRecover freezes the account until registrars have recovered it, since Keys may lack a stolen one.
	MustRecover bool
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
	freeze := r.Byte()
	if freeze > freezeUntilRecovered {
		r.Fail("a stop has no freeze of kind %d", freeze)
	}
	s.Frozen = freeze == freezeUntilThawed
	s.MustRecover = freeze == freezeUntilRecovered
	return s
}
