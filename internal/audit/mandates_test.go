package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func rentTo(payee ledgertest.Member) order.GiveMandate {
	return order.GiveMandate{Payee: payee.Account, Name: "rent", Cap: 80, Every: order.Day}
}

func rentOf(now charter.Time, amount charter.Amount, payers ...ledgertest.Member) order.Collect {
	collect := order.Collect{Name: "rent", Period: order.Day.At(now)}
	for _, payer := range payers {
		collect.Rows = append(collect.Rows, order.Charge{From: payer.Account, Amount: amount})
	}
	return collect
}

func TestACollectionCountsAgainstTheLimitAndItsRefundDoesNotOpenThePeriodAgain(t *testing.T) {
	n := limitAda(t)
	dot := n.skerry.Member("dot", 70)
	n.gets(n.ada.Order(rentTo(n.ben)), ledger.Accepted)
	n.gets(dot.Order(rentTo(n.ben)), ledger.Accepted)
	n.gets(n.ada.Pay(n.ben, 50), ledger.Accepted)
	if receipt := n.ben.Order(rentOf(n.Now, 60, n.ada, dot, dot)); receipt.Number != 1 {
		t.Errorf("the receipt is %+v, want Dot's row alone", receipt)
	}
	n.gets(n.ben.Order(rentOf(n.Now, 60, n.ada)), ledger.OverDailyLimit)
	n.gets(n.ben.Order(rentOf(n.Now, 50, n.ada)), ledger.Accepted)
	n.gets(n.ada.Pay(n.ben, 1), ledger.OverDailyLimit)

	n.gets(n.ben.Order(order.Refund{Posting: n.skerry.Books.Posted(n.ben.Account), Amount: 50}), ledger.Accepted)
	n.gets(n.ben.Order(rentOf(n.Now, 1, n.ada)), ledger.AlreadyCollected)
	n.Now += 25 * anHour
	if receipt := n.ben.Order(rentOf(n.Now, 10, n.ada, dot)); receipt.Number != 2 {
		t.Errorf("the next day's receipt is %+v", receipt)
	}
	n.isSound()
}

func TestNoPurseTreasuryOrConfinedKeyGivesAMandate(t *testing.T) {
	n := limitAda(t)
	n.gets(n.ada.Order(order.LoadPurse{Region: 2, Amount: 10}), ledger.Accepted)
	n.Settle()
	purse, phone := n.ada.In(n.holm), n.addPhone()
	n.confine(phone)
	n.gets(purse.Order(rentTo(n.cai)), ledger.NotForVisitors)
	n.gets(n.cai.Order(rentTo(purse)), ledger.NotForVisitors)
	n.gets(purse.Order(rentOf(n.Now, 1, n.cai)), ledger.NotForVisitors)
	n.gets(n.skerry.Treasury().Order(rentTo(n.ben)), ledger.NotForTreasury)
	n.gets(n.ada.Order(rentTo(n.ada)), ledger.UnknownPayee)
	for _, body := range []order.Body{rentTo(n.ben), order.EndMandate{Payee: n.ben.Account, Name: "rent"}, rentOf(n.Now, 1, n.ben)} {
		n.isRejected(phone, body, ledger.ErrNotEntitled)
	}
	n.Settle()
	n.isSound()
}

// The revocation reached another island, and so outlasts a restore from a backup that lacks it.
func TestAThiefsMandateStaysEndedThroughARestore(t *testing.T) {
	d := beforeDisaster(t)
	thief := d.ada
	thief.Secret = d.secondKey().Secret
	if got := thief.Order(rentTo(d.ben)).Refusal; got != ledger.Accepted {
		t.Fatal(got)
	}
	backup := d.skerry.Books.Clone()
	d.ada.Order(order.RevokeKey{Key: thief.Secret.Key()})
	d.Settle()
	d.recover(d.skerry, backup)
	if got := d.ben.Order(rentOf(d.Now, 1, d.ada)).Refusal; got != ledger.NoMandate {
		t.Errorf("the collection got %s", got.Code())
	}
	if found := d.deep(d.skerry); len(found) > 0 {
		t.Errorf("the deep audit finds %v", found)
	}
}

func TestMandatesNeedLevel4(t *testing.T) {
	n := ledgertest.NewAtLevel3(1)
	skerry := n.Ledgers[0]
	ada, ben := skerry.Member("ada", 5), skerry.Member("ben", 0)
	for _, body := range []order.Body{rentTo(ben), order.EndMandate{Payee: ben.Account, Name: "rent"}, rentOf(n.Now, 1, ben)} {
		if _, _, err := skerry.Submit(skerry.Sign(ada.Account, body, ada.Secret)); err == nil {
			t.Errorf("%s is decided at level 3", body.Kind())
		}
	}
}
