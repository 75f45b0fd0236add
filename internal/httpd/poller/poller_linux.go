package poller

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// beat adds half of itself to each round trip. Twice as long would save a twentieth of a payment's cost.
	beat = 5 * time.Millisecond
	// sweepEvery is how late a deadline may be noticed.
	sweepEvery = 50 * time.Millisecond
	// crowd is how many connections between two sweeps, on average, begin the beat. At that
	// rate several packets share each. The beat ends when there are half as many.
	crowd = 5
)

// A poller tells sockets when they are ready or overdue. A process has one, as it has one of Go's.
type poller struct {
	epoll int
	timer *os.File // keeps the beat

	accepted atomic.Int64 // since the last sweep
	crowded  atomic.Bool

	mu    sync.Mutex
	slots []slot // by file descriptor
	// serial tells a socket's events from those of an earlier one with its descriptor.
	serial int32
}

// A slot is kept apart from its socket so that a sweep reads one dense array.
type slot struct {
	socket *Socket
	// due is no later than any deadline that its socket is waiting under, or else zero.
	due instant
}

// An instant is by the steady clock. Zero is never.
type instant time.Duration

var began = time.Now()

func instantOf(t time.Time) instant {
	if t.IsZero() {
		return 0
	}
	return instant(max(t.Sub(began), 1))
}

func (i instant) hasPassed() bool { return i != 0 && time.Duration(i) <= time.Since(began) }

var shared = sync.OnceValues(func() (*poller, error) { return start(crowd) })

// start returns a poller that runs for ever. It keeps a beat from so many connections between two sweeps.
func start(crowd float64) (*poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		unix.Close(epoll)
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	p := &poller{epoll: epoll, timer: os.NewFile(uintptr(timer), "beat")}
	go p.run()
	go p.sweep(crowd)
	return p, nil
}

// run waits only in Go's own poller, which is asked when nothing else can run. So clients
// never get ahead of the process's other connections.
func (p *poller) run() {
	events := make([]unix.EpollEvent, 256)
	for {
		p.watch(events)
		p.keepBeat(events)
	}
}

// watch passes events on as they come, until there is a crowd. Go is woken by all that it
// has been given, so it is given a copy of the descriptor, and only for this long.
func (p *poller) watch(events []unix.EpollEvent) {
	copied, err := unix.FcntlInt(uintptr(p.epoll), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return // The beat needs no file.
	}
	_ = unix.SetNonblock(copied, true) // Without it Read fails, and the beat goes on.
	file := os.NewFile(uintptr(copied), "sockets")
	defer file.Close()
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Read(func(uintptr) bool {
			p.dispatch(events)
			return p.crowded.Load()
		})
	}
}

// keepBeat passes events on once a beat, until the crowd has gone.
func (p *poller) keepBeat(events []unix.EpollEvent) {
	raw, _ := p.timer.SyscallConn() // It is never closed.
	next := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(beat))}
	for again := true; again; again = p.crowded.Load() {
		set := false
		_ = raw.Read(func(timer uintptr) (over bool) { // It is called again when the timer has run out.
			set = !set && unix.TimerfdSettime(int(timer), 0, &next, nil) == nil
			return !set
		})
		p.dispatch(events)
	}
}

func (p *poller) dispatch(events []unix.EpollEvent) {
	for n := len(events); n == len(events); {
		n, _ = unix.EpollWait(p.epoll, events, 0) // It does not wait, and so cannot be interrupted.
		for _, event := range events[:max(n, 0)] {
			p.mu.Lock()
			s := p.slots[event.Fd].socket
			p.mu.Unlock()
			if s != nil && s.serial == event.Pad {
				s.notify(event.Events)
			}
		}
	}
}

func (p *poller) sweep(crowd float64) {
	var rate float64
	var overdue []*Socket
	for range time.Tick(sweepEvery) {
		rate += (float64(p.accepted.Swap(0)) - rate) / 4
		p.crowded.Store(rate >= crowd || p.crowded.Load() && rate >= crowd/2)
		overdue = p.takeOverdue(overdue[:0])
		for _, s := range overdue {
			s.notify(0)
		}
		clear(overdue)
	}
}

func (p *poller) takeOverdue(overdue []*Socket) []*Socket {
	now := instantOf(time.Now())
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range p.slots {
		if slot := &p.slots[i]; slot.due != 0 && slot.due <= now {
			slot.due = 0
			overdue = append(overdue, slot.socket)
		}
	}
	return overdue
}

// adopt takes over a descriptor that does not block.
func (p *poller) adopt(fd int) *Socket {
	s := &Socket{poller: p, fd: fd}
	s.reading.ready = true
	s.writing.ready = true
	p.mu.Lock()
	defer p.mu.Unlock()
	if fd >= len(p.slots) {
		p.slots = append(p.slots, make([]slot, fd+1-len(p.slots))...)
	}
	p.serial++
	s.serial = p.serial
	p.slots[fd] = slot{socket: s}
	return s
}

// remind has a socket notified at an instant, if not before.
func (p *poller) remind(s *Socket, at instant) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if slot := &p.slots[s.fd]; at != 0 && (slot.due == 0 || at < slot.due) {
		slot.due = at
	}
}

func (p *poller) forget(s *Socket) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.slots[s.fd] = slot{}
}
