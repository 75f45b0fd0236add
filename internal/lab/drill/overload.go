package drill

import (
	"context"
	"fmt"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/measure"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// overloadTills is how many members are at the door at once. Payments that find
// no till free within their patience are dropped, as a member would walk away.
const overloadTills = 12_000

// overload offers three times the peak, and then the usual load with no pause
// between. The usual figures are of the second part.
func overload(ctx context.Context, d *Drill) error {
	d.overwhelming = true
	region, err := d.StartUsual(ctx, localnet.Plan{})
	if err != nil {
		return err
	}
	peak := d.searchPeak(ctx, region)
	crush, calm := d.chosen(region), d.Usual(region)
	crush.Rate, crush.For, crush.Patience = 3*peak, d.Lasting(time.Minute)/3, time.Second
	crush.Tills, crush.Forgeries = d.Scaled(overloadTills), 0.03
	if d.Phones {
		crush.Patience = 0 // A wallet goes on trying.
		calm.Phones.Overwhelming = false
	}
	calm.For = d.Lasting(time.Minute) / 3
	d.Sayf("offering %.0f payments a second for %v", crush.Rate, crush.For)

	after := d.Crowd.Prepare(ctx, calm)
	during := d.Offer(ctx, crush)
	junking, stop := context.WithTimeout(ctx, crush.For)
	defer stop()
	junk, accepted := d.Crowd.Junk(junking, region.ID, peak/10)
	after.Begin(ctx)
	during.Wait()
	after.Wait()

	d.Measure(after.Start, 0)
	d.Figure("peak_per_s", peak)
	d.Figure("offered_per_s", crush.Rate)
	goodput := d.goodput(during.Start, after.Start)
	d.Figure("goodput_per_s", goodput)
	d.Figure("goodput_share", goodput/peak)
	d.noteShares(during.Start, after.Start)
	d.Figure("recovery_s", recovery(d.Record.Record().Orders, after.Start))
	d.Figure("junk", junk)
	if d.Phones {
		crushed := d.Latency(during.Start, after.Start)
		d.Figure("crush_lag_p99_ms", crushed.LagP99)
		d.noteIfLoadLimited(crushed)
	}
	d.Figure("dropped_per_s", float64(during.Dropped())/crush.For.Seconds())
	if accepted > 0 {
		return fmt.Errorf("nodes accepted %d requests of random bytes", accepted)
	}
	return nil
}

// goodput is the rate at which fresh payments got their answers between two times,
// their members' thinking aside.
func (d *Drill) goodput(from, until record.Time) float64 {
	orders, answered := d.Record.Record().Orders, 0
	for i := range orders {
		if o := &orders[i]; o.Timed && !o.Retry && o.Due >= from && o.Due < until && o.Done < until.Add(o.Thought) && measure.Of(o) != measure.Never {
			answered++
		}
	}
	return float64(answered) / until.Sub(from).Seconds()
}

// noteShares reports how many of the reads and of the payments that were due between two
// times were ever answered. Reads have their share if theirs is no smaller.
func (d *Drill) noteShares(from, until record.Time) {
	reads := measure.Reads(d.Record.Record().Reads, measure.Span{From: from, Until: until})
	payments := d.Latency(from, until)
	d.Figure("crush_reads_share", float64(reads.Due-reads.Unanswered)/float64(max(1, reads.Due)))
	d.Figure("crush_payments_share", float64(payments.Due-payments.Unanswered)/float64(max(1, payments.Due)))
}

// recovery returns how long after from the last slow tenth of a second ended: one
// in which more than one payment in a hundred took intolerably long.
func recovery(orders []record.Order, from record.Time) (took time.Duration) {
	const tenth = 100 * time.Millisecond
	all, slow := map[time.Duration]int{}, map[time.Duration]int{}
	for i := range orders {
		if o := &orders[i]; o.Timed && o.Due >= from {
			end := o.Due.Sub(from).Truncate(tenth) + tenth
			if all[end]++; measure.Of(o) >= tolerable {
				slow[end]++
			}
		}
	}
	for end := range slow {
		if 100*slow[end] > all[end] {
			took = max(took, end)
		}
	}
	return took
}
