package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// leaveWaiting has Skerry send Holm some thousands of large payments, of which the last has the amount given.
// On a live link each is a slice, and so a run of its own. Here small ones that fit come
// between them, which is the quick way to as many runs.
func leaveWaiting(s *story, runs uint64, last charter.Amount) {
	source := certificatetest.NewSource(s.Network.Network, s.skerry.ID, s.holm.ID, exports)
	for run := range runs {
		large := last
		if run < runs-1 {
			large = 10 * last
		}
		source.Export(certificate.Export{Payer: s.ada.Account, Payee: s.cai.Account, Amount: large})
		source.Export(certificate.Export{Payer: s.ada.Account, Payee: s.cai.Account, Amount: 1})
	}
	checkpoint := source.Checkpoint(2 * runs)
	for first := uint64(0); first < 2*runs; first += 2000 {
		if _, err := s.holm.Take(source.SliceUnder(checkpoint, first, first+2000)); err != nil {
			s.Fatal(err)
		}
	}
}

// In a flood each entry waits some tenths of a second for its turn.
func TestAnExportThatFitsIsFoundInAFewEntriesBehindThousandsThatDoNot(t *testing.T) {
	const runs, fits = 20_000, 10_000
	s := tell(t)
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: runs}))
	leaveWaiting(s, runs, fits)
	s.accepted(s.cai.Pay(s.ada, fits))
	s.skerry.Unload(s.holm.Load(s.skerry, exports))
	for _, outcome := range s.skerry.Load(s.holm, control) {
		s.takes(s.holm, outcome, nil)
	}
	for range 5 {
		if _, err := s.holm.Release(s.Now); err != nil {
			t.Fatal(err)
		}
		s.holm.Flush()
	}
	s.has(s.cai, runs)
}

func TestHoweverManyExportsWaitUnderACapNoneIsRefused(t *testing.T) {
	const runs = 70_000
	s := tell(t)
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: runs}))
	leaveWaiting(s, runs, runs+1)
	if peer := peerOf(s.holm, s.skerry); peer.Waiting != runs || peer.Refused.Count > 0 {
		t.Errorf("of %d payments over the cap, %d wait and %d were refused", runs, peer.Waiting, peer.Refused.Count)
	}
}

func TestANewCapReturnsWhatWaitsAndCanNeverBeCredited(t *testing.T) {
	s := tell(t)
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: 10}))
	late := s.accepted(s.ada.Order(order.Pay{To: s.cai.Address(), Amount: 50, DeliverBy: s.Now + 1000}))
	s.Settle()
	recalled := s.accepted(s.ben.Order(order.LoadPurse{Region: s.holm.ID, Amount: 50}))
	patient := s.accepted(s.ben.Pay(s.cai, 50))
	s.Settle()
	s.accepted(s.ben.Order(order.SendHome{Region: s.holm.ID}))
	s.Settle()

	s.Now += 2000
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: 40}))
	s.Settle()
	s.exportIs(late, ledger.Refunded, certificate.TooLate)
	s.exportIs(recalled, ledger.Refunded, certificate.Recalled)
	s.has(s.cai, 0)

	s.accepted(s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: 50}))
	s.Settle()
	s.exportIs(patient, ledger.Delivered, certificate.Imported)
}

// A captured peer can make sweeps of its own runs as long, and as frequent, as it likes.
func TestOnePeersLongSweepDoesNotHoldUpAnothersWaitingExports(t *testing.T) {
	const runs = 20_000
	s := tellAmong(t, 3)
	voe := s.Ledgers[2]
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: voe.ID, Cap: 10}))
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: runs}))
	dee := voe.Member("dee", 100)
	s.accepted(dee.Pay(s.cai, 10))
	held := s.accepted(dee.Pay(s.cai, 5))
	voe.Sail(s.holm)
	leaveWaiting(s, runs, runs+1)

	s.accepted(s.cai.Pay(dee, 5))
	s.holm.Sail(voe)
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: runs}))
	for _, outcome := range voe.Load(s.holm, control) {
		s.takes(s.holm, outcome, nil)
	}
	for range 2 {
		if _, err := s.holm.Release(s.Now); err != nil {
			t.Fatal(err)
		}
		s.holm.Flush()
		s.holm.Restart(s.holm.Books)
	}
	if _, decided := s.holm.View.Verdict(voe.ID, held); !decided {
		t.Error("an export that fits waits for the end of another region's sweep")
	}
}
