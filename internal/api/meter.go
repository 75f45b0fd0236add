package api

import (
	"context"
	"errors"
	"regexp"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	dto "github.com/prometheus/client_model/go"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/replica"
)

// The recent past is the last ten readings, a second apart.
const recentReadings = 11

// A meter keeps the rates that the status shows.
type meter struct {
	node     monitor
	registry *prometheus.Registry
	latency  prometheus.Histogram
	answers  struct{ applied, refused, busy, unknown prometheus.Counter }

	mu     sync.Mutex
	recent []reading
}

type reading struct {
	at      time.Time
	counts  node.Counts
	latency *dto.Histogram
}

func newMeter(s *Server) *meter {
	m := &meter{node: s.node, registry: prometheus.NewRegistry()}
	m.latency = prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "islandline_order_seconds", Help: "From a request of orders being read to its answer.",
		Buckets: prometheus.ExponentialBucketsRange(0.001, 10, 41),
	})
	answers := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "islandline_answers_total", Help: "Orders that this node answered, by answer.",
	}, []string{"answer"})
	m.answers.applied, m.answers.refused = answers.WithLabelValues("applied"), answers.WithLabelValues("refused")
	m.answers.busy, m.answers.unknown = answers.WithLabelValues("busy"), answers.WithLabelValues("unknown")
	m.registry.MustRegister(m.latency, answers, statusCollector{s},
		collectors.NewGoCollector(collectors.WithGoCollectorRuntimeMetrics(collectorTime)),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.registry.MustRegister(s.node.Timing().Collectors...)
	return m
}

func (m *meter) count(answers []replica.Answer, took time.Duration) {
	decided := false
	for i := range answers {
		switch answer := &answers[i]; {
		case answer.Err == nil && answer.Receipt.Refusal == ledger.Accepted:
			m.answers.applied.Inc()
		case errors.Is(answer.Err, replica.ErrBusy):
			m.answers.busy.Inc()
			continue
		case errors.Is(answer.Err, replica.ErrUnknown):
			m.answers.unknown.Inc()
		default:
			m.answers.refused.Inc()
		}
		decided = true
	}
	if decided { // A quick "busy" would flatter the latency.
		m.latency.Observe(took.Seconds())
	}
}

func (m *meter) run(ctx context.Context) {
	for tick := time.Tick(time.Second); ; {
		m.read()
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

func (m *meter) read() {
	var latency dto.Metric
	m.latency.Write(&latency)
	now := reading{time.Now(), m.node.Counts(), latency.Histogram}

	m.mu.Lock()
	defer m.mu.Unlock()
	m.recent = append(m.recent[max(len(m.recent)+1-recentReadings, 0):], now)
}

// fill adds the rates to a status.
func (m *meter) fill(status *client.Status) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.recent) < 2 {
		return
	}
	then := m.recent[0]
	now := m.recent[len(m.recent)-1]
	seconds := now.at.Sub(then.at).Seconds()
	status.PaymentsPerSecond = float64(now.counts.Orders-then.counts.Orders) / seconds
	status.ImportsPerSecond = float64(now.counts.Credited-then.counts.Credited) / seconds
	status.P99Millis = 1000 * p99(then.latency, now.latency)
}

// p99 returns the top of the bucket that holds the 99th percentile of what was
// observed between two readings.
func p99(then, now *dto.Histogram) (bound float64) {
	observed := now.GetSampleCount() - then.GetSampleCount()
	for i := 0; observed > 0 && i < len(now.Bucket); i++ {
		bound = now.Bucket[i].GetUpperBound()
		if 100*(now.Bucket[i].GetCumulativeCount()-then.Bucket[i].GetCumulativeCount()) >= 99*observed {
			break
		}
	}
	return bound
}

// collectorTime selects the processor time that garbage collection has taken, and goroutines' waits for a thread.
var collectorTime = collectors.GoRuntimeMetricsRule{Matcher: regexp.MustCompile(`^/(cpu/classes/gc/total|sched/latencies):`)}
