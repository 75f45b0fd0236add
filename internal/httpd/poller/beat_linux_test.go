package poller

import (
	"net"
	"testing"
	"time"
)

func init() {
	sources["on the beat"] = func(l net.Listener) Source {
		source := New([]net.Listener{l})
		source.(*kernel).crowd = crowd{present: true}
		return source
	}
}

func TestTheBeatBeginsWithACrowdAndEndsAfterIt(t *testing.T) {
	c, now := crowd{least: leastCrowd}, time.Now()
	for _, step := range []struct {
		perSecond float64
		present   bool
	}{{10, false}, {80, false}, {1000, true}, {80, true}, {10, false}, {1000, true}, {0, false}} {
		for range 2 * time.Second / beatEvery {
			now, c.arrivals = now.Add(beatEvery), step.perSecond*beatEvery.Seconds()
			c.count(now)
		}
		if c.present != step.present {
			t.Errorf("at %v a second, the crowd is present: %t", step.perSecond, c.present)
		}
	}
}
