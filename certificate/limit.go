package certificate

import (
	"math"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// A Limit bounds what may leave an account in any 24 hours. An amount of zero is no limit.
type Limit struct {
	Daily charter.Amount
	// Raised takes Daily's place at From, unless From is zero.
	Raised charter.Amount
	From   charter.Time
}

// At returns the limit in force at some date.
func (l Limit) At(now charter.Time) charter.Amount {
	if l.From != 0 && now >= l.From {
		return l.Raised
	}
	return l.Daily
}

// Memo writes the limit as a line of history gives it.
func (l Limit) Memo(currency charter.Currency) string {
	amount := func(daily charter.Amount) string {
		if daily == 0 {
			return "none"
		}
		return currency.Format(daily)
	}
	if l.From == 0 {
		return amount(l.Daily)
	}
	return amount(l.Daily) + ", then " + amount(l.Raised) + " from " + time.UnixMilli(int64(l.From)).UTC().Format(time.RFC3339Nano)
}

func (l Limit) append(b []byte) []byte {
	if b = appendNumbers(b, uint64(l.Daily)); l.Daily == 0 {
		return b
	}
	if b = appendNumbers(b, uint64(l.From)); l.From == 0 {
		return b
	}
	return appendNumbers(b, uint64(l.Raised))
}

func readLimit(r *wire.Reader) (l Limit) {
	if l.Daily = charter.Amount(readAtMost(r, uint64(charter.MaxAmount), "a daily limit")); l.Daily == 0 {
		return l
	}
	if l.From = charter.Time(readAtMost(r, math.MaxInt64, "the date of a higher limit")); l.From != 0 {
		l.Raised = charter.Amount(readAtMost(r, uint64(charter.MaxAmount), "a daily limit"))
	}
	return l
}

// Limit is zero unless the export has [PurseDetails].
func (e *Export) Limit() Limit { return e.purse().Limit }
