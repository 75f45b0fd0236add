package ledger_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
)

// stated has a region make a statement, and returns it.
func stated(region *ledgertest.Region) []byte {
	region.Notices()
	return slices.Collect(region.View.NoticesOf(ledger.Statement, region.ID))[0].Raw
}

// holmImports has Ada pay Cai, and returns Holm's statement of it.
func (s *story) holmImports(index uint64) []byte {
	s.adaExports(1)
	s.takes(s.holm, s.skerry.Slice(s.holm, exports, index, index+1), nil)
	return stated(s.holm)
}

func TestALineAcknowledgesAndIsNeverPassedOn(t *testing.T) {
	s := tellAmong(t, 3)
	older, newer := s.holmImports(0), s.holmImports(1)
	s.takes(s.skerry, certificate.CutLine(newer, 3), certificate.ErrMalformed)
	s.takes(s.skerry, certificate.CutLine(newer, s.skerry.ID), nil)
	if unsettled := s.skerry.View.Unsettled(s.skerry.Stream(s.holm.ID, exports)); len(unsettled) > 0 {
		t.Errorf("%v is still to be carried", unsettled)
	}
	if slices.ContainsFunc(s.skerry.Notices(), certificate.IsLine) {
		t.Error("the line is among the notices")
	}
	for _, late := range [][]byte{certificate.CutLine(older, s.skerry.ID), older, newer} {
		s.takes(s.skerry, late, nil)
		if said := s.skerry.View.SaidBy(s.holm.ID); said.Imported.Count != 2 {
			t.Errorf("Holm is now taken to have said %+v", said)
		}
	}
}

func TestARollbackShowsWhetherEitherWordIsALineOrWhole(t *testing.T) {
	line := func(s *story, whole []byte) []byte { return certificate.CutLine(whole, s.skerry.ID) }
	whole := func(_ *story, whole []byte) []byte { return whole }
	type form = func(*story, []byte) []byte
	for name, c := range map[string]struct {
		lost, since form
		sinceFirst  bool
	}{
		"two lines":                 {line, line, false},
		"a line, then a whole":      {line, whole, false},
		"a whole, then a line":      {whole, line, false},
		"a line, then an old whole": {whole, line, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t)
			snapshot := s.holm.Books.Clone()
			lost := s.holmImports(0)
			s.holm.Restart(snapshot)
			restate(s.holm, 3)
			words := [][]byte{c.lost(s, lost), c.since(s, stated(s.holm))}
			if c.sinceFirst {
				slices.Reverse(words)
			}
			s.takes(s.skerry, words[0], nil)
			s.takes(s.skerry, words[1], ledger.ErrFork)
		})
	}
}
