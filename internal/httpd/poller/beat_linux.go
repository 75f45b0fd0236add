package poller

import (
	"math"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// beatEvery adds half of itself to each round trip. Twice as long saved nothing.
	beatEvery = 5 * time.Millisecond
	// leastCrowd is how many connections a second begin the beat. At that rate several packets
	// share each. The beat ends when there are half as many.
	leastCrowd = 100
	// crowdMemory is how long a connection counts towards that rate, on average.
	crowdMemory = 200 * time.Millisecond
)

// A crowd is a moving average of the rate at which clients connect.
type crowd struct {
	least, rate, arrivals float64
	counted               time.Time
	present               bool
}

func (c *crowd) count(now time.Time) {
	c.rate = c.rate*math.Exp(-now.Sub(c.counted).Seconds()/crowdMemory.Seconds()) + c.arrivals/crowdMemory.Seconds()
	c.arrivals, c.counted = 0, now
	c.present = c.rate >= c.least || c.present && c.rate >= c.least/2
}

// Run waits only in Go's own poller, which is asked when nothing else can run. A sleeper would be
// woken sooner, and so under overload clients would get ahead of the process's other connections.
func (k *kernel) Run(beat func() Next) {
	defer k.timer.Close()
	defer k.close()
	step := func() Next {
		next := beat()
		if k.crowd.arrivals > 0 || k.crowd.present {
			k.crowd.count(time.Now())
		}
		return next
	}
	for k.watch(step) != Stop && k.keepBeat(step) != Stop {
	}
}

// watch steps as events come, until there is a crowd. Go is woken by all that it
// has been given, so it is given a copy of the descriptor, and only for this long.
func (k *kernel) watch(step func() Next) (next Next) {
	copied, err := unix.FcntlInt(uintptr(k.epoll), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return Rest // The beat needs no file.
	}
	_ = unix.SetNonblock(copied, true) // Without it Read fails, and the beat goes on.
	file := os.NewFile(uintptr(copied), "sockets")
	defer file.Close()
	raw, _ := file.SyscallConn() // It is open.
	_ = raw.Read(func(uintptr) (over bool) {
		if next = step(); next == Hurry {
			k.Wake()
		}
		return next == Stop || k.crowd.present
	})
	return next
}

// keepBeat steps once a beat, until the crowd has gone.
func (k *kernel) keepBeat(step func() Next) (next Next) {
	crowds.Add(1)
	defer crowds.Add(-1)
	raw, _ := k.timer.SyscallConn() // It is open until Run returns.
	waited := false
	_ = raw.Read(func(timer uintptr) (over bool) { // It is called again when the timer has run out.
		began := time.Now()
		if waited {
			if next = step(); next == Stop || !k.crowd.present {
				return true
			}
		}
		waited = true
		rest := max(beatEvery-time.Since(began), beatEvery/5)
		if next == Hurry {
			rest = 1
		}
		alarm := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(rest))}
		_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, timer, 0, uintptr(unsafe.Pointer(&alarm)), 0, 0, 0)
		return errno != 0
	})
	return next
}
