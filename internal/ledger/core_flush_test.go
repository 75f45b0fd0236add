package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// sameInOneRun applies some entries with a Flush after each, as a node that keeps up does, and to a
// copy with one at the end, as a node that catches up does. Both must come to the same books.
func (s *story) sameInOneRun(t *testing.T, region *ledgertest.Region, entries ...func(*ledgertest.Region)) {
	t.Helper()
	behind := s.Open(region.ID, region.Books.Clone())
	for _, entry := range entries {
		entry(region)
		region.Flush()
		entry(behind)
	}
	if behind.Flush(); behind.Books.Digest() != region.Books.Digest() {
		t.Error("the books depend on where the runs of entries end")
	}
}

func TestAThawOfAPurseThatItsRunOpenedIsFiledAsOnOtherReplicas(t *testing.T) {
	s := tell(t)
	s.accepted(s.ada.Order(order.LoadPurse{Region: 2, Amount: 40}))
	s.Settle()
	old := s.ada.In(s.holm)
	last := s.addDevices(certificate.MaxLinks + 1)
	s.accepted(last.Order(order.LoadPurse{Region: 2, Amount: 10}))
	cargo := s.skerry.Load(s.holm, control, exports)

	var thaw *order.Signed
	s.sameInOneRun(t, s.holm, func(r *ledgertest.Region) {
		for _, slice := range cargo {
			if _, err := r.ApplySlice(s.Now, slice); err != nil {
				t.Fatal(err)
			}
		}
	}, func(r *ledgertest.Region) {
		if thaw == nil {
			successor := last.In(r).Account
			if successor == old.Account {
				t.Fatal("the purse has no successor")
			}
			thaw = r.Sign(charter.Treasury, order.Freeze{Account: successor}, s.Regions[r.ID].Registrars...)
		}
		receipt, _, err := r.Apply(s.Now, thaw)
		if err != nil {
			t.Fatal(err)
		}
		s.accepted(receipt)
	})
}

func TestAMemberWhomTheSameRunOpenedGetsNoSecondAccount(t *testing.T) {
	s := tell(t)
	dot := order.Member{Name: "Dot", Key: s.Secret("dot").Key()}
	eve := order.Member{Name: "Eve", Key: s.Secret("eve").Key()}
	opening := func(want ledger.Refusal, members ...order.Member) func(*ledgertest.Region) {
		open, registrars := order.Open{Members: members}, s.Regions[s.holm.ID].Registrars
		named := s.holm.Sign(charter.Treasury, open, registrars...).Order
		named.ID = ledger.OpeningID(open, "")
		signed, err := named.Sign(registrars...)
		if err != nil {
			t.Fatal(err)
		}
		return func(r *ledgertest.Region) {
			if receipt, _, err := r.Apply(s.Now, signed); err != nil || receipt.Refusal != want {
				t.Errorf("the opening gets %v, %v, and should get %v", receipt.Refusal, err, want)
			}
		}
	}
	s.sameInOneRun(t, s.holm, opening(ledger.Accepted, dot), opening(ledger.AlreadyMember, dot, eve))
}
