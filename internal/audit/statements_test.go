package audit_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// islands have settled three exports from Skerry to Holm: one of 10 imported, one
// of 20 cancelled, and another of 10 imported.
type islands struct {
	*ledgertest.Network
	skerry, holm *ledgertest.Region
	ada, cai     ledgertest.Member
}

func trade() islands {
	n := islands{Network: ledgertest.New(2)}
	n.skerry, n.holm = n.Ledgers[0], n.Ledgers[1]
	n.ada, n.cai = n.skerry.Member("ada", 100), n.holm.Member("cai", 50)
	for _, amount := range []charter.Amount{10, 20, 10} {
		n.ada.Pay(n.cai, amount)
	}
	n.ada.Order(order.Cancel{Destination: 2, Index: 1})
	n.Settle()
	return n
}

func (n islands) audit() audit.Report {
	return audit.Statements(n.Founding, slices.Concat(n.skerry.Notices(), n.holm.Notices()))
}

func codes(findings []audit.Finding) (codes []audit.Code) {
	for _, finding := range findings {
		codes = append(codes, finding.Code)
	}
	return codes
}

func TestValueInFlightIsWhatTheDestinationHasNotImported(t *testing.T) {
	n := trade()
	if r := n.audit(); !r.Settled || r.Issued != 150 || r.Balances != 150 || len(r.Flights)+len(r.Findings) > 0 {
		t.Fatalf("settled: %+v", r)
	}
	n.ada.Pay(n.cai, 5)
	n.skerry.Sail(n.holm)
	n.ada.Pay(n.cai, 7)
	r := n.audit()
	if !r.Exact || r.Settled || r.Difference != 0 || r.Regions[0].Pending != 12 || len(r.Findings) > 0 ||
		!slices.Equal(r.Flights, []audit.Flight{{Source: 1, Destination: 2, Count: 1, Value: 7}}) {
		t.Fatalf("under way: %+v", r)
	}
}

func TestAStaleOrMissingStatementIsNamedAndIsNoFinding(t *testing.T) {
	n := trade()
	n.ada.Pay(n.cai, 5)
	n.holm.Unload(n.skerry.Load(n.holm, certificate.Exports))
	r := audit.Statements(n.Founding, n.holm.Notices())
	if r.Exact || !r.Regions[0].Stale || r.Regions[1].Stale || len(r.Findings) > 0 {
		t.Fatalf("with Skerry's old statement: %+v", r)
	}
	forged := n.skerry.Statement(n.Now)
	r = audit.Statements(n.Founding, [][]byte{forged.Seal(certificate.Quorum{}), []byte("junk")})
	if r.Exact || !r.Regions[0].Missing || r.Skipped != 2 || len(r.Findings) > 0 {
		t.Fatalf("with none: %+v", r)
	}
}

func TestALaterStatementTellsTradeFromACreditThatWasNeverSent(t *testing.T) {
	n := trade()
	n.ada.Pay(n.cai, 5)
	n.holm.Unload(n.skerry.Load(n.holm, certificate.Exports))
	first := n.holm.Notices()
	if r := audit.Recheck(n.Founding, first, first); r.Exact || !r.Regions[0].Stale {
		t.Fatalf("with nothing newer: %+v", r)
	}
	later := n.skerry.Notices()
	r := audit.Recheck(n.Founding, first, later)
	if !r.Exact || r.Settled || r.Difference != 0 || r.InFlight != -5 || len(r.Findings) > 0 {
		t.Fatalf("once Skerry has owned to the export: %+v", r)
	}

	// In another history, Skerry sent something else under that number.
	other := trade()
	other.ada.Pay(other.cai, 4)
	r = audit.Recheck(n.Founding, first, other.skerry.Notices())
	if !slices.Equal(codes(r.Findings), []audit.Code{audit.NeverExported}) {
		t.Fatalf("once Skerry has denied it: %+v", r)
	}
}

// Each fault keeps its region's own figures in step, as a bug in the rules
// would, so the supply's plain sum still balances.
func TestFaultsThatAPlainSumHidesAreFound(t *testing.T) {
	var ten, twenty certificate.Tally
	ten.Add(0, 10)
	twenty.Add(1, 20)
	for name, c := range map[string]struct {
		fault func(source, destination *certificate.Statement, out, in *certificate.Pair)
		want  audit.Code
	}{
		"credited twice": {func(_, d *certificate.Statement, _, in *certificate.Pair) {
			in.Imported, d.Balances = in.Imported.Plus(ten), d.Balances+10
		}, audit.DecidedTwice},
		"credited after its refusal": {func(_, d *certificate.Statement, _, in *certificate.Pair) {
			in.Imported, d.Balances = in.Imported.Plus(twenty), d.Balances+20
		}, audit.DecidedTwice},
		"imported and refunded": {func(s, _ *certificate.Statement, out, _ *certificate.Pair) {
			out.Arrived, out.Refunded, s.Balances = out.Arrived.Minus(ten), out.Refunded.Plus(ten), s.Balances+10
		}, audit.NeverRefused},
		"one credited twice and its twin never": {func(_, _ *certificate.Statement, _, in *certificate.Pair) {
			in.Imported = ten.Plus(ten)
		}, audit.NeverExported},
		"a refusal taken for an import": {func(s, _ *certificate.Statement, out, _ *certificate.Pair) {
			out.Arrived, out.Refunded, s.Balances = out.Arrived.Plus(twenty), certificate.Tally{}, s.Balances-20
		}, audit.NeverImported},
		"a refusal ignored": {func(s, _ *certificate.Statement, out, _ *certificate.Pair) {
			out.Refunded, s.Balances = certificate.Tally{}, s.Balances-20
		}, audit.Unsettled},
		"value moved with no export": {func(s, d *certificate.Statement, _, _ *certificate.Pair) {
			s.Balances, d.Balances = s.Balances-1, d.Balances+1
		}, audit.Unbalanced},
	} {
		for _, stillInFlight := range []bool{false, true} {
			n := trade()
			if stillInFlight {
				n.ada.Pay(n.cai, 40)
			}
			source, destination := n.skerry.Statement(n.Now), n.holm.Statement(n.Now)
			c.fault(source, destination, source.Pair(2), destination.Pair(1))
			r := audit.Statements(n.Founding, [][]byte{source.Seal(n.Quorum(1, source)), destination.Seal(n.Quorum(2, destination))})
			if r.Difference != 0 || len(r.Findings) == 0 || !stillInFlight && !slices.Contains(codes(r.Findings), c.want) {
				t.Errorf("%s, in flight %t: difference %d, findings %v; want 0 and %s", name, stillInFlight, r.Difference, r.Findings, c.want)
			}
		}
	}
}

func TestALossIsAFindingUntilTheTrusteesBookIt(t *testing.T) {
	n := trade()
	backup := n.holm.Books.Clone()
	n.ada.Pay(n.cai, 30)
	n.Settle()
	n.holm.Restart(backup)
	n.holm.Take(n.NewGeneration(2))
	n.Settle()
	if r := n.audit(); r.Difference != 30 || !slices.Equal(codes(r.Findings), []audit.Code{audit.UnbookedLoss}) {
		t.Fatalf("after the restore: %+v", r)
	}
	n.holm.AsTrustees(order.Reconcile{Loss: 5, Corrections: []order.Correction{{Account: n.cai.Account, Amount: 25}}})
	if r := n.audit(); !r.Settled || r.Difference != 0 || r.Loss != 5 || len(r.Findings) > 0 {
		t.Fatalf("after the reconciliation: %+v", r)
	}
}

func TestAForkIsAFinding(t *testing.T) {
	n := trade()
	backup := n.skerry.Books.Clone()
	n.ada.Pay(n.cai, 1)
	before := n.skerry.Notices()
	n.skerry.Sail(n.holm)
	n.skerry.Restart(backup)
	n.ada.Pay(n.cai, 2)
	after := n.skerry.Notices()
	if got := codes(audit.Statements(n.Founding, slices.Concat(before, after)).Findings); !slices.Contains(got, audit.TwoStatements) {
		t.Errorf("from two statements: %v", got)
	}
	n.skerry.Sail(n.holm)
	if got := codes(audit.Statements(n.Founding, n.holm.Notices()).Findings); !slices.Contains(got, audit.Halted) {
		t.Errorf("from the destination: %v", got)
	}
}
