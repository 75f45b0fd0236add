// Package timing measures where a node's time goes, for its /metrics. journal/where-the-time-goes.md shows how to read them.
package timing

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// A Stage is something that is timed each time it happens.
type Stage uint8

const (
	// Commit runs from proposing a batch of orders until this node knows that it is committed.
	Commit Stage = iota
	// Apply runs from then until it has been applied here, behind whatever was ahead of it.
	Apply
	// Second is an answer's wait for a peer's digest.
	Second
	// Write is one write to the log and the mark, with their syncs.
	Write
	// UrgentJob and BulkJob are the applier's runs without and with a bulk entry.
	UrgentJob
	BulkJob
)

var stageNames = [...]string{"commit", "apply", "second", "write", "urgent_job", "bulk_job"}

// A State is something that a node is found in, or not, at each tick.
type State uint8

const (
	// A leader is in one of the first four: it has no bulk queued, or that waits for the pace, for
	// earlier bulk to be applied, or for a pressed node.
	BulkAbsent State = iota
	BulkPaced
	BulkBehindWindow
	BulkYielding
	// Any node may be in several of the rest, each of which presses it.
	MembersWaiting
	CoresFull
	Collecting
)

var stateNames = [...]string{"bulk_absent", "bulk_paced", "bulk_behind_window", "bulk_yielding", "members_waiting", "cores_full", "collecting"}

// A Meter is safe for concurrent use. A nil one measures nothing.
type Meter struct {
	stages [len(stageNames)]prometheus.Observer
	states [len(stateNames)]prometheus.Counter
	// Collectors are to be registered.
	Collectors []prometheus.Collector
}

// NewMeter returns a Meter at zero.
func NewMeter() *Meter {
	stages := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "islandline_stage_seconds", Help: "How long each stage of the log's work took.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 1.5, 20), // to about a second
	}, []string{"stage"})
	states := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "islandline_state_seconds_total", Help: "How long imports waited for each thing at the leader, and why the node was pressed.",
	}, []string{"state"})
	m := &Meter{Collectors: []prometheus.Collector{stages, states}}
	for stage, name := range stageNames {
		m.stages[stage] = stages.WithLabelValues(name)
	}
	for state, name := range stateNames {
		m.states[state] = states.WithLabelValues(name)
	}
	return m
}

// Took notes one passage through a stage.
func (m *Meter) Took(stage Stage, took time.Duration) {
	if m != nil {
		m.stages[stage].Observe(took.Seconds())
	}
}

// Was notes that the node was found in a state, which stands for so long.
func (m *Meter) Was(state State, lasting time.Duration) {
	if m != nil {
		m.states[state].Add(lasting.Seconds())
	}
}
