package drill

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/check"
	"kestrelsound.coop/islandline/internal/lab/drill/load"
	"kestrelsound.coop/islandline/internal/lab/drill/measure"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/lab/seeds"
	"kestrelsound.coop/islandline/internal/localnet"
)

// program is the product, built once for every test.
var program string

func TestMain(m *testing.M) {
	load.WorkIfAsked()
	if program = os.Getenv(localnet.ProgramVariable); program != "" {
		m.Run()
		return
	}
	dir, err := os.MkdirTemp("", "drill-test-")
	if err == nil {
		program, err = localnet.Build(context.Background(), dir)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	defer os.RemoveAll(dir)
	m.Run()
}

// forTest adds what every test's scenario needs: the program, a fresh seed, and somewhere to speak.
func forTest(t *testing.T, options Options) Options {
	options.Binary, options.Lines, options.Progress = program, 1e6, t.Output()
	options.Seed = cmp.Or(options.Seed, 1+seeds.Fresh(t.Name()).Uint64N(1e12))
	return options
}

// rehearse plays a scenario small, on a fresh seed, and demands every promise
// and every key of its report.
func rehearse(t *testing.T, name string, options Options, keys ...string) *Report {
	t.Helper()
	scenario := Scenarios[slices.IndexFunc(Scenarios, func(s Scenario) bool { return s.Name == name })]
	report, err := Run(t.Context(), scenario, forTest(t, options))
	if err != nil {
		t.Fatal(err)
	}
	mustHold(t, report)
	var line bytes.Buffer
	var object map[string]any
	if err := report.WriteJSON(&line); err != nil || json.Unmarshal(line.Bytes(), &object) != nil {
		t.Fatalf("the report is not JSON (%v): %s", err, &line)
	}
	always := "scenario seed scale promises_ok acknowledged unanswered payments_per_s p50_ms p99_ms p999_ms " +
		"worst_window_p99_ms longest_gap_ms read_p99_ms reads_unanswered peak_rss_mib cores fsync_ms commit"
	for _, key := range append(strings.Fields(always), keys...) {
		if object[key] == nil {
			t.Errorf("the report lacks %s", key)
		}
	}
	return report
}

func mustHold(t *testing.T, report *Report) {
	t.Helper()
	if !report.OK() || report.Verdicts[check.P1].Checked == 0 {
		_ = report.WriteText(t.Output())
		t.Fatal("a promise was broken, or nothing was paid")
	}
}

func TestSteadyKeepsEveryPromiseAndItsRecordChecksAlone(t *testing.T) {
	saved := filepath.Join(t.TempDir(), "record")
	live := rehearse(t, "steady", Options{Scale: 0.02, For: 2 * time.Second, Save: saved}, "disk_bytes_per_payment")
	r, err := record.Load(saved)
	if err != nil {
		t.Fatal(err)
	}
	if alone := Judge(r, measure.Span{}); !alone.OK() || alone.Counts != live.Counts || alone.Latency.P99 != live.Latency.P99 {
		t.Errorf("checked alone it gives %+v, and live it gave %+v", alone.Counts, live.Counts)
	}
}

func TestSteadyKeepsEveryPromiseOnCappedDisks(t *testing.T) {
	options := Options{Scale: 0.02, For: 4 * time.Second, Slow: 1, SlowLeader: true, SlowDisks: true, Stall: 600 * time.Millisecond}
	rehearse(t, "steady", options, "disk_bytes_per_payment")
}

func TestSteadyKeepsEveryPromiseThoughAllItsNodesFreeze(t *testing.T) {
	rehearse(t, "steady", Options{Scale: 0.02, For: 2 * time.Second, Freeze: 5, Stall: time.Second}, "recovery_s")
}

func TestSteadyKeepsEveryPromiseWithTheRunbooksSticks(t *testing.T) {
	rehearse(t, "steady", Options{Scale: 0.02, For: 2 * time.Second, Stick: 10 * time.Millisecond})
}

func TestMarketKeepsEveryPromise(t *testing.T) {
	rehearse(t, "market", Options{Scale: 0.02}, "burst_s", "kill_gap_ms", "pause_gap_ms", "deaf_gap_ms", "mute_gap_ms")
}

func TestPeakKeepsEveryPromiseInBatchesToOneMerchant(t *testing.T) {
	rehearse(t, "peak", Options{Scale: 0.002, For: 1500 * time.Millisecond, Batch: 16, Hot: true}, "offered_per_s")
}

func TestOverloadKeepsEveryPromise(t *testing.T) {
	rehearse(t, "overload", Options{Scale: 0.01, For: 3 * time.Second, Rate: 1000}, "goodput_per_s", "recovery_s")
}

func TestAgedKeepsEveryPromise(t *testing.T) {
	rehearse(t, "aged", Options{Scale: 0.001, For: 3 * time.Second, Payments: 35_000_000},
		"restart_s", "catch_up_s", "votes_again_s", "whole_again_s", "blackout_s", "fill_ratio", "summed_retried")
}

func TestStormKeepsEveryPromiseThroughEveryKindOfFault(t *testing.T) {
	saved := filepath.Join(t.TempDir(), "record")
	report := rehearse(t, "storm", Options{Scale: 0.03, For: 10 * time.Second, Save: saved}, "faults", "snapshots_installed")
	mustNoticeSilence(t, saved)
	if report.Figures.Get("refusals_repeated") == 0 {
		t.Error("no refused order was sent again")
	}
	suffered := report.Figures.Get("fault_kinds").(map[string]int)
	kinds := []string{"replacement", "rotation"}
	for _, fault := range squallFaults {
		kinds = append(kinds, fault.kind)
	}
	for _, mishap := range driveMishaps {
		kinds = append(kinds, mishap.kind)
	}
	for _, kind := range kinds {
		if suffered[kind] == 0 {
			t.Errorf("there was no %s", kind)
		}
	}
	for _, verdict := range report.Verdicts[check.Caps : check.Audits+1] {
		if verdict.Checked == 0 {
			t.Errorf("%v was not tried", verdict.Promise)
		}
	}
}

func TestSharesFromSeparateProcessesMergeIntoOneGoodRecord(t *testing.T) {
	dir := t.TempDir()
	network, err := localnet.Create(localnet.Plan{Dir: filepath.Join(dir, "network"), Regions: localnet.Regions(2)})
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	network.Binary = program
	var files []string
	next := func() Options {
		files = append(files, filepath.Join(dir, fmt.Sprint("record", len(files))))
		return Options{Scale: 1, Network: network.Dir, Save: files[len(files)-1], Lines: 1e6}
	}
	if err := network.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := PopulateAll(t.Context(), next(), []int{50, 20}, 0); err != nil {
		t.Fatal(err)
	}
	for _, region := range []int{0, 0, 1} {
		share := Share{Opened: files[0], Region: network.Regions[region].Name, Rate: 200, For: time.Second / 2, Crossing: 0.3}
		if err := OfferShare(t.Context(), next(), share); err != nil {
			t.Fatal(err)
		}
	}
	checkRegionByRegion(t, network, files[0], files[1:3], files[3:])
	merged, err := record.Load(files...)
	if err != nil {
		t.Fatal(err)
	}
	report, err := ReadBack(t.Context(), next(), merged)
	if err != nil {
		t.Fatal(err)
	}
	if mustHold(t, report); report.Imported == 0 {
		t.Error("nothing crossed")
	}
}

func checkRegionByRegion(t *testing.T, network *localnet.Network, opened string, shares ...[]string) {
	t.Helper()
	files := []string{opened}
	for i, region := range network.Regions {
		files = append(files, opened+"-"+region.Name)
		own, err := record.Load(append([]string{opened}, shares[i]...)...)
		if err != nil {
			t.Fatal(err)
		}
		options := Options{Scale: 1, Network: network.Dir, Save: files[i+1], Lines: 1e6}
		if err := ReadBackRegion(t.Context(), options, own, region.Name); err != nil {
			t.Fatal(err)
		}
	}
	whole, err := record.Load(files...)
	if err != nil {
		t.Fatal(err)
	}
	mustHold(t, Judge(whole, measure.Span{}))
}

// mustNoticeSilence holds back every answer that came during a split until long after
// it, and demands that each split then breaks P6.
func mustNoticeSilence(t *testing.T, saved string) {
	t.Helper()
	r, err := record.Load(saved)
	if err != nil {
		t.Fatal(err)
	}
	for _, split := range r.Splits {
		for i := range r.Orders {
			if o := &r.Orders[i]; o.Payer.Region == split.Region && o.Done >= split.From && o.Done < split.Until {
				o.Done = split.Until.Add(time.Hour)
			}
		}
	}
	if broken := check.Check(r).Verdicts[check.P6].Broken; broken == 0 || broken != int64(len(r.Splits)) {
		t.Errorf("with every answer silenced, %d of %d splits broke P6", broken, len(r.Splits))
	}
}
