// Package where says where a flood's time went, in Markdown tables.
package where

import (
	"fmt"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/internal/lab/drill/measure"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// floorSeconds is the least processor time that an import could take of each node: see journal/where-the-time-goes.md.
const floorSeconds = 270e-9

// A Flood is what was measured of one.
type Flood struct {
	From, Until record.Time
	// Certificates is zero if only a part of the flood was measured, which has no limit.
	Certificates int
	// Phases are in the order in which they ended. The first ended as the flood began.
	Phases []Phase
	// Each node has Cores. It kept Before of them busy with its members alone, and then Busy, of which Kernel in the kernel.
	Cores                float64
	Before, Busy, Kernel []float64
	Waits                []measure.Wait
}

// A Phase has a Reading from each node that was up.
type Phase struct {
	Name  string
	Nodes []Reading
}

// A Reading is when a node had applied all of a phase, and its metrics then.
type Reading struct {
	Node    int // from 0
	At      record.Time
	Metrics map[string]float64
}

// Tables returns the limit, the phases, the nodes and the payments.
func (f *Flood) Tables() string {
	tables := []string{f.phases(), f.nodes(), f.payments()}
	if f.Certificates > 0 {
		tables = slices.Insert(tables, 0, f.limit())
	}
	return strings.Join(tables, "\n")
}

func (f *Flood) seconds() float64 { return f.Until.Sub(f.From).Seconds() }

func (f *Flood) ends() (first, last []Reading) {
	return f.Phases[0].Nodes, f.Phases[len(f.Phases)-1].Nodes
}

// limit gives imports all that members leave of the mean node's cores.
func (f *Flood) limit() string {
	spare := f.Cores - mean(f.Before)
	spent := (mean(f.Busy) - mean(f.Before)) * f.seconds()
	t := newTable("Took, s", "Cores that members leave", "An import at a node, ns", "Least at that cost, s", "Least at 270 ns, s")
	t.row("%.1f | %.2f | %.0f | %.1f | %.1f", f.seconds(), spare, 1e9*spent/float64(f.Certificates), spent/spare, floorSeconds*float64(f.Certificates)/spare)
	return t.String()
}

func (f *Flood) phases() string {
	t := newTable("Phase", "Half the nodes had it, s", "The last, s", "Which", "Entries", "Credited", "Leader's bulk: none / paced / behind window / yielding, %")
	for i, phase := range f.Phases[1:] {
		var ends []float64
		for _, node := range phase.Nodes {
			ends = append(ends, node.At.Sub(f.From).Seconds())
		}
		last := 1 + phase.Nodes[slices.Index(ends, slices.Max(ends))].Node
		slices.Sort(ends)
		g, nodes := between(f.Phases[i].Nodes, phase.Nodes), float64(len(ends))
		t.row("%s | %.2f | %.2f | %d | %.0f | %.0f | %s", phase.Name, ends[len(ends)/2], ends[len(ends)-1], last,
			g.count(stage("bulk_job"))/nodes, g["islandline_imports_total"]/nodes, bulkShares(g))
	}
	return t.String()
}

func bulkShares(g growth) string {
	absent, paced, window, yielding := g.state("bulk_absent"), g.state("bulk_paced"), g.state("bulk_behind_window"), g.state("bulk_yielding")
	percent := 100 / max(absent+paced+window+yielding, 1e-9)
	return fmt.Sprintf("%.0f / %.0f / %.0f / %.0f", absent*percent, paced*percent, window*percent, yielding*percent)
}

// nodes has shares of the cores, and then of the time.
func (f *Flood) nodes() string {
	t := newTable("Node", "Cores: computing, %", "In the kernel", "Idle", "Time: writing the log, %", "Applying bulk", "Applying orders", "Members wait", "Cores full", "Collecting")
	first, last := f.ends()
	for i := range last {
		g, cores, time := between(first[i:i+1], last[i:i+1]), 100/f.Cores, 100/f.seconds()
		node := last[i].Node
		name := fmt.Sprint(node + 1)
		if last[i].Metrics["islandline_leader"] == 1 {
			name += ", leader"
		}
		t.row("%s"+strings.Repeat(" | %.0f", 9), name, (f.Busy[node]-f.Kernel[node])*cores, f.Kernel[node]*cores, 100-f.Busy[node]*cores,
			g.sum(stage("write"))*time, g.sum(stage("bulk_job"))*time, g.sum(stage("urgent_job"))*time,
			g.state("members_waiting")*time, g.state("cores_full")*time, g.state("collecting")*time)
	}
	return t.String()
}

var stages = []struct {
	name string
	histogram
}{
	{"At the node: from the order to its answer", histogram{name: "islandline_order_seconds"}},
	{"Of that: proposed until committed", stage("commit")},
	{"Committed until applied", stage("apply")},
	{"Applied until seconded", stage("second")},
	{"One write of the log", stage("write")},
	{"Applying one bulk entry", stage("bulk_job")},
	{"A goroutine's wait for a thread", histogram{name: "go_sched_latencies_seconds"}},
}

// payments has what phones saw of the same payments, and then each stage's own distribution.
func (f *Flood) payments() string {
	t := newTable("A payment, ms", "Typical", "Slowest 1%")
	n := len(f.Waits)
	typicalBefore, typicalAfter := meanMs(f.Waits[n*45/100 : n*55/100])
	slowBefore, slowAfter := meanMs(f.Waits[n*99/100:])
	t.row("Whole (means of the middle tenth, and of the slowest 1%%) | %.1f | %.1f", typicalBefore+typicalAfter, slowBefore+slowAfter)
	t.row("Of that: dial, handshake and scan | %.1f | %.1f", typicalBefore, slowBefore)
	t.row("Tap to receipt | %.1f | %.1f", typicalAfter, slowAfter)
	g := between(f.ends())
	for _, s := range stages {
		t.row("%s | %.1f | %.1f", s.name, 1000*g.quantile(s.histogram, 0.5), 1000*g.quantile(s.histogram, 0.99))
	}
	return t.String()
}

func meanMs(waits []measure.Wait) (before, after float64) {
	for _, w := range waits {
		before += 1000 * w.Before.Seconds() / float64(len(waits))
		after += 1000 * w.After.Seconds() / float64(len(waits))
	}
	return before, after
}

func mean(values []float64) (m float64) {
	for _, value := range values {
		m += value / float64(len(values))
	}
	return m
}

type table struct{ strings.Builder }

func newTable(heads ...string) *table {
	t := new(table)
	fmt.Fprintf(t, "| %s |\n|%s\n", strings.Join(heads, " | "), strings.Repeat("---|", len(heads)))
	return t
}

func (t *table) row(format string, cells ...any) { fmt.Fprintf(t, "| "+format+" |\n", cells...) }
