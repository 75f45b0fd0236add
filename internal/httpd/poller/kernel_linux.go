package poller

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// eventsAtOnce is several beats' worth at a node's full rate.
const eventsAtOnce = 256

// The bell has the last token, and the listeners those from listenerTokens.
const listenerTokens, bellToken = Token(1 << 63), ^Token(0)

// A kernel is a Source that asks Linux.
type kernel struct {
	epoll, bell int
	timer       *os.File // keeps the beat
	rung        atomic.Bool

	mu        sync.Mutex // keeps descriptors from being closed while they are in use
	listeners []int
	over      bool

	// These belong to Run.
	crowd       crowd
	pausedUntil time.Time
	ready       [eventsAtOnce]unix.EpollEvent
	events      []Event
}

// newKernel closes the listeners if it succeeds, and keeps copies. Otherwise each connection would wake Go's poller too.
func newKernel(listeners []net.Listener) (Source, bool) {
	k := &kernel{crowd: crowd{least: leastCrowd}}
	var timer int
	var failures [3]error
	k.epoll, failures[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	k.bell, failures[1] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	timer, failures[2] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	err := errors.Join(errors.Join(failures[:]...), k.control(unix.EPOLL_CTL_ADD, k.bell, unix.EPOLLIN|unix.EPOLLET, bellToken))
	for _, listener := range listeners {
		err = errors.Join(err, k.copy(listener))
	}
	if err != nil {
		unix.Close(timer)
		k.close()
		return nil, false
	}
	k.timer = os.NewFile(uintptr(timer), "beat")
	for _, listener := range listeners {
		listener.Close()
	}
	return k, true
}

func (k *kernel) copy(listener net.Listener) error {
	tcp, ok := listener.(*net.TCPListener)
	if !ok {
		return errors.ErrUnsupported
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	var fd int
	closed := raw.Control(func(own uintptr) { fd, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) })
	if closed != nil || err != nil {
		return errors.Join(closed, err)
	}
	k.listeners = append(k.listeners, fd)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1) // Its connections inherit that.
	// It is reported for as long as it has more. To accept in vain costs the kernel a whole socket.
	return k.control(unix.EPOLL_CTL_ADD, fd, unix.EPOLLIN, listenerTokens+Token(len(k.listeners)-1))
}

func (k *kernel) control(operation, fd int, events uint32, token Token) error {
	event := unix.EpollEvent{Events: events, Fd: int32(token), Pad: int32(token >> 32)}
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(k.epoll), uintptr(operation), uintptr(fd), uintptr(unsafe.Pointer(&event)), 0, 0)
	if errno != 0 {
		return os.NewSyscallError("epoll_ctl", errno)
	}
	return nil
}

func (k *kernel) Poll() (_ []Event, more bool) {
	clear(k.events)
	k.events = k.events[:0]
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(k.epoll), uintptr(unsafe.Pointer(&k.ready)), eventsAtOnce, 0, 0, 0)
	if errno != 0 {
		return nil, true
	}
	for _, ready := range k.ready[:n] {
		switch token := Token(uint32(ready.Fd)) | Token(ready.Pad)<<32; {
		case token == bellToken:
			k.rung.Store(false)
		case token >= listenerTokens:
			more = k.accept(int(token-listenerTokens)) || more
		default:
			hungUp := ready.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
			k.events = append(k.events, Event{
				Token: token, HungUp: hungUp,
				Readable: hungUp || ready.Events&unix.EPOLLIN != 0, Writable: hungUp || ready.Events&unix.EPOLLOUT != 0,
			})
		}
	}
	return k.events, more || n == eventsAtOnce
}

// accept reports whether the listener is worth asking again.
func (k *kernel) accept(listener int) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.listeners == nil || time.Now().Before(k.pausedUntil) {
		return false
	}
	fd, from, errno := accept(k.listeners[listener])
	switch errno {
	case 0:
		k.crowd.arrivals++
		k.events = append(k.events, Event{Accepted: &file{kernel: k, fd: int32(fd)}, From: from})
	case unix.EAGAIN, unix.ECONNABORTED:
	default:
		k.pausedUntil = time.Now().Add(acceptPause)
		time.AfterFunc(acceptPause, k.Wake)
		k.events = append(k.events, Event{Err: os.NewSyscallError("accept4", errno)})
		return false
	}
	return true
}

func (k *kernel) Wake() {
	if k.rung.Swap(true) {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.over {
		_ = ring(k.bell) // It fails only after 2^64 rings.
	}
}

func ring(bell int) error {
	one := uint64(1)
	_, err := unix.Write(bell, (*[8]byte)(unsafe.Pointer(&one))[:])
	return err
}

func (k *kernel) StopAccepting() {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, fd := range k.listeners {
		_ = k.control(unix.EPOLL_CTL_DEL, fd, 0, 0) // A child process may hold a copy for a moment.
		unix.Close(fd)
	}
	k.listeners = nil
}

func (k *kernel) close() {
	k.StopAccepting()
	k.mu.Lock()
	defer k.mu.Unlock()
	k.over = true
	unix.Close(k.epoll)
	unix.Close(k.bell)
}
