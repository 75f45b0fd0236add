package drill

import (
	"cmp"
	"context"
	"sync"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/load"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// agedPayments is the usual past, and the most that goes in the record, where each
// takes some hundreds of bytes. Of any before those only sums are kept.
const agedPayments = 20_000_000

// aged is steady on a ledger with a long past, which some clients dig into. One follower
// is killed and restarted, then another loses its disk, and last all five lose their power.
// The usual figures end before that blackout.
func aged(ctx context.Context, d *Drill) error {
	a := &ageing{Drill: d, total: d.Scaled(cmp.Or(d.Payments, agedPayments))}
	a.summed = max(0, a.total-d.Scaled(agedPayments))
	if a.summed > 0 {
		d.past = a.sumPast
	}
	var err error
	if a.region, err = d.StartUsual(ctx, localnet.Plan{}); err != nil {
		return err
	}
	recorded := d.Usual(a.region)
	err = a.fill(a.summed, a.total, func(first, end int) error {
		d.Crowd.Fill(ctx, recorded, first-a.summed, end-a.summed)
		return context.Cause(ctx)
	})
	if err != nil {
		return err
	}
	d.Figure("fill_ratio", a.firstTook.Seconds()/a.lastTook.Seconds())
	if err := d.followAsPrescribed(ctx, a.region); err != nil {
		return err
	}

	stop := a.offerAll(ctx, recorded)
	times, err := a.suffer(ctx)
	stop()
	if err != nil {
		return err
	}
	d.Measure(0, times.blackout.Add(-time.Second-d.thinking()))
	d.Figure("refill_worst_window_p99_ms", d.Latency(times.emptied, times.whole).WorstWindowP99)
	d.Figure("blackout_s", recovery(d.Record.Record().Orders, times.powerBack))
	return nil
}

type ageing struct {
	*Drill
	region *localnet.Region
	// The first of the total are summed in past, and the rest are recorded.
	total, summed int
	past          *load.Past
	// firstTook and lastTook are the times of the fill's first stage and its last.
	firstTook, lastTook time.Duration
}

// ageFirst has so many payments made in each region as soon as it has its accounts.
func (d *Drill) ageFirst(payments int) {
	if payments > 0 {
		d.past = (&ageing{Drill: d, total: d.Scaled(payments), summed: d.Scaled(payments)}).sumPast
	}
}

func (a *ageing) sumPast(ctx context.Context, region *localnet.Region) ([]record.Past, error) {
	a.past = a.Crowd.NewPast(a.Usual(region))
	err := a.fill(0, a.summed, func(first, end int) error { return a.past.Fill(ctx, first, end) })
	return a.past.Sums(), err
}

// fill has some of the payments made, in stages of a tenth of all, or ten million at most.
func (a *ageing) fill(first, end int, make func(first, end int) error) error {
	stage := max(1, min(a.total/10, a.Scaled(10_000_000)))
	for first < end {
		next := min(end, (first/stage+1)*stage)
		if lastStage := a.total - stage; first < lastStage {
			next = min(next, lastStage)
		}
		start := time.Now()
		if err := make(first, next); err != nil {
			return err
		}
		took := time.Since(start)
		if next <= stage {
			a.firstTook += took
		}
		if first >= a.total-stage {
			a.lastTook += took
		}
		a.Sayf("%d payments made, lately %.0f a second", next, float64(next-first)/took.Seconds())
		first = next
	}
	return nil
}

// offerAll starts the payments, the retries of the oldest, and the digging.
func (a *ageing) offerAll(ctx context.Context, recorded load.Spec) (stop func()) {
	oldest := recorded
	oldest.Rate = recorded.Rate * recorded.Retries
	oldest.Again = true
	oldest.Reads, oldest.Retries = 0, 0
	oldest.Untimed = a.Phones // They go by the Go client, and the figures are the phones'.
	payments := a.Offer(ctx, a.chosen(a.region))
	retries := a.Offer(ctx, oldest)

	var others sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	others.Go(func() { a.digHistory(ctx) })
	if a.past != nil {
		others.Go(func() { a.Figure("summed_retried", a.past.RetryOldest(ctx, max(10, oldest.Rate))) })
	}
	return func() {
		cancel()
		others.Wait()
		payments.Stop()
		retries.Stop()
	}
}

// digHistory reads pages from anywhere in the longest histories.
func (a *ageing) digHistory(ctx context.Context) {
	random := a.Rand("digging")
	var slowest time.Duration
	for Sleep(ctx, 50*time.Millisecond) {
		account, err := a.Crowd.ReadAccount(ctx, a.Crowd.Popular(a.region.ID, random.IntN(100)))
		if err != nil {
			continue
		}
		page, err := a.Crowd.ReadPage(ctx, record.Page{Account: account.Account, After: random.Uint64N(account.Seq + 1), Limit: 100})
		if err == nil {
			slowest = max(slowest, page.Done.Sub(page.Sent))
		}
	}
	a.Figure("slowest_deep_page_ms", slowest)
}
