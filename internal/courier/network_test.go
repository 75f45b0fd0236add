package courier

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/node/nodetest"
)

// BenchmarkFortyRegions reports what a region sends to its 39 peers: when all
// links first open, for a minute of trade, and for a minute of none.
//
//	go test ./internal/courier -run NONE -bench Forty -benchtime 1x -timeout 1h
func BenchmarkFortyRegions(b *testing.B) {
	const regions, phase = 40, time.Minute
	islands := archipelago(b, regions, regions, Config{BitsPerSecond: 2_000_000})
	var before float64
	sent := func() (perRegion float64) {
		var total float64
		for _, i := range islands {
			for _, c := range i.couriers {
				for _, peer := range c.Status().Peers {
					total += float64(peer.SentBytes)
				}
			}
		}
		perRegion, before = (total-before)/regions, total
		return perRegion
	}
	for _, i := range islands {
		i.setPaused(false)
	}
	nodetest.Eventually(b, "all statements everywhere", func(context.Context) bool {
		return !slices.ContainsFunc(islands, func(i *island) bool { return len(i.leader().board.list()) < regions })
	})
	b.ReportMetric(sent(), "B-opening")

	exports := trade(islands, phase)
	stopped := time.Now()
	for _, i := range islands {
		i.awaitSettled()
	}
	b.ReportMetric(time.Since(stopped).Seconds(), "s-to-settle")
	b.ReportMetric(float64(exports)/phase.Seconds(), "exports/s")
	b.ReportMetric(sent()/(phase+time.Since(stopped)).Seconds(), "B/s-trading")

	<-time.After(6 * phase) // The last statements are still to be made and spread.
	b.ReportMetric(sent(), "B-last-statements")
	<-time.After(phase)
	b.ReportMetric(sent()/phase.Seconds(), "B/s-quiet")
}

// trade has each island export to random others, 20 times a second at most.
func trade(islands []*island, duration time.Duration) (exportsEach int) {
	var trading sync.WaitGroup
	counts := make([]int, len(islands))
	for at, i := range islands {
		trading.Go(func() {
			for end, tick := time.Now().Add(duration), time.Tick(50*time.Millisecond); (<-tick).Before(end); counts[at]++ {
				i.export(islands[(at+1+rand.IntN(len(islands)-1))%len(islands)].ID, 1, noMemo)
			}
		})
	}
	trading.Wait()
	return slices.Min(counts)
}
