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
		if up := uptime(); up < slept {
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
		c.Uptime = func() time.Duration { return uptime() + time.Duration(slept.Load())*time.Millisecond }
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
