package drill

import (
	"cmp"
	"context"
	"time"

	"kestrelsound.coop/islandline/internal/drill/measure"
	"kestrelsound.coop/islandline/internal/localnet"
)

const (
	// A rate is held if its p99 stays under this.
	tolerable = 300 * time.Millisecond
	// A trial's calls give up early, so that one which fails ends soon.
	trialPatience = 2 * time.Second
	// The search ends when it has the peak to within this factor.
	precision = 1.06
	maxHolds  = 5
	// Each till has one payment in flight. This many never keep one waiting at
	// 60,000 a second, unless the nodes take over 80 ms.
	peakTills = 5000
	// fewestPhones is the lowest rate that the search for the phones' peak can end at.
	fewestPhones = 250
)

// peak finds the highest rate that short trials sustain, and then holds it,
// stepping down until a whole minute passes. The figures are of the last hold.
func peak(ctx context.Context, d *Drill) error {
	d.overwhelming = true
	region, err := d.StartUsual(ctx, localnet.Plan{})
	if err != nil {
		return err
	}
	rate := d.searchPeak(ctx, region)
	for holds := 1; ; holds, rate = holds+1, rate*0.9 {
		latency, held := d.try(ctx, region, rate, d.Lasting(time.Minute), true)
		d.Measure(latency.First, 0)
		d.Figure("offered_per_s", rate)
		d.Figure("held", held)
		if held || d.Rate > 0 || holds == maxHolds {
			d.Figure("batch", max(d.Batch, 1))
			return nil
		}
	}
}

// searchPeak doubles the rate until a trial fails, and then bisects.
func (d *Drill) searchPeak(ctx context.Context, region *localnet.Region) float64 {
	if given := cmp.Or(d.Rate, d.From); given > 0 {
		return given
	}
	trial := min(d.Lasting(time.Minute)/5, 4*time.Second)
	good, bad := usualRate*d.Scale, 0.0
	if d.Phones {
		trial = 3 * trial // Scans, taps and home screens must overlap.
		good = fewestPhones * d.Scale
	}
	ceiling := 128 * good
	for rate := 4 * good; ctx.Err() == nil && good < ceiling && (bad == 0 || bad/good > precision); {
		if _, held := d.try(ctx, region, rate, trial, false); held {
			good = rate
		} else {
			bad = rate
		}
		if rate = 2 * good; bad > 0 {
			rate = (good + bad) / 2
		}
	}
	return good
}

// try offers a rate, and reports whether it was held.
func (d *Drill) try(ctx context.Context, region *localnet.Region, rate float64, lasting time.Duration, profiled bool) (measure.Latency, bool) {
	spec := d.chosen(region)
	spec.Rate, spec.For, spec.Patience = rate, lasting, trialPatience
	spec.Tills = d.Scaled(peakTills)
	run := d.Crowd.Prepare(ctx, spec)
	if profiled {
		d.profiler.start(ctx, lasting)
	}
	run.Begin(ctx).Wait()
	latency := d.Latency(run.Start, 0)
	tills := d.Screens(run.Start).TillP99
	p99 := inWords(latency.P99)
	if d.Phones {
		p99 += ", and at the tills " + inWords(tills)
	}
	d.Sayf("%.0f a second for %v: p99 %s; waiting to be sent, %v", rate, lasting, p99, latency.LagP99.Round(time.Millisecond/10))
	return latency, max(latency.P99, tills) < tolerable
}

func inWords(latency time.Duration) string {
	if latency == measure.Never {
		return "never answered"
	}
	return latency.Round(time.Millisecond / 10).String()
}
