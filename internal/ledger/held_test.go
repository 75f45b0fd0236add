package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
)

func TestAPeersLongStatementMakesNoReadOfAnExportDear(t *testing.T) {
	s := tell(t)
	const runs = 200
	payer := s.skerry.Member("dee", 2*runs)
	for range 2 * runs {
		s.accepted(payer.Pay(s.cai, 1))
	}
	statement := s.holm.Statement(0)
	statement.Number++
	pair := statement.Pair(s.skerry.ID)
	pair.Waiting = 1
	for i := range uint64(runs) {
		pair.ExportsReceived.Add(certificate.Interval{First: 2 * i, End: 2*i + 1})
	}
	if _, err := s.skerry.Take(statement.Seal(s.Quorum(s.holm.ID, statement))); err != nil {
		t.Fatal(err)
	}
	held := s.skerry.View.Held(s.holm.ID)
	if !held.Contains(0) || held.Len() > runs/2 {
		t.Errorf("a read goes through %d runs", held.Len())
	}
}
