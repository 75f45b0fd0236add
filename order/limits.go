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
