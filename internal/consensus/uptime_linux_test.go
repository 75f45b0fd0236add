package consensus

import (
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"
)

// A time namespace can add to the time that a machine seems to have been suspended.
func TestUptimeCountsTheTimeSpentSuspended(t *testing.T) {
	const variable, slept = "ISLANDLINE_TEST_SUSPENDED", 20 * 365 * 24 * time.Hour
	if os.Getenv(variable) != "" {
		if up := Uptime(); up < slept {
			t.Errorf("after sleeping for %v the machine has been up for %v", slept, up)
		}
		return
	}
	afterSleep := func(command ...string) *exec.Cmd {
		flags := []string{"--user", "--map-root-user", "--time", "--boottime", fmt.Sprint(int64(slept.Seconds()))}
		return exec.CommandContext(t.Context(), "unshare", append(flags, command...)...)
	}
	if err := afterSleep("true").Run(); err != nil {
		t.Skip("this machine allows no time namespace:", err)
	}
	again := afterSleep(os.Args[0], "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), variable+"=1")
	if output, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

func TestARegionThatWasSuspendedTellsOfTheOutageBeforeItsNextPayment(t *testing.T) {
	var slept, told atomic.Int64
	f := newFleet(t, 5, func(c *Config) {
		c.Clock = func() int64 { return time.Now().UnixMilli() + slept.Load() }
		c.Uptime = func() time.Duration { return Uptime() + time.Duration(slept.Load())*time.Millisecond }
	})
	f.commit(f.runners[1], "before", Urgent)
	watched := f.configs[1].Machine.(*diary)
	watched.mu.Lock()
	watched.onOutage = func(outage int64) { told.Store(max(told.Load(), outage)) }
	watched.mu.Unlock()

	slept.Store(week)
	f.commit(f.runners[1], "after", Urgent)
	if told.Load() < week-hourMs {
		t.Errorf("a payment was made after a week's sleep, and the log told of an outage of %d ms", told.Load())
	}
}

func TestTheKernelIsAskedForTheUptimeOnlyWhenTheWallClockMayShowASuspension(t *testing.T) {
	var monotonic, slept, set time.Duration
	asked := 0
	c := bootClock{
		ask:       func() time.Duration { asked++; return time.Hour + monotonic + slept },
		monotonic: func() time.Duration { return monotonic },
	}
	want := func(when string, calls int) {
		t.Helper()
		if up := c.at(monotonic, monotonic+slept+set); up != time.Hour+monotonic+slept || asked != calls {
			t.Errorf("%s the uptime is %v, after %d calls", when, up, asked)
		}
	}
	want("at first", 1)
	monotonic += 500 * time.Millisecond
	want("a moment later", 1)
	slept += 7 * 24 * time.Hour
	want("after a suspension", 2)
	set -= time.Minute
	want("after the clock was set", 3)
	slept, set, monotonic = slept+time.Hour, set-time.Hour, monotonic+time.Second
	want("a second after a suspension that the wall clock hid", 4)
}
