package drill

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"os/exec"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/check"
	"kestrelsound.coop/islandline/internal/lab/drill/load"
	"kestrelsound.coop/islandline/internal/lab/drill/measure"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// A Report is a run's figures, and the checker's verdicts on its record.
type Report struct {
	check.Result
	Latency   measure.Latency
	Figures   Figures
	Surprises []string
}

// A Figure is one key of a report.
type Figure struct {
	Key   string
	Value any
}

// Figures keep the order in which they were first set.
type Figures []Figure

func (f *Figures) set(figures ...Figure) {
	for _, figure := range figures {
		figure.Value = plain(figure)
		if i := slices.IndexFunc(*f, func(held Figure) bool { return held.Key == figure.Key }); i >= 0 {
			(*f)[i] = figure
		} else {
			*f = append(*f, figure)
		}
	}
}

// Get returns a key's value, or nil.
func (f Figures) Get(key string) any {
	for _, figure := range f {
		if figure.Key == key {
			return figure.Value
		}
	}
	return nil
}

// plain puts a duration into its key's unit, and drops digits that mean nothing.
func plain(figure Figure) any {
	switch value := figure.Value.(type) {
	case time.Duration:
		if strings.HasSuffix(figure.Key, "_ms") {
			return milliseconds(value)
		}
		return hundredths(value.Seconds())
	case float64:
		return hundredths(value)
	}
	return figure.Value
}

func hundredths(x float64) float64         { return math.Round(x*100) / 100 }
func milliseconds(d time.Duration) float64 { return hundredths(d.Seconds() * 1000) }

// Judge checks a record, and measures the payments and reads in a span of it. If the
// record has a flood, the span by default is that of its drain.
func Judge(r *record.Record, span measure.Span) *Report {
	if span == (measure.Span{}) {
		span = duringDrain(r)
	}
	report := &Report{Result: check.Check(r), Latency: measure.Payments(r.Orders, span), Surprises: r.Surprises}
	l, figures := report.Latency, &report.Figures
	reads := measure.Reads(r.Reads, span)
	figures.set(
		Figure{"scenario", r.Scenario}, Figure{"seed", r.Seed}, Figure{"scale", json.Number(fmt.Sprint(r.Scale))},
		Figure{"promises_ok", report.OK()},
		Figure{"acknowledged", l.Acknowledged}, Figure{"overdrafts", l.Refused}, Figure{"unanswered", l.Unanswered},
		Figure{"payments_per_s", l.PerSecond()},
		Figure{"p50_ms", l.P50}, Figure{"p99_ms", l.P99}, Figure{"p999_ms", l.P999},
		Figure{"worst_window_p99_ms", l.WorstWindowP99}, Figure{"longest_gap_ms", l.LongestGap},
		Figure{"reads", reads.Due}, Figure{"read_p99_ms", reads.P99}, Figure{"reads_unanswered", reads.Unanswered},
		Figure{"load_lag_p99_ms", l.LagP99}, Figure{"load_late", l.Late}, Figure{"load_unsent", l.Unsent},
		Figure{"load_starved", l.Starved()}, Figure{"peak_rss_mib", 0},
	)
	if len(r.Visits) > 0 {
		figures.set(phoneFigures(r, span, l)...)
	}
	if len(l.Regions) > 1 {
		figures.set(Figure{"regions", len(l.Regions)}, Figure{"worst_region_p99_ms", l.Regions[report.worstFirst()[0]].P99})
	}
	if len(r.Backlogs) > 0 {
		figures.set(Figure{"credited", report.Credited}, Figure{"refused", report.Refused})
	}
	if r.Drain.Until != 0 {
		// Shares of a load end when they were told to, whether or not the flood has.
		outlasted := slices.ContainsFunc(r.Orders, func(o record.Order) bool { return o.Timed && o.Due >= r.Drain.Until.Add(-time.Second) })
		figures.set(Figure{"drain_s", r.Drain.Until.Sub(r.Drain.From)}, Figure{"load_outlasted_drain", outlasted})
	}
	if report.Exports > 0 {
		figures.set(
			Figure{"imported", report.Imported}, Figure{"refunded", report.Refunded},
			Figure{"both", report.Both}, Figure{"neither", report.Neither},
			Figure{"cancelled_imported", report.CancelledImported}, Figure{"cancelled_refunded", report.CancelledRefunded},
		)
	}
	figures.set(
		Figure{"supply_difference", report.SupplyDifference}, Figure{"accounts", report.Accounts},
		Figure{"whole_histories", report.WholeHistories}, Figure{"lines_compared", report.Lines},
	)
	return report
}

// duringDrain selects the payments for which members waited during a flood, or all if
// there was none.
func duringDrain(r *record.Record) measure.Span {
	span := measure.Span{From: r.Drain.From, Until: r.Drain.Until}
	if span.Until != 0 && len(r.Visits) > 0 {
		span.From = span.From.Add(-load.Thinking)
	}
	return span
}

// resources returns what the drill and its nodes used while payments were timed.
// The memory is the most that any node held at any time.
func (d *Drill) resources(l measure.Latency) Figures {
	cores, peak := d.watch.Cores(l.First, l.Last), uint64(0)
	for i := range cores {
		cores[i] = hundredths(cores[i])
	}
	for _, use := range d.watch.Totals()[1:] {
		peak = max(peak, use.PeakRSS)
	}
	return Figures{{"peak_rss_mib", peak >> 20}, {"node_cores", cores[1:]}, {"load_cores", cores[0]},
		{"host_withheld_core_s", d.watch.Withheld(l.First, l.Last)}}
}

func commit() string {
	out, err := exec.Command("git", "describe", "--always", "--dirty", "--exclude", "*").Output()
	if err != nil {
		return "unknown"
	}
	return strings.TrimSpace(string(out))
}

// WriteJSON writes the report as one object on one line.
func (r *Report) WriteJSON(w io.Writer) error {
	var pairs []string
	for _, figure := range append(slices.Clone(r.Figures), Figure{"promises", r.Verdicts}) {
		value, err := json.Marshal(figure.Value)
		if err != nil {
			return fmt.Errorf("%s: %w", figure.Key, err)
		}
		pairs = append(pairs, fmt.Sprintf("%q:%s", figure.Key, value))
	}
	_, err := fmt.Fprintf(w, "{%s}\n", strings.Join(pairs, ","))
	return err
}

// summaryKeys are those that the targets are stated in, and those that say whether they count.
const summaryKeys = "promises_ok load_starved unanswered payments_per_s held p50_ms worst_window_p99_ms till_worst_window_p99_ms " +
	"tap_round_trips drain_s burst_s goodput_share crush_reads_share recovery_s stalled_answered_s blackout_s " +
	"cpu_ms_per_payment peak_rss_mib backup_lag_p99_ms lost_payments reopened_s audit_exact survivors_took elections host_withheld_core_s"

func (r *Report) summary() string {
	var pairs []string
	for key := range strings.FieldsSeq(summaryKeys) {
		if value := r.Figures.Get(key); value != nil {
			pairs = append(pairs, fmt.Sprint(key, "=", value))
		}
	}
	return strings.Join(pairs, " ")
}

// evidence has a line for each broken promise's first few breaches.
func (r *Report) evidence() string {
	var text strings.Builder
	for _, verdict := range r.Verdicts {
		for _, evidence := range verdict.Evidence {
			fmt.Fprintf(&text, "%v: %s\n", verdict.Promise, evidence)
		}
	}
	return text.String()
}

// WriteText writes the report for a person. The evidence is near the end, which is the part that logs keep.
func (r *Report) WriteText(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table)
	for _, verdict := range r.Verdicts {
		word := fmt.Sprintf("kept, %d checks", verdict.Checked)
		if verdict.Broken > 0 {
			word = fmt.Sprintf("BROKEN %d times", verdict.Broken)
		} else if verdict.Checked == 0 {
			word = "not tried"
		}
		fmt.Fprintf(table, "%v\t%s\t%s\n", verdict.Promise, word, verdict.Promise.Text())
	}
	for _, surprise := range r.Surprises {
		fmt.Fprintf(table, "\nunexpected reason: %s\n", surprise)
	}
	fmt.Fprintln(table)
	for _, figure := range r.Figures {
		if figure.Value == milliseconds(measure.Never) {
			figure.Value = "never answered"
		}
		if figure.Value == measure.Never.Seconds() {
			figure.Value = "never"
		}
		fmt.Fprintf(table, "%s\t%v\n", figure.Key, figure.Value)
	}
	fmt.Fprintf(table, "\n%s%s\n", r.evidence(), r.summary())
	if l := r.Latency; l.Starved() {
		fmt.Fprintf(table, "\nSTARVED: the drill offered less load than it should have, so this run proves less. Of %d payments,\n"+
			"it never sent %d, and came to %d more than %v late. Give it more cores, or lower --scale.\n", l.Due, l.Unsent, l.Late, record.MaxLateness)
	}
	if r.Figures.Get("load_limited") == true {
		fmt.Fprintf(table, "\nLIMITED BY THE LOAD: the drill fell behind its own schedule at its highest rate, so the region may be able to do more,\n"+
			"and was pressed less than it should have been. Give the drill more cores.\n")
	}
	return table.Flush()
}

// WriteSeries writes each second's latency as CSV, for plots.
func (r *Report) WriteSeries(w io.Writer) error {
	rows := []string{"second,payments,p50_ms,p99_ms,max_ms"}
	for i, s := range r.Latency.Seconds {
		rows = append(rows, fmt.Sprintf("%d,%d,%g,%g,%g", i, s.Payments, milliseconds(s.P50), milliseconds(s.P99), milliseconds(s.Max)))
	}
	_, err := fmt.Fprintln(w, strings.Join(rows, "\n"))
	return err
}

func (r *Report) worstFirst() []charter.RegionID {
	regions := r.Latency.Regions
	return slices.SortedFunc(maps.Keys(regions), func(a, b charter.RegionID) int {
		return cmp.Or(cmp.Compare(regions[b].P99, regions[a].P99), cmp.Compare(a, b))
	})
}

// WriteRegions writes each region's figures as CSV, the worst p99 first.
func (r *Report) WriteRegions(w io.Writer) error {
	rows := []string{"region,payments_per_s,unanswered,p50_ms,p99_ms,p999_ms,worst_window_p99_ms,longest_gap_ms,load_lag_p99_ms"}
	for _, region := range r.worstFirst() {
		l := r.Latency.Regions[region]
		row := fmt.Sprintf("%d,%.0f,%d", region, l.PerSecond(), l.Unanswered)
		for _, duration := range []time.Duration{l.P50, l.P99, l.P999, l.WorstWindowP99, l.LongestGap, l.LagP99} {
			row += fmt.Sprintf(",%g", milliseconds(duration))
		}
		rows = append(rows, row)
	}
	_, err := fmt.Fprintln(w, strings.Join(rows, "\n"))
	return err
}
