package drill

import (
	"path/filepath"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

var floodKeys = []string{"credited", "refused", "duplicates_rejected", "drain_s", "wire_bytes_per_certificate", "signatures_checked"}

func TestFloodKeepsEveryPromiseThoughItsLeaderIsKilledTwice(t *testing.T) {
	report := rehearse(t, "flood", Options{Scale: 0.04, Failover: true, Hot: true}, append(floodKeys, "catch_up_s")...)
	if report.Credited+report.Refused != floodCertificates/25 || report.Refused == 0 {
		t.Errorf("%d were credited and %d refused", report.Credited, report.Refused)
	}
	if in := report.Figures.Get("last_kill_percent").(uint64); in < 10 || in > 55 {
		t.Errorf("%d%% of the drive was in before the second kill", in)
	}
}

// Market rehearses the other mishaps.
func TestFloodKeepsEveryPromiseThoughItsLeaderIsSlowedTwice(t *testing.T) {
	for _, kind := range []string{"cpu", "disk", "network"} {
		t.Run(kind, func(t *testing.T) {
			rehearse(t, "flood", Options{Scale: 0.005, Fail: kind}, append(floodKeys, "catch_up_s", "hits_apart_s", "elections")...)
		})
	}
}

func TestFloodKeepsEveryPromiseOnABusyHostThoughItsLeaderIsPaused(t *testing.T) {
	report := rehearse(t, "flood", Options{Scale: 0.005, Steal: 0.2, Fail: "pause"}, append(floodKeys, "host_withheld_core_s")...)
	if stolen, _ := report.Figures.Get("stolen_share").(float64); stolen <= 0 {
		t.Errorf("a share of %v was stolen", stolen)
	}
}

func TestFloodKeepsEveryPromiseBesideTwoSlowFollowers(t *testing.T) {
	rehearse(t, "flood", Options{Scale: 0.01, Slow: 2, Stall: 50 * time.Millisecond}, floodKeys...)
}

func TestFloodOfSinglesCreditsNoForgery(t *testing.T) {
	report := rehearse(t, "flood", Options{Scale: 0.003, Singles: true}, floodKeys...)
	if forged := report.Figures.Get("forged_pieces").(uint64); forged < 900 {
		t.Errorf("only %d of 900 forgeries were counted", forged)
	}
}

func TestAFloodInPartsComesToARegionWithAPast(t *testing.T) {
	dir := t.TempDir()
	network, err := localnet.Create(localnet.Plan{Dir: filepath.Join(dir, "network"), Regions: oneOfForty()})
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	network.Binary = program
	if err := network.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	opened, flooded, paid := filepath.Join(dir, "opened"), filepath.Join(dir, "flooded"), filepath.Join(dir, "paid")
	if err := PopulateAll(t.Context(), Options{Scale: 1, Network: network.Dir, Save: opened}, []int{300}, 5000); err != nil {
		t.Fatal(err)
	}
	flood := Flood{Opened: opened, Region: network.Regions[0].Name}
	if err := UnloadFlood(t.Context(), Options{Scale: 0.001, Network: network.Dir, Save: flooded}, flood); err != nil {
		t.Fatal(err)
	}
	share := Share{Opened: opened, Region: flood.Region, Rate: 200, For: time.Second / 2}
	if err := OfferShare(t.Context(), Options{Scale: 1, Network: network.Dir, Save: paid}, share); err != nil {
		t.Fatal(err)
	}
	merged, err := record.Load(opened, flooded, paid)
	if err != nil {
		t.Fatal(err)
	}
	report, err := ReadBack(t.Context(), Options{Scale: 1, Network: network.Dir, Save: filepath.Join(dir, "whole"), Lines: 1e6}, merged)
	if err != nil {
		t.Fatal(err)
	}
	if mustHold(t, report); report.Credited == 0 || len(merged.Openings[0].Pasts) == 0 {
		t.Errorf("%d were credited, and %d accounts have a past", report.Credited, len(merged.Openings[0].Pasts))
	}
}

func TestEbbSettlesEveryExportByOneDrive(t *testing.T) {
	report := rehearse(t, "ebb", Options{Scale: 0.002}, "imported", "refunded", "load_s", "settle_s")
	if report.CancelledRefunded == 0 || report.CancelledImported != 0 {
		t.Errorf("of the cancelled, %d were imported and %d refunded", report.CancelledImported, report.CancelledRefunded)
	}
}

func TestARushOfLoneCancelsAllWin(t *testing.T) {
	report := rehearse(t, "rush", Options{Scale: 0.01, For: 2 * time.Second}, "drain_s", "cancels_applied")
	if report.CancelledRefunded == 0 || report.CancelledImported != 0 {
		t.Errorf("of the cancelled, %d were imported and %d refunded", report.CancelledImported, report.CancelledRefunded)
	}
}

func TestCancelsBreakNoLoadIntoCrumbsAndALostOneHoldsOnlyItsExport(t *testing.T) {
	report := rehearse(t, "crumbs", Options{Scale: 0.05, For: 2 * time.Second}, "parcels_under_cancels", "credited_without_control")
	if report.CancelledRefunded == 0 || report.CancelledImported != 0 {
		t.Errorf("of the cancelled, %d were imported and %d refunded", report.CancelledImported, report.CancelledRefunded)
	}
}

func TestLimboEndsEachExportOneWay(t *testing.T) {
	report := rehearse(t, "limbo", Options{Scale: 0.004}, "imported", "refunded", "both", "neither", "settle_s")
	if report.CancelledImported == 0 || report.CancelledRefunded == 0 {
		t.Errorf("of the cancelled, %d were imported and %d refunded", report.CancelledImported, report.CancelledRefunded)
	}
}
