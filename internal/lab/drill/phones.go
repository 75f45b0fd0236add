package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/load"
	"kestrelsound.coop/islandline/internal/lab/drill/measure"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// screenful is how many lines of history each account begins with, if members use phones.
// The home screen has room for about half of them.
const screenful = 20

// phoneScenarios are those that can be played with phones. "parts" stands for offer.
var phoneScenarios = []string{"steady", "flood", "market", "peak", "overload", "aged", "network", "parts"}

func checkPhoneOptions(scenario string, o Options) error {
	switch {
	case o.Lopsided && !o.Phones:
		return errors.New("--lopsided needs --phones")
	case o.RTT < 0 || !(o.Loss >= 0 && o.Loss < 1):
		return errors.New("--rtt takes no time below zero, and --loss a share from 0 to below 1")
	case o.Sites && (!o.onMobile() || scenario != "steady" && scenario != "flood" || o.Level1 || o.Old != ""):
		return errors.New("--sites is for steady and flood at the newest level, with --rtt or --loss")
	case o.onMobile() && (!o.Phones && !o.Sites || o.Network != ""):
		return errors.New("--rtt and --loss need --phones or --sites, and nodes that the drill starts")
	case o.Phones && o.Batch > 1:
		return errors.New("a phone sends one order at a time, so --batch cannot go with --phones")
	case o.Phones && !slices.Contains(phoneScenarios, scenario):
		return fmt.Errorf("%s cannot be played with --phones", scenario)
	}
	return nil
}

// thinking is how long after a payment is due its member taps "Pay", at the soonest.
func (d *Drill) thinking() time.Duration {
	if d.Phones {
		return load.Thinking
	}
	return 0
}

// warmUp is how long a load takes to have as many members on each screen as it ever will.
func (d *Drill) warmUp() time.Duration {
	if d.Phones {
		return load.Thinking + load.HomeStay
	}
	return 0
}

// chooseFavourite sends half of a region's phones to the node that leads now, if
// Options.Lopsided asks for that.
func (d *Drill) chooseFavourite(ctx context.Context, region *localnet.Region) error {
	if !d.Lopsided {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	leader, err := region.Leader(ctx)
	if err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.favourites[region.ID] = place(leader)
	return nil
}

// Screens measures the phones that were due from some time on. Like Latency, it is for
// the pauses between loads.
func (d *Drill) Screens(from record.Time) measure.Screens {
	return measure.Phones(d.Record.Record(), measure.Span{From: from})
}

// phoneFigures are those that only a record with phones has.
func phoneFigures(r *record.Record, span measure.Span, l measure.Latency) Figures {
	screens := measure.Phones(r, span)
	return Figures{
		{"phones", screens.Phones}, {"till_p99_ms", screens.TillP99}, {"sales_unshown", screens.Unshown},
		{"home_p99_ms", screens.HomeP99}, {"feeds_dropped", measure.FeedsDropped(r, l.First, l.End)},
		{"till_worst_window_p99_ms", screens.TillWorstWindowP99},
		{"round_trips", screens.RoundTrips}, {"tap_p50_ms", screens.TapP50}, {"tap_p99_ms", screens.TapP99},
	}
}

// phoneCosts are the processor time that a payment took of all the nodes, and that a
// phone took of the processes that play them.
func (d *Drill) phoneCosts(l measure.Latency) Figures {
	var cores float64
	for _, node := range d.watch.Cores(l.First, l.End)[1:] {
		cores += node
	}
	nodes := cores * l.End.Sub(l.First).Seconds() * 1000 / float64(max(1, l.Acknowledged+l.Refused))
	phones := d.Crowd.PhonesSpent().Seconds() * 1000 / float64(max(1, len(d.Record.Record().Visits)))
	if d.Network != "" {
		return Figures{{"load_cpu_ms_per_phone", phones}}
	}
	return Figures{{"cpu_ms_per_payment", nodes}, {"load_cpu_ms_per_phone", phones}}
}
