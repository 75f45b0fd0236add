package order

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// SetLimit bounds what may leave the account in any 24 hours, whichever key asks. Zero is no limit.
// A lower limit holds at once, and a higher one after a day.
type SetLimit struct{ Daily charter.Amount }

func (SetLimit) Kind() Kind                { return KindSetLimit }
func (SetLimit) Level() charter.Level      { return charter.Level2 }
func (s SetLimit) append(to []byte) []byte { return appendNumber(to, s.Daily) }
func readSetLimit(r *wire.Reader) Body     { return SetLimit{readAmountOrZero(r)} }

// ConfineKey leaves a key, for good, only the right to read and to give [Pay] orders while the account has
// a daily limit. The key itself signs.
type ConfineKey struct{ Key charter.Key }

func (ConfineKey) Kind() Kind                { return KindConfineKey }
func (ConfineKey) Level() charter.Level      { return charter.Level3 }
func (c ConfineKey) append(to []byte) []byte { return append(to, c.Key[:]...) }
func readConfineKey(r *wire.Reader) Body     { return ConfineKey{readKey(r)} }

// GrantLimit gives an account another daily limit at once. Zero is no limit. A registrar signs.
type GrantLimit struct {
	Account charter.AccountID
	Daily   charter.Amount
}

func (GrantLimit) Kind() Kind           { return KindGrantLimit }
func (GrantLimit) Level() charter.Level { return charter.Level2 }

func (g GrantLimit) append(to []byte) []byte {
	return appendNumber(appendAccount(to, g.Account), g.Daily)
}

func readGrantLimit(r *wire.Reader) Body {
	return GrantLimit{Account: readAccount(r), Daily: readAmountOrZero(r)}
}
