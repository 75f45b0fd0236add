package where

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
)

// ParseMetrics returns each series by its name and labels, as they are written.
func ParseMetrics(text string) map[string]float64 {
	values := map[string]float64{}
	for line := range strings.SplitSeq(text, "\n") {
		name, number, _ := strings.Cut(line, " ")
		if value, err := strconv.ParseFloat(number, 64); err == nil {
			values[name] = value
		}
	}
	return values
}

// A growth is how much each series of the metrics grew, at one node or in all.
type growth map[string]float64

// between sums the nodes' growth from the end of one phase to that of another.
func between(from, until []Reading) growth {
	g := growth{}
	for i := range until {
		for series, value := range until[i].Metrics {
			g[series] += value - from[i].Metrics[series]
		}
	}
	return g
}

func (g growth) state(name string) float64 {
	return g[`islandline_state_seconds_total{state="`+name+`"}`]
}

// A histogram is a metric's name, and its one label if it has any.
type histogram struct{ name, label string }

func stage(name string) histogram {
	return histogram{"islandline_stage_seconds", `stage="` + name + `"`}
}

func (g growth) sum(h histogram) float64   { return g[h.series("_sum")] }
func (g growth) count(h histogram) float64 { return g[h.series("_count")] }

func (h histogram) series(suffix string) string {
	if h.label == "" {
		return h.name + suffix
	}
	return h.name + suffix + "{" + h.label + "}"
}

// quantile interpolates within a bucket, as Prometheus does.
func (g growth) quantile(h histogram, q float64) float64 {
	prefix := h.name + "_bucket{" + strings.TrimPrefix(h.label+`,le="`, ",")
	upTo := map[float64]float64{}
	for series, count := range g {
		if rest, found := strings.CutPrefix(series, prefix); found {
			bound, _ := strconv.ParseFloat(strings.TrimSuffix(rest, `"}`), 64)
			upTo[bound] = count
		}
	}
	rank, lower, below := q*g.count(h), 0.0, 0.0
	for _, bound := range slices.Sorted(maps.Keys(upTo)) {
		if math.IsInf(bound, 1) {
			break
		}
		if count := upTo[bound]; count >= rank && count > below {
			return lower + (bound-lower)*(rank-below)/(count-below)
		}
		lower, below = bound, upTo[bound]
	}
	if rank == 0 {
		return 0
	}
	return lower
}
