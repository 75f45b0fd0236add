package drill

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/lab/drill/check"
	"kestrelsound.coop/islandline/internal/lab/drill/measure"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

func TestAReportSaysWhenTheDrillWasStarved(t *testing.T) {
	orders := make([]record.Order, 200)
	says := func() string {
		for i := range orders {
			orders[i].Timed, orders[i].Due = true, 1
		}
		var text strings.Builder
		if err := (&Report{Latency: measure.Payments(orders, measure.Span{})}).WriteText(&text); err != nil {
			t.Fatal(err)
		}
		return text.String()
	}
	if orders[0].Pace, orders[1].Pace = record.Late, record.Unsent; strings.Contains(says(), "STARVED") {
		t.Errorf("for one payment in a hundred, it says %s", says())
	}
	if orders[2].Pace = record.Unsent; !strings.Contains(says(), "never sent 2, and came to 1 more than 100ms late") {
		t.Errorf("for more, it says %s", says())
	}
}

func TestABrokenPromisesEvidenceIsToldAtOnceAndKeptAtTheEndOfItsReport(t *testing.T) {
	const evidence = "reads: no node answered"
	var said strings.Builder
	d := &Drill{Options: Options{Progress: &said}, work: t.TempDir()}
	report := &Report{Figures: Figures{{"commit", "last"}}}
	report.Verdicts = []check.Verdict{{Promise: check.Reads, Broken: 1, Evidence: []string{"no node answered"}}}
	if err := d.keepReport(report); err != nil || !strings.Contains(said.String(), evidence) {
		t.Errorf("it said %q, and failed with %v", &said, err)
	}
	kept, _ := os.ReadFile(filepath.Join(d.work, "report.txt"))
	if _, end, _ := strings.Cut(string(kept), "commit"); !strings.Contains(end, evidence) {
		t.Errorf("it kept:\n%s", kept)
	}
}
