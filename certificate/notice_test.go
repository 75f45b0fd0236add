package certificate_test

import (
	"errors"
	"reflect"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
)

func tallyOf(amounts map[uint64]charter.Amount) (tally certificate.Tally) {
	for index, amount := range amounts {
		tally.Add(index, amount)
	}
	return tally
}

func sampleStatement() *certificate.Statement {
	pair := certificate.Pair{Peer: 2, ExportsMade: 2, ControlsMade: 7, Waiting: 1, Cap: 50, ExportsMark: 0x0123456789abcdef}
	pair.CapOrder = []byte("an order")
	pair.Exported = tallyOf(map[uint64]charter.Amount{0: 10, 1: 20})
	pair.Refunded = tallyOf(map[uint64]charter.Amount{1: 20})
	pair.Imported = tallyOf(map[uint64]charter.Amount{0: 5, 2: 6})
	pair.Vouched[certificate.Controls] = certificate.Vouched{First: 5, Roots: []certificate.ShortRoot{{1}, {2}}}
	pair.ExportsReceived.Add(span(0, 1))
	pair.ExportsReceived.Add(span(2, 3))
	return &certificate.Statement{
		Network: network.Charter.Network, Region: 1, Number: 4, Made: 1_800_000_000_000,
		Issued: 1000, Balances: 1001, Carried: -2, Loss: 2, History: certificate.Hash{9}, Pairs: []certificate.Pair{pair, {Peer: 3}},
	}
}

func sealed(s *certificate.Statement) []byte { return s.Seal(certificatetest.Sign(network, 1, s)) }

func TestANoticeOpensOnlyAsItWasSealed(t *testing.T) {
	sample := sampleStatement()
	raw := sealed(sample)
	if opened, err := certificate.OpenNotice(network.Charter, raw); err != nil || !reflect.DeepEqual(opened, sample) {
		t.Errorf("got %+v (%v)", opened, err)
	}
	damage(raw, func(damaged []byte) {
		if _, err := certificate.OpenNotice(network.Charter, damaged); err == nil {
			t.Fatalf("accepted %x", damaged)
		}
	})
	foreign := certificate.Quorum{signAs(2, 1, sample), signAs(2, 2, sample), signAs(2, 3, sample)}
	if _, err := certificate.OpenNotice(network.Charter, sample.Seal(foreign)); err == nil {
		t.Error("another region signed the statement")
	}
}

func TestAStatementThatNoRegionCouldHaveMadeIsRefusedThoughItIsSigned(t *testing.T) {
	for name, lie := range map[string]func(*certificate.Statement){
		"a number of the next generation":   func(s *certificate.Statement) { s.Number = certificate.Floor(1) },
		"a pair in the next generation":     func(s *certificate.Statement) { s.Pairs[0].Generation = 1 },
		"a stream into the next generation": func(s *certificate.Statement) { s.Pairs[0].ExportsMade = certificate.Floor(1) },
		"receipts into the next generation": func(s *certificate.Statement) { s.Pairs[0].ControlsReceived.Add(span(0, certificate.Floor(1))) },
		"a rotation beyond its stream":      func(s *certificate.Statement) { s.Pairs[0].Rotations = []certificate.Rotation{{Epoch: 1, Exports: 3}} },
		"rotations out of order":            func(s *certificate.Statement) { s.Pairs[0].Rotations = []certificate.Rotation{{Epoch: 2}, {Epoch: 1}} },
		"a peer that does not exist":        func(s *certificate.Statement) { s.Pairs[1].Peer = 999 },
		"more intervals than may be listed": func(s *certificate.Statement) {
			for i := range uint64(certificate.MostListed(len(s.Pairs))) + 1 {
				s.Pairs[0].ControlsReceived.Add(span(2*i, 2*i+1))
			}
		},
	} {
		statement := sampleStatement()
		lie(statement)
		if _, err := certificate.OpenNotice(network.Charter, sealed(statement)); err == nil {
			t.Errorf("accepted %s", name)
		}
	}
}

// A statement of version 2 has no place for rotations, and must not be taken for a forgery.
func TestAStatementOfTheEarlierFormatIsCalledOlder(t *testing.T) {
	raw := sealed(sampleStatement())
	raw[1] = 2
	if _, err := certificate.OpenNotice(network.Charter, raw); !errors.Is(err, certificate.ErrOlderFormat) {
		t.Errorf("the error is %v", err)
	}
}

func TestATallySeesWhatASumCannot(t *testing.T) {
	honest := tallyOf(map[uint64]charter.Amount{0: 10, 1: 10, 2: 30})
	twice := tallyOf(map[uint64]charter.Amount{0: 10, 2: 30}).Plus(tallyOf(map[uint64]charter.Amount{0: 10}))
	swapped := tallyOf(map[uint64]charter.Amount{0: 10, 1: 30, 2: 10})
	if twice == honest || swapped == honest || twice.Sum != honest.Sum || twice.Count != honest.Count {
		t.Errorf("honest %v, credited twice %v, swapped %v", honest, twice, swapped)
	}
	if honest.Minus(tallyOf(map[uint64]charter.Amount{1: 10})) != tallyOf(map[uint64]charter.Amount{0: 10, 2: 30}) {
		t.Error("taking a part away does not leave the rest")
	}
}

func TestAnOutcomeGivesTheVerdictsItWasGiven(t *testing.T) {
	verdicts := []certificate.Verdict{0: certificate.TooLate, 7: certificate.Cancelled, 11: certificate.Imported}
	var outcome certificate.Outcome
	for index, verdict := range verdicts {
		if index != 3 {
			outcome.Add(uint64(index), verdict)
		}
	}
	for index := range uint64(13) {
		if verdict, given := outcome.VerdictOn(index); given != (index != 3 && index != 12) || given && verdict != verdicts[index] {
			t.Errorf("index %d: %v, %v", index, verdict, given)
		}
	}
	if len(outcome.Runs) != 5 {
		t.Errorf("the runs are %v", outcome.Runs)
	}
}
