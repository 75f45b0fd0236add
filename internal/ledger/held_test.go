package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/order"
)

func TestAPeersLongStatementMakesNoReadOfAnExportDear(t *testing.T) {
	const runs = 200
	s := tell(t)
	s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: 1})
	payer := s.skerry.Member("dee", 4*runs)
	for range 2 * runs {
		s.accepted(payer.Pay(s.cai, 2))
	}
	for i := range uint64(runs) {
		s.holm.Unload([][]byte{s.skerry.Slice(s.holm, certificate.Exports, 2*i, 2*i+1)})
	}
	s.holm.Sail(s.skerry)
	held := s.skerry.View.Held(s.holm.ID)
	if !held.Contains(0) || held.Len() > runs/2 {
		t.Errorf("a read goes through %d runs", held.Len())
	}
}
