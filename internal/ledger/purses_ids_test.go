package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// outgrowDeed changes Ada's second device until home replaces her purse on Holm. It returns the last, which the old purse never had.
func (s *story) outgrowDeed() (newest *charter.Secret) {
	for was := s.ada.Anchor(s.holm); s.ada.Anchor(s.holm) == was; {
		if newest != nil {
			s.accepted(s.ada.Order(order.RevokeKey{Key: newest.Key()}))
		}
		newest = s.Secret(fmt.Sprint("device ", lastLine(s.ada)))
		s.accepted(s.ada.Order(order.AddKey{Key: newest.Key()}))
	}
	return newest
}

// newPurse gives Ada a purse of 30 on Holm, in place of any that she has.
func (s *story) newPurse() ledgertest.Member {
	s.Helper()
	if !s.ada.Anchor(s.holm).IsZero() {
		s.accepted(s.ada.Order(order.RevokeKey{Key: s.outgrowDeed().Key()}))
	}
	s.accepted(s.ada.Order(order.LoadPurse{Region: s.holm.ID, Amount: 30}))
	s.Settle()
	return s.ada.In(s.holm)
}

// payUnder answers as a node does, which looks for a receipt that Apply has not at hand.
func (s *story) payUnder(purse ledgertest.Member, id order.ID, amount charter.Amount) (ledger.Receipt, error) {
	payment := s.holm.Sign(purse.Account, order.Pay{To: s.cai.Address(), Amount: amount}).Order
	payment.ID = id
	signed, _ := payment.Sign(purse.Secret)
	receipt, _, err := s.holm.Submit(signed)
	if longAgo, incomplete := err.(ledger.AnsweredLongAgo); incomplete {
		return s.holm.View.Recall(signed, longAgo)
	}
	return receipt, err
}

func TestAnIDPaysOnceHoweverOftenThePurseIsReplaced(t *testing.T) {
	const beforeActivation, purses = 3, 20
	s := tellOf(t, ledgertest.Saved("three purses have each paid under an id").Network)
	var receipts []ledger.Receipt
	for _, event := range s.holm.Books.Events {
		if event.Order != nil && event.Order.ID[0] == 7 {
			receipts = append(receipts, event.Receipt)
		}
	}
	for n := beforeActivation; n < purses; n++ {
		purse := s.newPurse()
		s.holm.Restart(s.holm.Books)
		for earlier, want := range receipts {
			// What a later purse used before level 3 is found only while there are few.
			if n >= 16 && 0 < earlier && earlier < beforeActivation {
				continue
			}
			if got, err := s.payUnder(purse, order.ID{7, byte(earlier)}, 1); err != nil || got != want {
				t.Fatalf("purse %d repeats the order of purse %d, and gets %+v, %v; want %+v", n, earlier, got, err, want)
			}
			if _, err := s.payUnder(purse, order.ID{7, byte(earlier)}, 2); !errors.Is(err, ledger.ErrIDReused) {
				t.Fatalf("purse %d gives another order under the id of purse %d, and gets %v", n, earlier, err)
			}
		}
		receipt, err := s.payUnder(purse, order.ID{7, byte(n)}, 1)
		if err != nil {
			t.Fatal(err)
		}
		receipts = append(receipts, receipt)
		s.Now++
	}
	s.has(s.cai, purses)
	s.passesTheDeepAudit()
}

func TestAPurseCancelsWhatTheOneBeforeItSent(t *testing.T) {
	s := tellOf(t, ledgertest.NewAtLevel3(3)) // From level 4 a newer key may too.
	dan := s.Ledgers[2].Member("dan", 0)
	s.accepted(s.ben.Order(order.AddKey{Key: s.ada.Secret.Key()}))
	s.accepted(s.ben.Order(order.LoadPurse{Region: s.holm.ID, Amount: 1}))
	cancel := order.Cancel{Destination: dan.Region.ID, Index: s.accepted(s.newPurse().Pay(dan, 20))}
	newest := s.outgrowDeed()
	s.skerry.Sail(s.holm)
	purse := s.ada.In(s.holm)
	s.refused(s.holm.Order(purse.Account, cancel, newest), ledger.UnknownExport)
	s.refused(s.holm.Order(s.ben.In(s.holm).Account, cancel, s.ada.Secret), ledger.UnknownExport)
	s.accepted(purse.Order(cancel))
	dan.Region.Unload(s.holm.Load(dan.Region, control))
	s.Settle()
	s.has(dan, 0)
	s.has(s.ada, 100)
	s.passesTheDeepAudit()
}

func TestAReplacedPurseOutlastsAllItsOwnersOldKeys(t *testing.T) {
	s := tellOf(t, ledgertest.New(3))
	dan := s.Ledgers[2].Member("dan", 0)
	s.accepted(s.ben.Order(order.LoadPurse{Region: s.holm.ID, Amount: 1}))
	old := s.newPurse()
	cancel := order.Cancel{Destination: dan.Region.ID, Index: s.accepted(old.Pay(dan, 20))}
	newest := s.outgrowDeed()
	s.accepted(s.skerry.Order(s.ada.Account, order.RevokeKey{Key: s.ada.Secret.Key()}, newest))
	s.skerry.Sail(s.holm)

	current := with(s.ada, newest).In(s.holm)
	purse, _ := s.holm.View.Account(old.Account)
	if former := s.holm.View.FormerPurses(s.holm.View.Current(purse), newest.Key(), 4); !slices.Equal(former, []charter.AccountID{old.Account}) {
		t.Errorf("her only key can read the purses %v", former)
	}
	if s.holm.View.MayReadRetired(purse, s.ada.Secret.Key()) || s.holm.View.MayReadRetired(purse, s.ben.Secret.Key()) {
		t.Error("a revoked key, or a stranger's, can read the old purse")
	}
	s.refused(s.ben.In(s.holm).Order(cancel), ledger.UnknownExport)
	s.accepted(current.Order(cancel))
	dan.Region.Unload(s.holm.Load(dan.Region, control))
	s.Settle()
	s.has(dan, 0)
	s.has(s.ada, 100)
	s.passesTheDeepAudit()
}

func TestARevocationIsCarriedOutAnewForTheNextPurse(t *testing.T) {
	s := tellOf(t, ledgertest.NewAtLevel3(2)) // From level 4 the next purse never has the key.
	id, stolen := order.ID{7}, with(s.ada, s.Secret("stolen phone"))
	s.accepted(s.ada.Order(order.AddKey{Key: stolen.Secret.Key()}))
	revoke := func(by ledgertest.Member) {
		t.Helper()
		s.Now++
		revocation := s.holm.Sign(by.In(s.holm).Account, order.RevokeKey{Key: stolen.Secret.Key()}).Order
		revocation.ID = id
		signed, _ := revocation.Sign(by.Secret)
		_, answered, _ := s.holm.View.Answered(signed)
		if _, shown := s.holm.View.DecisionFor(by.Secret.Key(), signed.Account, id); shown || answered {
			t.Fatal("the purse has a receipt for a revocation that it never made")
		}
		if receipt, replayed, err := s.holm.Submit(signed); err != nil || replayed || receipt.Refusal != ledger.Accepted {
			t.Fatalf("the revocation gets %+v, replayed %t, %v", receipt, replayed, err)
		}
	}
	s.outliveRevoker(revoke)
	revoke(s.ada)
	if s.paysAtHolm(stolen) {
		t.Error("the revoked key pays")
	}
	s.passesTheDeepAudit()
}

// outliveRevoker has a second phone revoke a key at Ada's purse. She then retires that phone, and home replaces the purse.
func (s *story) outliveRevoker(revoke func(by ledgertest.Member)) {
	second := with(s.ada, s.Secret("second phone"))
	s.accepted(s.ada.Order(order.AddKey{Key: second.Secret.Key()}))
	s.newPurse()
	revoke(second)
	s.accepted(s.ada.Order(order.RevokeKey{Key: second.Secret.Key()}))
	s.newPurse()
}
