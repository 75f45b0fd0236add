package record

import (
	"math"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// A Time is nanoseconds since 1970, by the drill's clock.
//
// The checker orders calls by these times, so a drill and every process that it starts must
// read one clock. The wall clock will not do, since it may be stepped between the start of one
// and of the next. The drill's clock is the kernel's monotonic one, plus an offset that the
// first process chooses and the others inherit.
type Time int64

// offsetVariable holds that offset, in nanoseconds, in the environment.
const offsetVariable = "DRILL_CLOCK_OFFSET"

// origin is one instant in this process's terms, and originTime the same by the drill's clock.
var origin, originTime = startClock()

// startClock adopts the offset that this process inherited, or else sets one that agrees with the wall clock.
func startClock() (time.Time, Time) {
	instant, monotonic := readMonotonic()
	offset, err := strconv.ParseInt(os.Getenv(offsetVariable), 10, 64)
	if err != nil {
		offset = instant.UnixNano() - monotonic
		_ = os.Setenv(offsetVariable, strconv.FormatInt(offset, 10)) // It fails only for a malformed name.
	}
	return instant, Time(monotonic + offset)
}

// readMonotonic returns an instant, and what the kernel's monotonic clock read then. The
// process may be descheduled between the two readings, so it keeps the closest of many pairs.
func readMonotonic() (instant time.Time, monotonic int64) {
	closest := time.Duration(math.MaxInt64)
	for range 100 {
		var reading unix.Timespec
		before := time.Now()
		if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading); err != nil {
			panic(err) // Go's own runtime needs this clock.
		}
		if gap := time.Since(before); gap < closest {
			closest = gap
			instant = before.Add(gap / 2)
			monotonic = reading.Nano()
		}
	}
	return instant, monotonic
}

// Now reads the drill's clock.
func Now() Time { return originTime.Add(time.Since(origin)) }

// TimeOf returns what the drill's clock read at a time that this process took.
func TimeOf(t time.Time) Time { return originTime.Add(t.Sub(origin)) }

// Add returns the time d later.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns how long after earlier t is.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// String writes the time as nodes' logs do, so that evidence can be looked up.
func (t Time) String() string { return time.Unix(0, int64(t)).UTC().Format("15:04:05.000000") }
