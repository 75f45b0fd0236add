package drill

import (
	"cmp"
	"context"
	"math"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/measure"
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
	// targetPooled a second, unless the nodes take over 80 ms.
	peakTills    = 5000
	targetPooled = 60_000
	// The search for the phones' peak begins at their target, and moves by phonesStep at a
	// time. A trial far beyond the peak leaves a jam, which would spoil the next.
	targetPhones = 8000
	phonesStep   = 1.25
	// searchRange bounds how far from its first rate a search goes, each way.
	searchRange = 32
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

// searchPeak steps up or down until one trial has held and one has failed, and then bisects.
func (d *Drill) searchPeak(ctx context.Context, region *localnet.Region) float64 {
	if given := cmp.Or(d.Rate, d.From); given > 0 {
		return given
	}
	trial := min(d.Lasting(time.Minute)/5, 4*time.Second)
	s := search{first: 4 * usualRate * d.Scale, least: usualRate * d.Scale, step: 2}
	if d.Phones {
		trial = 3 * trial // Scans, taps and home screens must overlap.
		s = search{first: targetPhones * d.Scale, least: targetPhones * d.Scale / searchRange, step: phonesStep}
	}
	return s.run(func(rate float64) bool {
		if ctx.Err() != nil {
			return false
		}
		_, held := d.try(ctx, region, rate, trial, false)
		return held
	})
}

// A search finds the highest rate that holds. It takes the least for granted.
type search struct{ first, least, step float64 }

func (s search) run(holds func(rate float64) bool) float64 {
	good := s.least
	bad := math.Inf(1)
	for rate := s.first; bad/good > precision && good < searchRange*s.first; {
		if holds(rate) {
			good = rate
		} else {
			bad = rate
		}
		// Whichever bound no trial has found yet is approached by steps.
		switch {
		case math.IsInf(bad, 1):
			rate = good * s.step
		case good == s.least:
			rate = max(bad/s.step, math.Sqrt(good*bad))
		default:
			rate = (good + bad) / 2
		}
	}
	return good
}

// try offers a rate, and reports whether it was held.
func (d *Drill) try(ctx context.Context, region *localnet.Region, rate float64, lasting time.Duration, profiled bool) (measure.Latency, bool) {
	spec := d.chosen(region)
	spec.Rate, spec.For, spec.Patience = rate, lasting, trialPatience
	spec.Tills = d.tillsFor(rate)
	run := d.Crowd.Prepare(ctx, spec)
	if profiled {
		d.profile(ctx, d.warmUp(), lasting)
	}
	run.Begin(ctx).Wait()
	latency := d.Latency(run.Start, 0)
	tills := d.Screens(run.Start).TillP99
	p99 := inWords(latency.P99)
	if d.Phones {
		p99 += ", and at the tills " + inWords(tills)
	}
	d.Sayf("%.0f a second for %v: p99 %s; waiting to be sent, %v", rate, lasting, p99, latency.LagP99.Round(time.Millisecond/10))
	held := max(latency.P99, tills) < tolerable
	if !held { // The last rate to fail is the one that bounds the peak.
		d.noteIfLoadLimited(latency)
	}
	return latency, held
}

// tillsFor keeps a small region that is offered a large rate from being bounded by its
// tills. It never returns more than a region of full size has.
func (d *Drill) tillsFor(rate float64) int {
	return max(d.Scaled(peakTills), int(peakTills*min(rate/targetPooled, 1)))
}

// noteIfLoadLimited reports whether a load that a region did not keep up with was too much
// for the drill too. Its lateness is sampled twice in a payment, and is met at every step.
func (d *Drill) noteIfLoadLimited(latency measure.Latency) {
	if !d.Phones {
		return
	}
	limited := latency.Starved() || latency.LagP99 > tolerable/5
	if limited {
		d.Sayf("the drill itself fell behind: by %v at p99, and it was late for %d of %d payments",
			latency.LagP99.Round(time.Millisecond), latency.Late+latency.Unsent, latency.Due)
	}
	d.Figure("load_limited", limited)
}

func inWords(latency time.Duration) string {
	if latency == measure.Never {
		return "never answered"
	}
	return latency.Round(time.Millisecond / 10).String()
}
