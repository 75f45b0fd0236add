package audit_test

import (
	"errors"
	"testing"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// addPhone gives Ada a second key, which is not yet confined.
func (n *limited) addPhone() ledgertest.Member {
	phone := n.ada
	phone.Secret = n.Secret("plain phone")
	n.gets(n.ada.Order(order.AddKey{Key: phone.Secret.Key()}), ledger.Accepted)
	return phone
}

func (n *limited) confine(m ledgertest.Member) {
	n.Helper()
	n.gets(m.Order(order.ConfineKey{Key: m.Secret.Key()}), ledger.Accepted)
}

func (n *limited) isRejected(m ledgertest.Member, body order.Body, want error) {
	n.Helper()
	if receipt, _, err := m.Region.Submit(m.Region.Sign(m.Account, body, m.Secret)); !errors.Is(err, want) {
		n.Errorf("%s gets %q and %v, want %v", body.Kind(), receipt.Refusal.Code(), err, want)
	}
}

func TestAConfinedKeyOnlyPaysAndOnlyUnderALimit(t *testing.T) {
	n := limitAda(t)
	phone := n.addPhone()
	n.confine(phone)
	n.skerry.Restart(n.skerry.Books.Clone())
	for _, body := range []order.Body{
		order.AddKey{Key: n.Secret("thief").Key()}, order.AddKey{Key: n.Secret("thief").Key(), ReadOnly: true},
		order.RevokeKey{Key: n.ada.Secret.Key()}, order.ConfineKey{Key: n.ada.Secret.Key()},
		order.SetLimit{}, order.SetLimit{Daily: 101},
		order.LoadPurse{Region: 2, Amount: 1}, order.Standing{Region: 2, Cap: 9, Low: 3, High: 5},
		order.PayMany{Shares: []order.Share{{To: n.ben.Account, Amount: 1}}}, order.Refund{Posting: 1, Amount: 1},
	} {
		n.isRejected(phone, body, ledger.ErrNotEntitled)
	}
	n.gets(phone.Pay(n.ben, 60), ledger.Accepted)
	n.gets(phone.Pay(n.cai, 41), ledger.OverDailyLimit)

	n.gets(n.ada.Order(order.SetLimit{}), ledger.Accepted)
	n.gets(phone.Pay(n.cai, 40), ledger.Accepted)
	n.Now += 25 * anHour
	n.gets(phone.Pay(n.ben, 1), ledger.NeedsLimit)
	n.gets(n.skerry.Order(phone.Account, order.Pay{To: n.ben.Address(), Amount: 1}, phone.Secret, n.Secret("thief")), ledger.NeedsLimit)
	n.gets(n.ada.Pay(n.ben, 500), ledger.Accepted)

	n.gets(n.ada.Order(order.RevokeKey{Key: n.ada.Secret.Key()}), ledger.LastKey)
	n.gets(n.ada.Order(order.RevokeKey{Key: phone.Secret.Key()}), ledger.Accepted)
	n.isRejected(phone, order.Pay{To: n.ben.Address(), Amount: 1}, ledger.ErrNotEntitled)
	n.Settle()
	n.isSound()
}

func TestAConfinedKeyAddsNoKeyAndEndsNoLimitAtAPurse(t *testing.T) {
	for _, loadsFirst := range []bool{true, false} {
		n := limitAda(t)
		phone := n.addPhone()
		if loadsFirst {
			n.gets(n.ada.Order(order.LoadPurse{Region: 2, Amount: 10}), ledger.Accepted)
			n.Settle()
		}
		n.confine(phone)
		if !loadsFirst {
			n.gets(n.ada.Order(order.LoadPurse{Region: 2, Amount: 10}), ledger.Accepted)
			n.gets(n.ada.Order(order.Standing{Region: 2, Cap: 50, Low: 20, High: 30}), ledger.Accepted)
		}
		n.Settle()
		purse := n.ada.In(n.holm)
		n.gets(purse.Pay(n.cai, 1), ledger.Accepted)
		n.gets(purse.Order(order.ConfineKey{Key: purse.Secret.Key()}), ledger.NotForVisitors)
		purse.Secret = phone.Secret
		n.isRejected(purse, order.AddKey{Key: n.Secret("thief").Key()}, ledger.ErrNotEntitled)
		n.isRejected(purse, order.SetLimit{}, ledger.ErrNotEntitled)
		n.isRejected(purse, order.SendHome{Region: 2}, ledger.ErrNotEntitled)
		n.gets(purse.Pay(n.cai, 1), ledger.Accepted)
		n.gets(n.ada.Order(order.RevokeKey{Key: phone.Secret.Key()}), ledger.Accepted)
		n.Settle()
		n.isRejected(purse, order.Pay{To: n.cai.Address(), Amount: 1}, ledger.ErrNotEntitled)
		n.isSound()
	}
}

func TestAConfinedKeyIsConfinedAtAPurseToo(t *testing.T) {
	n := limitAda(t)
	phone := n.addPhone()
	n.confine(phone)
	n.gets(n.ada.Order(order.LoadPurse{Region: 2, Amount: 10}), ledger.Accepted)
	n.gets(n.skerry.AsRegistrars(order.GrantLimit{Account: n.ada.Account}), ledger.Accepted)
	n.Settle()
	if _ = tries(phone.In(n.holm), n.cai); n.cai.Balance() != 0 {
		t.Error("the phone's key paid with no limit")
	}
	n.isRejected(phone.In(n.holm), order.RevokeKey{Key: n.ada.Secret.Key()}, ledger.ErrNotEntitled)
	n.isSound()
}

func TestARestoreRevokesAPhoneOnlyIfItWasRevoked(t *testing.T) {
	for _, story := range []struct{ confinedInBackup, revoked bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		d := beforeDisaster(t)
		phone := d.ada
		phone.Secret = d.secondKey().Secret
		backup := d.skerry.Books.Clone()
		phone.Order(order.ConfineKey{Key: phone.Secret.Key()})
		d.Settle()
		if story.confinedInBackup {
			backup = d.skerry.Books.Clone()
		}
		if story.revoked {
			d.ada.Order(order.RevokeKey{Key: phone.Secret.Key()})
			d.Settle()
		}
		d.recover(d.skerry, backup)
		if err := tries(phone, d.ben); errors.Is(err, ledger.ErrNotEntitled) != story.revoked {
			t.Errorf("%+v: the phone's payment gets %v", story, err)
		}
		if found := d.deep(d.skerry); len(found) > 0 {
			t.Errorf("%+v: the deep audit finds %v", story, found)
		}
	}
}

func TestAStopDoesNotLeaveAnAccountToItsConfinedKey(t *testing.T) {
	d := beforeDisaster(t)
	phone := d.ada
	phone.Secret = d.secondKey().Secret
	phone.Order(order.ConfineKey{Key: phone.Secret.Key()})
	backup := d.skerry.Books.Clone()
	d.ada.Order(order.AddKey{Key: d.Secret("new laptop").Key()})
	d.ada.Order(order.RevokeKey{Key: d.ada.Secret.Key()})
	d.Settle()
	d.recover(d.skerry, backup)
	if got := d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account}).Refusal; got != ledger.RecoverFirst {
		t.Errorf("the thaw got %s", got.Code())
	}
	if found := d.deep(d.skerry); len(found) > 0 {
		t.Errorf("the deep audit finds %v", found)
	}
}

func TestAPurseKeepsAConfinedKeyIfItHasNoOther(t *testing.T) {
	n := limitAda(t)
	n.gets(n.ada.Order(order.LoadPurse{Region: 2, Amount: 10}), ledger.Accepted)
	n.confine(n.ada)
	n.Settle()
	purse := n.ada.In(n.holm)
	n.isRejected(purse, order.AddKey{Key: n.Secret("thief").Key()}, ledger.ErrNotEntitled)
	n.isRejected(purse, order.SetLimit{}, ledger.ErrNotEntitled)
	n.gets(purse.Pay(n.cai, 1), ledger.Accepted)

	n.ada.Secret = n.Secret("new phone")
	n.gets(n.skerry.AsRegistrars(order.Recover{Account: n.ada.Account, Key: n.ada.Secret.Key()}), ledger.Accepted)
	n.gets(n.ada.Order(order.SetLimit{Daily: 50}), ledger.Accepted)
	n.Settle()
	n.gets(n.ada.In(n.holm).Pay(n.cai, 1), ledger.Accepted)
	n.isSound()
}

func TestAKeyIsConfinedEvenBehindAFence(t *testing.T) {
	d := beforeDisaster(t)
	d.restoreAtItsLevel(d.skerry, d.skerry.Books.Clone())
	receipt, _, err := d.skerry.Submit(d.skerry.Sign(d.ada.Account, order.ConfineKey{Key: d.ada.Secret.Key()}, d.ada.Secret))
	if err != nil || receipt.Refusal != ledger.Accepted {
		t.Errorf("the order gets %q and %v", receipt.Refusal.Code(), err)
	}
}
