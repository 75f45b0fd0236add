package client_test

import (
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

func BenchmarkAllSigned(b *testing.B) {
	network := charter.NewNetworkID()
	for _, count := range []int{1, 4, 32} {
		passes := make([]*client.Pass, count)
		for i := range passes {
			passes[i] = new(client.SignPass(charter.NewSecret(), network, 1, 1))
		}
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				if !client.AllSigned(network, 1, passes...) {
					b.Fatal("a good pass was refused")
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*count), "µs/pass")
		})
	}
}
