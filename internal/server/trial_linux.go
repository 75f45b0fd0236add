package server

import (
	"fmt"
	"os"
	"runtime/metrics"
	"time"
)

func init() {
	if os.Getenv("TRIAL") == "" {
		return
	}
	go func() {
		var past [][]uint64
		for range time.Tick(time.Second) {
			s := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
			metrics.Read(s)
			h := s[0].Value.Float64Histogram()
			past = append(past, h.Counts)
			old, all, seen, text := past[max(0, len(past)-13)], uint64(0), uint64(0), "wait"
			for i := range old {
				all += h.Counts[i] - old[i]
			}
			shares := []float64{0.9, 0.99, 0.999}
			for i := range old {
				for seen += h.Counts[i] - old[i]; len(shares) > 0 && float64(seen) >= shares[0]*float64(all); shares = shares[1:] {
					text += fmt.Sprintf(" %.1f", h.Buckets[i+1]*1000)
				}
			}
			_ = os.WriteFile(fmt.Sprint(os.TempDir(), "/waits.", os.Getpid()), []byte(text), 0o644)
		}
	}()
}
