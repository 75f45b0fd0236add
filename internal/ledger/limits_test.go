package ledger_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// A limitedPhone is a story in which one of Ada's phones may pay 10 a day.
type limitedPhone struct {
	*story
	phone   ledgertest.Member
	elapsed time.Duration
}

func withLimitedPhone(t *testing.T) *limitedPhone {
	s := &limitedPhone{story: tell(t)}
	s.phone = with(s.ada, s.Secret("phone"))
	s.accepted(s.ada.Order(order.AddKey{Key: s.phone.Secret.Key(), Daily: 10}))
	return s
}

func (s *limitedPhone) wait(span time.Duration) {
	s.jump(span)
	s.elapsed += span
	s.skerry.SetElapsed(s.elapsed.Milliseconds())
}

// jump moves the date alone.
func (s *limitedPhone) jump(span time.Duration) { s.Now += charter.Time(span.Milliseconds()) }

// canPayExactly pays that much, and fails if it could pay more.
func (s *limitedPhone) canPayExactly(amount charter.Amount) {
	s.Helper()
	s.refused(s.phone.Pay(s.ben, amount+1), ledger.OverDailyLimit)
	if amount > 0 {
		s.accepted(s.phone.Pay(s.ben, amount))
	}
}

func TestEveryKindOfPaymentCountsAgainstAKeysLimit(t *testing.T) {
	s := withLimitedPhone(t)
	s.accepted(s.ben.Pay(s.ada, 50))
	received := uint64(len(s.skerry.Books.Postings(s.ada.Account)))
	payments := func(amount charter.Amount) []order.Body {
		return []order.Body{
			order.Pay{To: s.ben.Address(), Amount: amount},
			order.Pay{To: s.cai.Address(), Amount: amount},
			order.PayMany{Shares: []order.Share{{To: s.ben.Account, Amount: 1}, {To: s.ben.Account, Amount: amount - 1}}},
			order.Refund{Posting: received, Amount: amount},
		}
	}
	for _, payment := range payments(2) {
		s.accepted(s.phone.Order(payment))
		s.skerry.Restart(s.skerry.Books)
	}
	for _, payment := range payments(3) {
		s.refused(s.phone.Order(payment), ledger.OverDailyLimit)
	}
	s.refused(s.phone.Order(order.Pay{To: charter.Address{Region: s.skerry.ID, Account: 999}, Amount: 2}), ledger.UnknownPayee)
	s.accepted(s.ada.Pay(s.ben, 40))
	s.accepted(s.skerry.Order(s.ada.Account, order.Pay{To: s.ben.Address(), Amount: 20}, s.phone.Secret, s.ada.Secret))
	s.canPayExactly(2)
	s.refused(s.phone.Pay(s.ben, 1000), ledger.OverDailyLimit) // It says nothing of the balance.
	s.has(s.ada, 80)
}

func TestALimitedKeyCanDoNothingButPay(t *testing.T) {
	s := withLimitedPhone(t)
	own := s.phone.Secret.Key()
	for _, body := range []order.Body{
		order.AddKey{Key: charter.Key{1}}, order.AddKey{Key: charter.Key{1}, Daily: 1}, order.LimitKey{Key: own, Daily: 99},
		order.RevokeKey{Key: s.ada.Secret.Key()}, order.RevokeKey{Key: own}, order.Cancel{Destination: 2},
		order.LoadPurse{Region: 2, Amount: 1}, order.SendHome{Region: 2},
		order.Standing{Region: 2, Cap: 1, Low: 1, High: 1}, order.EndStanding{Region: 2},
	} {
		s.rejected(s.skerry, s.skerry.Sign(s.ada.Account, body, s.phone.Secret), ledger.ErrNotEntitled)
	}
	if s.skerry.Covers(s.Now, s.skerry.Sign(s.ada.Account, order.Pay{To: s.ben.Address(), Amount: 11}, s.phone.Secret)) {
		t.Error("a payment that is over the limit could be refused without end, whatever the key's budget")
	}
}

func TestAnAccountKeepsOneKeyWithFullRights(t *testing.T) {
	s := withLimitedPhone(t)
	s.refused(s.ada.Order(order.LimitKey{Key: s.ada.Secret.Key(), Daily: 5}), ledger.LastKey)
	s.refused(s.ada.Order(order.RevokeKey{Key: s.ada.Secret.Key()}), ledger.LastKey)
	s.accepted(s.ada.Order(order.AddKey{Key: charter.Key{1}, ReadOnly: true}))
	s.refused(s.ada.Order(order.LimitKey{Key: charter.Key{1}, Daily: 5}), ledger.UnknownKey)
	s.accepted(s.ada.Order(order.RevokeKey{Key: s.phone.Secret.Key()}))
	s.refused(s.ada.Order(order.LimitKey{Key: s.phone.Secret.Key(), Daily: 5}), ledger.UnknownKey)
	s.mayNotSpend(s.phone)
}

func TestChangingALimitForgetsNothingThatWasPaid(t *testing.T) {
	s := withLimitedPhone(t)
	s.canPayExactly(10)
	s.accepted(s.ada.Order(order.LimitKey{Key: s.phone.Secret.Key(), Daily: 4}))
	s.historyEnds(s.ada, ledger.KeyLimited)
	s.canPayExactly(0)
	s.accepted(s.ada.Order(order.LimitKey{Key: s.phone.Secret.Key(), Daily: 13}))
	s.canPayExactly(3)
}

func TestALimitedKeyReachesNoPurse(t *testing.T) {
	s := withLimitedPhone(t)
	tablet := with(s.ada, s.Secret("tablet"))
	s.accepted(s.ada.Order(order.AddKey{Key: tablet.Secret.Key()}))
	s.accepted(s.ada.Order(order.LoadPurse{Region: 2, Amount: 50}))
	s.Settle()
	s.mayNotSpend(s.phone.In(s.holm))
	s.accepted(tablet.In(s.holm).Pay(s.cai, 20))
	s.refused(s.ada.In(s.holm).Order(order.LimitKey{Key: tablet.Secret.Key(), Daily: 5}), ledger.NotForVisitors)

	s.accepted(tablet.Order(order.LimitKey{Key: tablet.Secret.Key(), Daily: 5}))
	s.Settle()
	s.mayNotSpend(tablet.In(s.holm))
	s.accepted(s.ada.In(s.holm).Pay(s.cai, 20))
}

func TestNoDaySeesMoreThanTheLimitAndNoPaymentCountsForOverTwentyFiveHours(t *testing.T) {
	s := withLimitedPhone(t)
	s.accepted(s.skerry.Member("dee", 10_000).Pay(s.ada, 10_000))
	paid := map[time.Duration]charter.Amount{}
	within := func(span time.Duration) (total charter.Amount) {
		for when, amount := range paid {
			if s.elapsed-when < span {
				total += amount
			}
		}
		return total
	}
	dice := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		s.wait(time.Duration(1+dice.IntN(50)) * time.Minute)
		amount := charter.Amount(1 + dice.IntN(4))
		if s.phone.Pay(s.ben, amount).Refusal == ledger.Accepted {
			paid[s.elapsed] = amount
		} else if within(25*time.Hour)+amount <= 10 {
			t.Fatalf("after %v, %d is refused though only %d was paid in 25 hours", s.elapsed, amount, within(25*time.Hour))
		}
		if within(24*time.Hour) > 10 {
			t.Fatalf("after %v, %d has been paid in a day", s.elapsed, within(24*time.Hour))
		}
	}
}

func TestAClockJumpNeverLocksAKeyAndGivesAtMostOneMoreDay(t *testing.T) {
	for _, jump := range []time.Duration{time.Hour, 30 * time.Hour, 400 * 24 * time.Hour} {
		var extra charter.Amount
		if jump > 24*time.Hour {
			extra = 10
		}
		s := withLimitedPhone(t)
		s.canPayExactly(10)
		s.jump(jump)
		s.canPayExactly(extra)
		s.jump(-jump)
		s.canPayExactly(0)
		s.wait(24*time.Hour - time.Millisecond)
		s.canPayExactly(0)
		s.wait(time.Millisecond)
		s.canPayExactly(10)

		s.jump(-jump)
		s.canPayExactly(0)
		s.wait(24 * time.Hour)
		s.canPayExactly(10)
	}
}
