package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func closeVolume(region *ledgertest.Region) { region.CloseVolume(region.OpenVolume()) }

// wants demands that an entry ask for exhibits and change nothing, and returns them.
func (s *story) wants(region *ledgertest.Region, entry func() error) ledger.Exhibits {
	s.Helper()
	before := region.Books.Digest()
	var wanted *ledger.Wanted
	if err := entry(); !errors.As(err, &wanted) {
		s.Fatalf("the entry wanted no exhibit, and returned %v", err)
	}
	if region.Flush(); region.Books.Digest() != before {
		s.Fatal("an entry that lacked an exhibit changed the books")
	}
	return region.View.Exhibits(wanted)
}

func TestARefundOfAPaymentInAClosedVolumeNeedsItAsAnExhibit(t *testing.T) {
	s := tell(t)
	s.ada.Pay(s.ben, 30)
	closeVolume(s.skerry)
	refund := s.skerry.Sign(s.ben.Account, order.Refund{Posting: 2, Amount: 20}, s.ben.Secret)
	s.wants(s.skerry, func() error {
		_, _, err := s.skerry.Apply(s.Now, refund)
		return err
	})
	s.skerry.Submit(refund)
	s.has(s.ada, 90)
	s.refused(s.ben.Order(order.Refund{Posting: 2, Amount: 11}), ledger.RefundTooLarge)
	s.refused(s.ben.Order(order.Refund{Posting: 9, Amount: 1}), ledger.NotRefundable)
}

func TestWaitingExportsAreCreditedOnlyFromTheVerySliceThatCame(t *testing.T) {
	s := tell(t)
	s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: 1})
	s.ada.Pay(s.cai, 30)
	s.skerry.Sail(s.holm)
	closeVolume(s.holm)
	s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID})
	release := func() error {
		_, err := s.holm.Release(s.Now)
		return err
	}
	genuine := s.wants(s.holm, release)
	for at := range genuine.Bytes() {
		altered := genuine.Bytes()
		altered[at] ^= 1
		forged, _ := ledger.ParseExhibits(altered)
		s.holm.WithExhibits(forged, func() { s.wants(s.holm, release) })
	}
	s.holm.WithExhibits(genuine, func() { release() })
	s.has(s.cai, 30)
}

func TestAForkFromASliceInAClosedVolumeHaltsItsStreamWithBothAsEvidence(t *testing.T) {
	s := tell(t)
	backup := s.skerry.Books.Clone()
	s.ada.Pay(s.cai, 1)
	s.ada.Pay(s.cai, 2)
	first := s.skerry.Slice(s.holm, certificate.Exports, 0, 2)
	s.takes(s.holm, first, nil)
	closeVolume(s.holm)
	s.skerry.Restart(backup)
	s.ada.Pay(s.cai, 3)
	second := s.skerry.Slice(s.holm, certificate.Exports, 0, 1)
	s.wants(s.holm, func() error {
		_, err := s.holm.ApplySlice(s.Now, second)
		return err
	})
	s.takes(s.holm, second, ledger.ErrFork)
	if halts := s.holm.View.Halts(); len(halts) != 1 || !slices.EqualFunc(halts[0].Evidence, [][]byte{first, second}, slices.Equal) {
		t.Errorf("the halts are %v", halts)
	}
}

func TestClosingVolumesChangesNoLineOfHistory(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		whole, cut := newBustle(), newBustle()
		for i, seed := range scripts.Draw(t, "script") {
			whole.step(i, seed).Unload(nil) // A new cap leaves what waits in a closed volume to Release.
			acted := cut.step(i, seed)
			acted.Unload(nil)
			if cut.IntN(2) == 0 {
				closeVolume(acted)
			}
		}
		for i, region := range whole.Ledgers {
			for _, account := range numbersIn(region) {
				if !slices.Equal(region.Books.Postings(account), cut.Ledgers[i].Books.Postings(account)) {
					t.Fatalf("the history of account %d in region %d differs", account, region.ID)
				}
			}
			if fmt.Sprint(region.Statement(0)) != fmt.Sprint(cut.Ledgers[i].Statement(0)) {
				t.Fatalf("the statements of region %d differ", region.ID)
			}
		}
		cut.heal()
		if report := cut.audit(t); !report.Settled || report.Balances != bustleSupply {
			t.Fatalf("after healing: %+v", report)
		}
	})
}

func TestARefundNamesTheMarkOfThePaymentThatItGivesBack(t *testing.T) {
	s := tell(t)
	s.ada.Pay(s.cai, 30)
	s.ada.Pay(s.cai, 30)
	s.Settle()
	last := s.holm.Books.Posted(s.cai.Account)
	s.refused(s.cai.Order(order.Refund{Posting: last - 1, Amount: 20}), ledger.Accepted)
	closeVolume(s.holm)
	s.refused(s.cai.Order(order.Refund{Posting: last, Amount: 20}), ledger.Accepted)
	s.refused(s.cai.Order(order.Refund{Posting: last - 1, Amount: 11}), ledger.RefundTooLarge)

	s.skerry.Unload([][]byte{s.NewGeneration(s.holm.ID)})
	sent, _, err := s.skerry.View.Confirm(s.Charter, ledger.Page{Peer: s.holm.ID, Outward: true})
	if err != nil || len(sent.Entries) != 2 {
		t.Fatalf("the payments are confirmed as %+v (%v)", sent, err)
	}
	for _, payment := range sent.Entries {
		if refund, _ := s.holm.View.Export(s.skerry.ID, payment.Index); refund.Record.RefMark != payment.Mark {
			t.Errorf("payment %d has the mark %x, and its refund names %x", payment.Index, payment.Mark, refund.Record.RefMark)
		}
	}
}
