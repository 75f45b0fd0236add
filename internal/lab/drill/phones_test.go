package drill

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/check"
	"kestrelsound.coop/islandline/internal/lab/drill/measure"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// withPhones rehearses a scenario, and returns its record too. Phones spend most of their
// time thinking, so these tests run side by side.
func withPhones(t *testing.T, name string, options Options, keys ...string) (*Report, *record.Record) {
	t.Helper()
	t.Parallel()
	options.Phones = true
	options.Save = filepath.Join(t.TempDir(), "record")
	keys = append(keys, "till_p99_ms", "home_p99_ms", "feeds_dropped", "round_trips", "cpu_ms_per_payment", "load_lag_p99_ms")
	report := rehearse(t, name, options, keys...)
	r, err := record.Load(options.Save)
	if err != nil {
		t.Fatal(err)
	}
	if len(r.Visits) == 0 || len(r.Payees) == 0 || report.Verdicts[check.Feed].Checked == 0 {
		t.Error("no phone scanned, or no till was shown a line")
	}
	return report, r
}

// mustHoldTillsToEveryLine takes the last line from one till, and demands that the checker notices.
func mustHoldTillsToEveryLine(t *testing.T, r *record.Record) {
	t.Helper()
	for i := range r.Feeds {
		if feed := &r.Feeds[i]; feed.Till && feed.Owed > 0 {
			feed.After = feed.Owed - 1
			feed.Lines = nil
			break
		}
	}
	if check.Check(r).Verdicts[check.Feed].Broken == 0 {
		t.Error("a till that lacks its last line went unnoticed")
	}
}

func TestSteadyPhonesPayTillsWithMemosAndGoHome(t *testing.T) {
	_, r := withPhones(t, "steady", Options{Scale: 0.02, For: 3 * time.Second, Lopsided: true}, "disk_bytes_per_payment")
	var sales, homes int
	for _, v := range r.Visits {
		if v.Sale {
			sales++
		}
		if v.WentHome {
			homes++
		}
	}
	if n := len(r.Visits); n != 240 || sales < n/4 || sales > 3*n/4 || homes == 0 || homes > n/2 {
		t.Errorf("of %d phones, %d paid a till and %d went home", n, sales, homes)
	}
	if lines := r.Openings[0].Lines; lines != screenful {
		t.Errorf("accounts began with %d lines", lines)
	}
	if screens := measure.Phones(r, measure.Span{}); screens.LastShown <= screens.FirstTap || screens.RoundTrips < 4 {
		t.Errorf("%+v", screens)
	}
	mustHoldTillsToEveryLine(t, r)
}

func TestFloodWithPhonesBringsEveryTillItsCredits(t *testing.T) {
	_, r := withPhones(t, "flood", Options{Scale: 0.005}, floodKeys...)
	var withMemos int
	for _, feed := range r.Feeds {
		for _, line := range feed.Lines {
			if feed.Till && line.Kind == record.ImportLine && line.Memo != 0 {
				withMemos++
			}
		}
	}
	if withMemos == 0 {
		t.Error("no till was shown a certificate with a memo")
	}
}

func TestMarketWithPhonesKeepsEveryPromise(t *testing.T) {
	withPhones(t, "market", Options{Scale: 0.01}, "burst_s", "kill_gap_ms", "pause_gap_ms", "deaf_gap_ms")
}

func TestPeakWithPhonesKeepsEveryPromise(t *testing.T) {
	withPhones(t, "peak", Options{Scale: 0.005, For: time.Second, Rate: 60}, "offered_per_s", "held")
}

func TestOverloadWithPhonesKeepsEveryPromise(t *testing.T) {
	withPhones(t, "overload", Options{Scale: 0.005, For: 3 * time.Second, Rate: 50}, "goodput_per_s", "recovery_s")
}

func TestAgedWithPhonesKeepsEveryPromise(t *testing.T) {
	_, r := withPhones(t, "aged", Options{Scale: 0.001, For: 3 * time.Second, Rate: 30}, "restart_s", "catch_up_s")
	for _, page := range r.Pages {
		if page.Before > 0 {
			return
		}
	}
	t.Error("no till read back to the start of its day")
}

func TestPhonesPayThroughASplitOfASmallNetwork(t *testing.T) {
	t.Parallel()
	small := Scenario{Name: "network", play: func(ctx context.Context, d *Drill) error { return d.playNetwork(ctx, 3) }}
	options := forTest(t, Options{Scale: 0.0005, Rate: 40, For: 6 * time.Second, Phones: true})
	report, err := Run(t.Context(), small, options)
	if err != nil {
		t.Fatal(err)
	}
	mustHold(t, report)
	if report.Imported == 0 || report.Figures.Get("till_p99_ms") == nil {
		t.Error("nothing crossed, or no phone paid")
	}
}

func TestSharesWithPhonesMergeIntoOneGoodRecord(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	network, err := localnet.Create(localnet.Plan{Dir: filepath.Join(dir, "network"), Regions: localnet.Regions(1)})
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	network.Binary = program
	var files []string
	next := func() Options {
		files = append(files, filepath.Join(dir, fmt.Sprint("record", len(files))))
		return Options{Scale: 1, Phones: true, Network: network.Dir, Save: files[len(files)-1], Lines: 1e6}
	}
	if err := network.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := PopulateAll(t.Context(), next(), []int{300}, 0); err != nil {
		t.Fatal(err)
	}
	for _, noTills := range []bool{false, true} {
		share := Share{Opened: files[0], Region: network.Regions[0].Name, Rate: 80, For: time.Second / 2, NoTills: noTills}
		if err := OfferShare(t.Context(), next(), share); err != nil {
			t.Fatal(err)
		}
	}
	merged, err := record.Load(files...)
	if err != nil {
		t.Fatal(err)
	}
	report, err := ReadBack(t.Context(), next(), merged)
	if err != nil {
		t.Fatal(err)
	}
	mustHold(t, report)
	// The tills had closed before the second share began.
	if unshown := report.Figures.Get("sales_unshown"); unshown == 0 || report.Verdicts[check.Feed].Checked == 0 {
		t.Errorf("%v sales were never shown, and %+v", unshown, report.Verdicts[check.Feed])
	}
	whole, err := record.Load(files[len(files)-1])
	if err != nil {
		t.Fatal(err)
	}
	mustHoldTillsToEveryLine(t, whole)
}

func TestPhonesAreRefusedWhereTheyWouldBeIgnored(t *testing.T) {
	for scenario, options := range map[string]Options{
		"storm":  {Phones: true},
		"peak":   {Phones: true, Batch: 16},
		"steady": {Lopsided: true},
	} {
		if checkPhoneOptions(scenario, options) == nil {
			t.Errorf("%s took %+v", scenario, options)
		}
	}
}
