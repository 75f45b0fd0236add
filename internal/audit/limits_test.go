package audit_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

const anHour charter.Time = 60 * 60 * 1000

// limited has Ada, with 10,000 and a daily limit of 100.
type limited struct {
	*testing.T
	*ledgertest.Network
	skerry, holm  *ledgertest.Region
	ada, ben, cai ledgertest.Member
}

func limitAda(t *testing.T) *limited {
	n := &limited{T: t, Network: ledgertest.New(2)}
	n.skerry, n.holm = n.Ledgers[0], n.Ledgers[1]
	n.ada, n.ben, n.cai = n.skerry.Member("ada", 10_000), n.skerry.Member("ben", 1000), n.holm.Member("cai", 0)
	n.gets(n.ada.Order(order.SetLimit{Daily: 100}), ledger.Accepted)
	return n
}

func (n *limited) gets(receipt ledger.Receipt, want ledger.Refusal) {
	n.Helper()
	if receipt.Refusal != want {
		n.Fatalf("the answer is %s, want %s", receipt.Refusal.Code(), want.Code())
	}
}

func (n *limited) findings() (found []audit.Finding) {
	for _, region := range n.Ledgers {
		report, err := audit.Deep(n.Context(), n.Founding, region.Books)
		if err != nil {
			n.Fatal(err)
		}
		found = append(found, report.Findings...)
	}
	return found
}

func (n *limited) isSound() {
	n.Helper()
	if found := n.findings(); len(found) > 0 {
		n.Fatalf("the deep audit accuses honest books: %v", found)
	}
}

func TestEveryWayOutOfAnAccountSharesItsDailyLimit(t *testing.T) {
	n := limitAda(t)
	n.ben.Pay(n.ada, 500)
	gift, device := uint64(len(n.skerry.Books.Postings(n.ada.Account))), n.Secret("thief")
	n.gets(n.ada.Order(order.AddKey{Key: device.Key()}), ledger.Accepted)
	ways := []order.Body{
		order.Pay{To: n.ben.Address(), Amount: 18},
		order.Pay{To: n.cai.Address(), Amount: 18},
		order.PayMany{Shares: []order.Share{{To: n.ben.Account, Amount: 9}, {To: n.ben.Account, Amount: 9}}},
		order.Refund{Posting: gift, Amount: 18},
		order.LoadPurse{Region: 2, Amount: 18},
	}
	for _, want := range []ledger.Refusal{ledger.Accepted, ledger.OverDailyLimit} {
		for _, way := range ways {
			n.gets(n.skerry.Order(n.ada.Account, way, device), want)
		}
	}
	n.gets(n.ada.Order(order.Standing{Region: 2, Cap: 5000, Low: 900, High: 1000}), ledger.Accepted)
	n.Settle()
	if left := n.skerry.Balance(n.ada.Account); left != 10_400 {
		t.Errorf("she has %d of 10,500 left, though only 100 may leave", left)
	}
	n.isSound()
}

func TestALowerLimitHoldsAtOnceAndAHigherOneAfterADayOrARegistrar(t *testing.T) {
	n := limitAda(t)
	n.gets(n.ada.Order(order.SetLimit{}), ledger.Accepted)
	n.Now += 23 * anHour
	n.gets(n.ada.Pay(n.ben, 101), ledger.OverDailyLimit)
	n.gets(n.ada.Order(order.SetLimit{Daily: 50}), ledger.Accepted) // It ends the raise too.
	n.Now += 2 * anHour
	n.gets(n.ada.Pay(n.ben, 51), ledger.OverDailyLimit)
	n.gets(n.ada.Order(order.SetLimit{Daily: 300}), ledger.Accepted)
	n.Now += 25 * anHour
	n.gets(n.ada.Pay(n.ben, 300), ledger.Accepted)
	n.gets(n.ada.Pay(n.ben, 1), ledger.OverDailyLimit)
	n.gets(n.skerry.AsRegistrars(order.GrantLimit{Account: n.ada.Account, Daily: 1000}), ledger.Accepted)
	n.gets(n.ada.Pay(n.ben, 701), ledger.OverDailyLimit)
	n.gets(n.ada.Pay(n.ben, 700), ledger.Accepted)
	n.isSound()
}

func TestAPurseFollowsItsHomesLimitAndCannotChangeIt(t *testing.T) {
	n := limitAda(t)
	for range 3 {
		n.gets(n.ada.Order(order.LoadPurse{Region: 2, Amount: 100}), ledger.Accepted)
		n.Now += 25 * anHour
	}
	n.Settle()
	purse := n.ada.In(n.holm)
	n.gets(purse.Pay(n.cai, 101), ledger.OverDailyLimit)
	n.gets(purse.Order(order.SetLimit{Daily: 1}), ledger.NotForVisitors)
	n.gets(n.ada.Order(order.SetLimit{Daily: 40}), ledger.Accepted)
	n.Settle()
	n.gets(purse.Pay(n.cai, 41), ledger.OverDailyLimit)
	n.gets(n.ada.Order(order.SetLimit{Daily: 200}), ledger.Accepted)
	n.Settle()
	n.gets(purse.Pay(n.cai, 41), ledger.OverDailyLimit)
	n.Now += 25 * anHour
	n.gets(purse.Pay(n.cai, 200), ledger.Accepted)
	n.gets(purse.Order(order.SendHome{Region: 2}), ledger.Accepted)
	n.isSound()
}

func TestAClockThatIsPutBackLocksNobodyOut(t *testing.T) {
	n := limitAda(t)
	n.Now += 400 * 24 * anHour
	n.gets(n.ada.Pay(n.ben, 100), ledger.Accepted)
	n.Now -= 400 * 24 * anHour
	n.gets(n.ada.Pay(n.ben, 100), ledger.Accepted)
	n.gets(n.ada.Pay(n.ben, 1), ledger.OverDailyLimit)
	n.isSound()
}

func TestNoDayLetsMoreThanTheLimitOut(t *testing.T) {
	n, random := limitAda(t), rand.New(rand.NewPCG(1, 2))
	var paid []ledger.Receipt
	for range 2000 {
		n.Now += charter.Time(random.Int64N(int64(anHour) / 2))
		since := func(hours charter.Time) (count int) {
			return len(slices.DeleteFunc(slices.Clone(paid), func(r ledger.Receipt) bool { return n.Now-r.Time >= hours*anHour }))
		}
		full, mayBeFull := since(24) == 10, since(25) >= 10
		receipt := n.ada.Pay(n.ben, 10)
		if accepted := receipt.Refusal == ledger.Accepted; accepted && full || !accepted && !mayBeFull {
			t.Fatalf("a payment after %d in 24 hours is %s", since(24), receipt.Refusal.Code())
		} else if accepted {
			paid = append(paid, receipt)
		}
	}
	n.isSound()
}

func TestTheDeepAuditFindsALimitThatWasNotKept(t *testing.T) {
	for want, tamper := range map[audit.Code]func(*limited){
		audit.ForbiddenOrder: func(n *limited) {
			n.ada.Pay(n.ben, 100)
			n.skerry.Books.Delete(112, append([]byte{1}, byte(n.ada.Account)))
			n.gets(n.ada.Pay(n.ben, 100), ledger.Accepted)
		},
		audit.UndeservedRefusal: func(n *limited) {
			n.ada.Pay(n.ben, 20_000)
			n.ben.Pay(n.ada, 20_000)
			n.skerry.Books.Events[len(n.skerry.Books.Events)-1].Receipt.Refusal = ledger.OverDailyLimit
		},
		audit.UnorderedEntry: func(n *limited) {
			n.ada.Order(order.LoadPurse{Region: 2, Amount: 100})
			n.Settle()
			lastOf(n.holm.Books, ledger.LimitSet).Memo = certificate.Limit{}.Memo(n.Charter.Currency)
		},
	} {
		n := limitAda(t)
		if tamper(n); !slices.Contains(codes(n.findings()), want) {
			t.Errorf("the findings are %v, want %s", n.findings(), want)
		}
	}
}

func TestALimitFromBeforeTheSwitchReachesThePurseWithItsNextLoad(t *testing.T) {
	n := &limited{T: t, Network: ledgertest.Saved("a purse of 30, and then a limit of 10").Network}
	n.skerry, n.holm = n.Ledgers[0], n.Ledgers[1]
	n.ada, n.cai = n.skerry.Member("ada", 100), n.holm.Member("cai", 100)
	n.gets(n.ada.Order(order.LoadPurse{Region: 2, Amount: 11}), ledger.OverDailyLimit)
	for range 2 {
		n.Now += 25 * anHour
		n.gets(n.ada.Order(order.LoadPurse{Region: 2, Amount: 10}), ledger.Accepted)
		n.Settle()
	}
	n.gets(n.ada.In(n.holm).Pay(n.cai, 11), ledger.OverDailyLimit)
	n.isSound()
}

func TestALimitIsNotSpentTwiceWhenClocksArePutRight(t *testing.T) {
	for name, c := range map[string]struct {
		ahead          charter.Time
		before, during charter.Amount
	}{
		"within the hour":     {anHour / 10, 99, 1},
		"paid while fast":     {5 * anHour, 1, 99},
		"after the day's end": {400 * 24 * anHour, 99, 1},
	} {
		t.Run(name, func(t *testing.T) {
			n := limitAda(t)
			n.Now += anHour - n.Now%anHour
			n.gets(n.ada.Pay(n.ben, c.before), ledger.Accepted)
			n.Now += c.ahead
			n.gets(n.ada.Pay(n.ben, c.during), ledger.Accepted)
			n.Now -= c.ahead
			n.gets(n.ada.Pay(n.ben, 2), ledger.OverDailyLimit)
			n.Now += 30 * anHour
			n.gets(n.ada.Pay(n.ben, 100), ledger.Accepted)
			n.isSound()
		})
	}
}

func TestAReaderWhoseDateIsBehindAPaymentSeesItCounted(t *testing.T) {
	n := limitAda(t)
	paid := n.ada.Pay(n.ben, 70)
	account, _ := n.skerry.View.Account(n.ada.Account)
	if left := n.skerry.View.LeftToday(&account, paid.Time-2); left != 30 {
		t.Errorf("%d of 100 is left after 70", left)
	}
}

func TestTheDeepAuditPlacesTheActivationAmongPaymentsWhateverTheirDates(t *testing.T) {
	n := &limited{T: t, Network: ledgertest.Saved("a limit of 100 was spent twice as the clocks went back").Network}
	n.skerry = n.Ledgers[0]
	n.ada, n.ben = n.skerry.Member("ada", 1000), n.skerry.Member("ben", 0)
	n.Now -= anHour
	n.gets(n.ada.Pay(n.ben, 100), ledger.OverDailyLimit)
	n.isSound()
}

func TestARecoveryEndsARaiseThatAThiefAskedFor(t *testing.T) {
	n := limitAda(t)
	for range 2 {
		n.gets(n.ada.Order(order.LoadPurse{Region: 2, Amount: 100}), ledger.Accepted)
		n.Now += 25 * anHour
	}
	n.gets(n.ada.Order(order.SetLimit{}), ledger.Accepted)
	n.Settle()
	n.ada.Secret = n.Secret("new phone")
	n.gets(n.skerry.AsRegistrars(order.Recover{Account: n.ada.Account, Key: n.ada.Secret.Key()}), ledger.Accepted)
	n.Settle()
	n.Now += 25 * anHour
	n.gets(n.ada.Pay(n.ben, 101), ledger.OverDailyLimit)
	n.gets(n.ada.In(n.holm).Pay(n.cai, 101), ledger.OverDailyLimit)
	n.isSound()
}
