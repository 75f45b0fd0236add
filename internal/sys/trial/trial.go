// Package trial switches a node between designs, every few seconds of the machine's clock.
// TRIAL names a file with one design a line, and TRIAL_LOG a directory for what each node did meanwhile.
package trial

import (
	"encoding/json"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A Design is today's if it is zero.
type Design struct {
	Name    string
	Kernel  bool // the background runs on threads of the idle class
	Polite  bool // it yields to Go's poller between steps
	Preview bool // bulk enters the log once most replicas have verified it
	Threads int
	Rounds  int  // bulk rides in members' rounds, so many in each, with no pace
	NoGC    bool // collections do not press
	NoFull  bool
	WaitMs  int
	Window  int
	PauseMs int
	Fixed   int
	NoLend  bool
	Nice    int32 // in place of the idle class
	Small   bool
	Narrow  bool
}

var now atomic.Pointer[Design]

func init() { now.Store(&Design{}) }

// Now returns the design in force.
func Now() *Design { return now.Load() }

func clock(id int32) time.Duration {
	var t unix.Timespec
	unix.ClockGettime(id, &t)
	return time.Duration(t.Nano())
}

const slot = 3 * time.Second

// Run switches for ever.
func Run(imported func() uint64) {
	if os.Getenv("TRIAL") == "" {
		return
	}
	log, _ := os.Create(fmt.Sprint(os.Getenv("TRIAL_LOG"), "/node", os.Getpid()))
	for {
		time.Sleep(slot - clock(unix.CLOCK_REALTIME)%slot)
		n := int((clock(unix.CLOCK_REALTIME) + slot/4) / slot)
		text, _ := os.ReadFile(os.Getenv("TRIAL"))
		lines := strings.Split(strings.TrimSpace(string(text)), "\n")
		d := new(Design)
		json.Unmarshal([]byte(lines[n*(1+n/len(lines)%4)%len(lines)]), d)
		now.Store(d)
		if d.Threads > 0 {
			runtime.GOMAXPROCS(d.Threads)
		}
		fmt.Fprintln(log, n, d.Name, clock(unix.CLOCK_PROCESS_CPUTIME_ID).Seconds(), imported())
	}
}

// Demote puts the calling goroutine in the idle class until it ends.
func Demote() {
	demote(Now().Nice)
}

func demote(nice int32) {
	runtime.LockOSThread()
	if nice > 0 {
		unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: nice}, 0)
		return
	}
	unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
}

var pools sync.Map

func low() chan func() {
	nice := Now().Nice
	if c, found := pools.Load(nice); found {
		return c.(chan func())
	}
	c := make(chan func())
	for range 2 {
		go func() {
			demote(nice)
			for f := range c {
				f()
			}
		}()
	}
	pools.Store(nice, c)
	return c
}

// Do runs one step of background work.
func Do(f func()) {
	if Now().Kernel {
		done := make(chan struct{})
		low() <- func() { f(); close(done) }
		<-done
		return
	}
	Step()
	f()
}

var bells = make(chan *os.File, 16)

// Step yields to Go's poller.
func Step() {
	if !Now().Polite {
		return
	}
	var bell *os.File
	select {
	case bell = <-bells:
	default:
		fd, _ := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
		bell = os.NewFile(uintptr(fd), "yield")
	}
	raw, _ := bell.SyscallConn()
	rung := false
	raw.Read(func(fd uintptr) bool {
		if rung {
			return true
		}
		rung = true
		unix.Write(int(fd), []byte{1, 0, 0, 0, 0, 0, 0, 0})
		return false
	})
	select {
	case bells <- bell:
	default:
		bell.Close()
	}
}
