package datadir

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestTheForecastFollowsTheLastWeekThroughRestarts(t *testing.T) {
	path := filepath.Join(t.TempDir(), growthFile)
	now := reading{At: time.Unix(1e9, 0)}
	forecast := func(days int, bytesADay uint64) float64 {
		var g Growth
		for range 2 * days {
			g.load(path)
			if save := g.note(now); save != nil {
				os.WriteFile(path, save, 0o600)
			}
			now = reading{now.At.Add(day / 2), now.Bytes + bytesADay/2}
		}
		return g.daysToUse(6000, now)
	}
	for _, bytesADay := range []uint64{10, 600} {
		if got, want := forecast(10, bytesADay), float64(6000/bytesADay); got < want*0.99 || got > want*1.01 {
			t.Errorf("at %d bytes a day, %.1f days are left", bytesADay, got)
		}
	}
	if got := forecast(10, 0); got != 0 {
		t.Errorf("with no growth, %.1f days are left", got)
	}
	now.At = time.Unix(0, 0)
	if got := forecast(2, 600); got != 10 {
		t.Errorf("after the clock was reset, %.1f days are left", got)
	}
}

func TestABusyMinuteCountsAsNoMoreThanADay(t *testing.T) {
	var g Growth
	start := time.Unix(1e9, 0)
	g.note(reading{start, 0})
	if got := g.daysToUse(6000, reading{start.Add(time.Minute), 10}); got != 600 {
		t.Errorf("%.1f days are left", got)
	}
}
