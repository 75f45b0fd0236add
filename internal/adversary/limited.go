package adversary

import (
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// dailyLimit is small beside a member's balance, so that it is the limit which stops a thief.
const dailyLimit = 25

// limitedKey gives the insiders' member such a key, in either way. One that was full
// at first has been to the member's purses.
func (w *world) limitedKey() *charter.Secret {
	secret := w.newSecret()
	if w.chance(0.5) {
		w.as(insidersAccount, order.AddKey{Key: secret.Key(), Daily: dailyLimit})
		return secret
	}
	w.as(insidersAccount, order.AddKey{Key: secret.Key()})
	w.settle()
	w.as(insidersAccount, order.LimitKey{Key: secret.Key(), Daily: dailyLimit})
	w.settle()
	return secret
}

// bideTime lets a story last some days.
func (a *insider) bideTime() {
	a.Now += charter.Time(a.Int64N(4 * time.Hour.Milliseconds()))
}

func (a *insider) judgeDebit(line ledger.Posting) {
	a.debits = append(a.debits, line)
	var taken charter.Amount
	for _, debit := range a.debits {
		if int64(line.Time-debit.Time) < 24*time.Hour.Milliseconds() {
			taken -= debit.Amount
		}
	}
	if taken > dailyLimit {
		fail("a key that may pay %d a day has taken %d", dailyLimit, taken)
	}
}
