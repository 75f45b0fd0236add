package measure

import (
	"slices"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// A ReadLatency describes the reads of a span. As with payments, each is timed from
// when it was due, and one with no answer is infinitely slow.
type ReadLatency struct {
	Due, Unanswered int
	P99             time.Duration
}

// Reads measures the reads that a span selects.
func Reads(reads []record.Read, span Span) (l ReadLatency) {
	var latencies []time.Duration
	for _, read := range reads {
		if !read.Timed || !span.holds(read.Due, read.Account.Region) {
			continue
		}
		latency := read.Done.Sub(read.Due)
		if !read.Answered {
			latency = Never
			l.Unanswered++
		}
		latencies = append(latencies, latency)
	}
	slices.Sort(latencies)
	l.Due = len(latencies)
	l.P99 = quantile(latencies, 0.99)
	return l
}
