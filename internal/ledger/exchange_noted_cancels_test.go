package ledger_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// cancelWhatWaits has three exports wait, and returns the request to cancel the second, undelivered.
func cancelWhatWaits(s *story) []byte {
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: 5}))
	s.adaExports(20, 30, 40)
	s.Settle()
	s.cancel(s.ada, 1)
	return s.skerry.Load(s.holm, certificate.Controls)[0]
}

func TestANotedCancelIsAnsweredOnceWheneverItsRequestComesAgain(t *testing.T) {
	for _, comesBeforeRoom := range []bool{false, true} {
		s := tell(t)
		request := cancelWhatWaits(s)
		for range 2 {
			if err := s.holm.NoteCancels(request); err != nil {
				t.Fatal(err)
			}
		}
		if s.holm.Restart(s.holm.Books); comesBeforeRoom {
			s.Settle()
		}
		s.accepted(s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: 100}))
		s.holm.Unload(nil)
		s.has(s.cai, 60)
		s.Settle()
		s.exportIs(1, ledger.Refunded, certificate.Cancelled)
		s.has(s.ada, 40)
		if peer := peerOf(s.holm, s.skerry); peer.Waiting != 0 || peer.Refused.Count != 1 || peer.Refused.Sum != 30 {
			t.Errorf("the standing is %+v", peer)
		}
	}
}

func TestADamagedCancelIsNotNoted(t *testing.T) {
	s := tell(t)
	request := slices.Clone(cancelWhatWaits(s))
	request[len(request)-1] ^= 1
	if err := s.holm.NoteCancels(request); err == nil {
		t.Error("it was taken")
	}
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: 100}))
	s.holm.Unload(nil)
	s.has(s.cai, 90)
}
