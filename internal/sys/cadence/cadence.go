// Package cadence coalesces a process's polling timers. To wake an idle process costs more than
// any of its polls, so they wake together.
package cadence

import "time"

var began = time.Now()

// Next returns the wait until the process's age is next a multiple of period.
func Next(period time.Duration) time.Duration {
	return period - (time.Since(began)%period+period)%period // A test's clock may be behind began.
}
