package where

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"kestrelsound.coop/islandline/internal/lab/drill/measure"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/sys/timing"
)

func TestTheTablesCountOnlyWhatHappenedDuringTheFlood(t *testing.T) {
	const second = record.Time(time.Second)
	reading := func(node int, at record.Time, quick, all, yielding, paced float64) Reading {
		return Reading{node, at, map[string]float64{
			`islandline_stage_seconds_bucket{stage="commit",le="0.01"}`: quick,
			`islandline_stage_seconds_bucket{stage="commit",le="0.11"}`: all,
			`islandline_stage_seconds_bucket{stage="commit",le="+Inf"}`: all,
			`islandline_stage_seconds_count{stage="commit"}`:            all,
			`islandline_state_seconds_total{state="bulk_yielding"}`:     yielding,
			`islandline_state_seconds_total{state="bulk_paced"}`:        paced,
		}}
	}
	before, follower := reading(0, second, 0, 1000, 50, 0), reading(0, 11*second, 0, 1000, 50, 0)
	flood := Flood{
		From: second, Until: 11 * second, Certificates: 10_000_000, Cores: 2,
		Before: []float64{1, 1, 1}, Busy: []float64{1.5, 1.5, 1.5}, Kernel: []float64{0.5, 0.5, 0.5},
		Waits: []measure.Wait{{Before: time.Millisecond, After: 2 * time.Millisecond}},
		Phases: []Phase{
			{"the lead-in", []Reading{before, before, before}},
			{"exports", []Reading{follower, reading(1, 13*second, 80, 1100, 52, 8), follower}},
		},
	}
	tables := flood.Tables()
	for _, want := range []string{
		"| 10.0 | 1.00 | 500 | 5.0 | 2.7 |",
		"| exports | 10.00 | 12.00 | 2 | 0 | 0 | 0 / 80 / 0 / 20 |",
		"| 1 | 50 | 25 | 25 |",
		"| Of that: proposed until committed | 6.2 | 105.0 |",
		"| Tap to receipt | 0.0 | 2.0 |",
	} {
		if !strings.Contains(tables, want) {
			t.Errorf("no %q in:\n%s", want, tables)
		}
	}
}

func TestTheTablesOfAnOutageHaveOnlyTheSurvivors(t *testing.T) {
	survivors := []Reading{{Node: 2}}
	flood := Flood{
		Until: record.Time(time.Second), Cores: 2, Busy: []float64{0, 0, 1.5}, Kernel: []float64{0, 0, 0.5},
		Waits: []measure.Wait{{}}, Phases: []Phase{{"before", survivors}, {"the outage", survivors}},
	}
	if tables := flood.Tables(); !strings.Contains(tables, "| 3 | 50 | 25 | 25 |") || strings.Contains(tables, "\n| 1 |") || strings.Contains(tables, "Least") {
		t.Errorf("the tables are:\n%s", tables)
	}
}

func TestTheTablesReadTheSeriesThatANodeWrites(t *testing.T) {
	meter, registry := timing.NewMeter(), prometheus.NewRegistry()
	registry.MustRegister(meter.Collectors...)
	meter.Took(timing.BulkJob, 4*time.Millisecond)
	meter.Was(timing.BulkBehindWindow, time.Second)
	scraped := httptest.NewRecorder()
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(scraped, httptest.NewRequest("GET", "/metrics", nil))
	g := growth(ParseMetrics(scraped.Body.String()))
	if median := g.quantile(stage("bulk_job"), 0.5); median < 0.003 || median > 0.006 || bulkShares(g) != "0 / 0 / 100 / 0" {
		t.Errorf("the median is %v and the shares %s, of:\n%s", median, bulkShares(g), scraped.Body)
	}
}
