package drill

import (
	"testing"
	"time"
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

func TestFloodKeepsEveryPromiseBesideTwoSlowFollowers(t *testing.T) {
	rehearse(t, "flood", Options{Scale: 0.01, Slow: 2, Stall: 50 * time.Millisecond}, floodKeys...)
}

func TestFloodOfSinglesCreditsNoForgery(t *testing.T) {
	report := rehearse(t, "flood", Options{Scale: 0.003, Singles: true}, floodKeys...)
	if forged := report.Figures.Get("forged_pieces").(uint64); forged < 900 {
		t.Errorf("only %d of 900 forgeries were counted", forged)
	}
}

func TestEbbSettlesEveryExportByOneDrive(t *testing.T) {
	report := rehearse(t, "ebb", Options{Scale: 0.002}, "imported", "refunded", "load_s", "settle_s")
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
