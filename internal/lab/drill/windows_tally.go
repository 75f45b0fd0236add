package drill

import (
	"context"
	"maps"
	"slices"
	"time"

	"kestrelsound.coop/islandline/client"
)

// lookEvery is how closely the first credits are timed.
const lookEvery = 200 * time.Millisecond

// A way is from one region to another.
type way struct{ from, to int }

// A windowTally has an entry for each way that had a backlog when a window opened on it.
type windowTally struct {
	firstCredits []time.Duration
	idle         int
	// shares are of the dish, in each window that the bulk outlasted.
	shares []float64
}

// pass opens one window, and times the first credit on each way that has a backlog.
func (o *orbit) pass(ctx context.Context, window int) {
	regions, length := o.passes[window%len(o.passes)], o.lengths[min(window, len(o.lengths)-1)]
	waiting := o.backlogs(ctx, regions)
	before := o.receivedFrom(ctx, regions[0], regions[1:])
	opened := time.Now()
	o.setOpen(regions, true)
	var credits []time.Duration
	for len(waiting) > 0 && time.Since(opened) < length && Sleep(ctx, lookEvery) {
		now := o.standings(ctx, regions)
		maps.DeleteFunc(waiting, func(w way, decided uint64) bool {
			credited := now[way{w.to, w.from}].Decided > decided
			if credited {
				credits = append(credits, time.Since(opened).Round(100*time.Millisecond))
			}
			return credited
		})
	}
	Sleep(ctx, length-time.Since(opened))
	o.setOpen(regions, false)
	if o.bulk > 0 && slices.Equal(regions[:2], o.bulkPair()) {
		o.measureShare(ctx, regions, before, time.Since(opened))
	}
	o.tally.firstCredits = append(o.tally.firstCredits, credits...)
	o.tally.idle += len(waiting)
	o.Sayf("%v for regions %v: first credits after %v, %d ways idle, %d exports pending", length, regions, credits, len(waiting), o.pending(ctx))
}

// standings returns what each of the regions says of each peer.
func (o *orbit) standings(ctx context.Context, regions []int) map[way]client.PeerStatus {
	standings := make(map[way]client.PeerStatus)
	for _, number := range regions {
		status, _ := o.newHarbour(o.region(number)).office().Status(ctx) // The next look makes up for a failure.
		for _, peer := range status.Peers {
			standings[way{number, int(peer.ID)}] = peer
		}
	}
	return standings
}

// backlogs returns the ways among some regions on which exports wait, with how many have been decided.
func (o *orbit) backlogs(ctx context.Context, regions []int) map[way]uint64 {
	standings, waiting := o.standings(ctx, regions), make(map[way]uint64)
	for w, out := range standings {
		if in, shared := standings[way{w.to, w.from}]; shared && out.Exported > in.Decided {
			waiting[w] = in.Decided
		}
	}
	return waiting
}

// receivedFrom returns the bytes that some regions' nodes have read from one region's, each once however often it was sent.
func (o *orbit) receivedFrom(ctx context.Context, from int, by []int) (bytes uint64) {
	for _, number := range by {
		for _, node := range o.region(number).Nodes {
			status, _ := node.Client().As(node.Region.Operator).Status(ctx)
			for _, peer := range status.Peers {
				if int(peer.ID) == from {
					bytes += peer.ReceivedBytes
				}
			}
		}
	}
	return bytes
}

// measureShare charges the whole window, its opening too. It gives no figure if the backlog ran out.
func (o *orbit) measureShare(ctx context.Context, regions []int, before uint64, length time.Duration) {
	bits := 8 * float64(o.receivedFrom(ctx, regions[0], regions[1:])-before)
	standings := o.standings(ctx, regions[:2])
	if standings[way{regions[1], regions[0]}].Decided < uint64(o.Scaled(o.bulk)) {
		share := bits / length.Seconds() / float64(o.dishes[regions[0]-1].BitsPerSecond)
		o.Sayf("the backlog filled %.0f%% of its dish", 100*share)
		o.tally.shares = append(o.tally.shares, share)
	}
}

func (o *orbit) report(ctx context.Context) {
	if credits := slices.Sorted(slices.Values(o.tally.firstCredits)); len(credits) > 0 {
		o.Figure("first_credit_s", credits[len(credits)/2])
		o.Figure("latest_first_credit_s", credits[len(credits)-1])
	}
	if shares := slices.Sorted(slices.Values(o.tally.shares)); len(shares) > 0 {
		o.Figure("link_share", shares[(len(shares)-1)/2])
		o.Figure("least_link_share", shares[0])
	}
	o.Figure("idle_windows", o.tally.idle)
	o.Figure("busy_windows", len(o.tally.firstCredits))

	var decided, relayed uint64
	for w, peer := range o.standings(ctx, o.numbers()) {
		decided += peer.Decided
		if !o.meet(w) {
			relayed += peer.Decided
		}
	}
	if o.bulk > 0 {
		decided -= uint64(o.Scaled(o.bulk))
	}
	o.Figure("elections", o.countTerms(ctx))
	o.Figure("relayed_share", float64(relayed)/float64(max(decided, 1)))
}

// countTerms shows whether a busy machine has spoiled the figures, since each new leader calls afresh.
func (o *orbit) countTerms(ctx context.Context) (terms uint64) {
	for _, region := range o.running() {
		status, _ := o.newHarbour(region).office().Status(ctx)
		terms += status.Term
	}
	return terms
}

// meet reports whether two regions ever share a window or the boat.
func (t timetable) meet(w way) bool {
	return slices.ContainsFunc(append([][]int{{1, len(t.dishes)}}, t.passes...), func(regions []int) bool {
		return slices.Contains(regions, w.from) && slices.Contains(regions, w.to)
	})
}

// measureIdle leaves the first window open for as long as --rest, and reports the fullest beam in the second half.
func (o *orbit) measureIdle(ctx context.Context) {
	if o.Rest == 0 {
		return
	}
	o.setOpen(o.passes[0], true)
	Sleep(ctx, o.Rest/2)
	o.Figure("idle_link_percent", 100*o.fullestAtRest(ctx, o.Rest/2, o.passes[0]))
}

// fullestAtRest waits, and returns the share of the fullest beam of some dishes that was used meanwhile.
func (o *orbit) fullestAtRest(ctx context.Context, rest time.Duration, regions []int) (fullest float64) {
	before := make(map[int][2]uint64)
	for _, number := range regions {
		up, down := o.sky.Carried(number)
		before[number] = [2]uint64{up, down}
	}
	Sleep(ctx, rest)
	for _, number := range regions {
		up, down := o.sky.Carried(number)
		o.Sayf("at rest, dish %d sent %d bytes and received %d", number, up-before[number][0], down-before[number][1])
		bits := 8 * float64(max(up-before[number][0], down-before[number][1]))
		fullest = max(fullest, bits/rest.Seconds()/float64(o.dishes[number-1].BitsPerSecond))
	}
	return fullest
}
