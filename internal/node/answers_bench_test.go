package node_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/store"
)

// BenchmarkAnswers shows what it costs to have answers seconded. Each member reads, and then pays.
func BenchmarkAnswers(b *testing.B) {
	const accounts = 1000
	for _, up := range []int64{5, 3} {
		for _, members := range []int{1, 64, 512} {
			b.Run(fmt.Sprintf("up=%d/members=%d", up, members), func(b *testing.B) {
				region := nodetest.Found(b, nodetest.Network(b, 1), 1)
				region.Populate(accounts, 1e6)
				for id := charter.NodeID(up + 1); id <= charter.RegionSize; id++ {
					region.Stop(id)
				}
				region.Submit(pay(region, 2, 1, 1))
				var sent atomic.Int64
				var running sync.WaitGroup
				began := processorMicroseconds()
				b.ResetTimer()
				for range members {
					running.Go(func() {
						for i := sent.Add(1); i <= int64(b.N); i = sent.Add(1) {
							n, payment := region.Nodes[charter.NodeID(1+i%up)], pay(region, charter.AccountID(2+i%(accounts-1)), 1, 1)
							_ = n.Read(b.Context(), func(*store.View) error { return nil })
							if n.Submit(b.Context(), payment)[0].Err != nil {
								region.Submit(payment)
							}
						}
					})
				}
				running.Wait()
				b.StopTimer()
				b.ReportMetric((processorMicroseconds()-began)/float64(b.N), "cpu-µs/op")
			})
		}
	}
}

func processorMicroseconds() float64 {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used)
	return float64(used.Utime.Nano()+used.Stime.Nano()) / 1000
}
