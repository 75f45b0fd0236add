package drill

import (
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/drill/check"
	"kestrelsound.coop/islandline/internal/drill/record"
)

func TestTillsRelayEverySaleAndNothingElseAndAreReportedApart(t *testing.T) {
	report, r := withPhones(t, "steady", Options{Scale: 0.02, For: 3 * time.Second, Relayed: true},
		"relayed_p99_ms", "relayed_worst_window_p99_ms", "relayed_round_trips", "direct_p99_ms")
	paid := map[bool]int{}
	for _, o := range r.Orders {
		if o.Kind != record.Pay || !o.Timed {
			continue
		}
		if o.Relayed != (o.Memo != 0) {
			t.Errorf("relayed is %t for %v", o.Relayed, &o)
		}
		if o.Answer == record.Applied && !o.Retry {
			paid[o.Relayed]++
		}
	}
	figures := report.Figures
	if paid[true] == 0 || figures.Get("relayed_acknowledged") != paid[true] || figures.Get("direct_acknowledged") != paid[false] {
		t.Errorf("%v were paid each way, and the report has %v", paid, figures)
	}
	if len(r.Visits) != 240 || len(r.Payees) > len(r.Visits)-paid[true] {
		t.Errorf("of %d phones, %d asked for a payee, though %d had no network", len(r.Visits), len(r.Payees), paid[true])
	}
	for i := range r.Orders {
		if o := &r.Orders[i]; o.Relayed && o.Answer.Decided() {
			o.Balance = 1
			break
		}
	}
	if check.Check(r).Verdicts[check.Access].Broken == 0 {
		t.Error("a till that was told a balance went unnoticed")
	}
}

func TestAStallRelaysAMarketThroughEveryFailureOfTheLeader(t *testing.T) {
	t.Parallel()
	rehearse(t, "market", Options{Scale: 0.005, Relayed: true}, "burst_s", "relayed_p99_ms")
}
