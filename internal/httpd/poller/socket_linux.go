package poller

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A Socket is a TCP connection.
type Socket struct {
	poller *poller
	fd     int
	serial int32
	remote net.TCPAddr
	ip     [net.IPv6len]byte // remote's

	// mu is held over each system call, none of which waits. So none can reach another's file after Close.
	mu               sync.Mutex
	reading, writing direction
	watched          uint32 // the events that the kernel has been asked for
	closed, hungUp   bool
	impatient        bool
	onHangUp         func()
}

// A direction is reading or writing.
type direction struct {
	// turn is held through a whole call, so that only one can be waiting. The rest is under the socket's lock.
	turn sync.Mutex
	// ready is false from when the kernel had no more, until it says that it has.
	ready    bool
	deadline instant
	// waiter is called once, when there is no more reason to wait.
	waiter func()
	// woken is made, with signal to fill it, when a goroutine first waits.
	woken  chan struct{}
	signal func()
}

const (
	hangUps     = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	readEvents  = unix.EPOLLIN | unix.EPOLLRDHUP
	writeEvents = unix.EPOLLOUT
)

func (s *Socket) Read(into []byte) (int, error) {
	if len(into) == 0 {
		return 0, nil
	}
	s.reading.turn.Lock()
	defer s.reading.turn.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		if err := s.await(&s.reading, readEvents); err != nil {
			return 0, s.failure("read", err)
		}
		n, err := syscall.Read(s.fd, into)
		switch {
		case err == unix.EAGAIN:
			s.reading.ready = false
		case err != nil:
			return 0, s.failure("read", err)
		case n == 0:
			return 0, io.EOF
		default:
			s.reading.ready = n == len(into) || s.hungUp // The end of the stream is announced only once.
			return n, nil
		}
	}
}

func (s *Socket) Write(data []byte) (written int, err error) {
	s.writing.turn.Lock()
	defer s.writing.turn.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	for written < len(data) {
		if err := s.await(&s.writing, writeEvents); err != nil {
			return written, s.failure("write", err)
		}
		n, err := syscall.Write(s.fd, data[written:])
		switch err {
		case nil:
			written += n
		case unix.EAGAIN:
			s.writing.ready = false
		default:
			return written, s.failure("write", err)
		}
	}
	return written, nil
}

func (s *Socket) failure(operation string, err error) error {
	if err == ErrWouldWait {
		return err
	}
	return &net.OpError{Op: operation, Net: "tcp", Addr: &s.remote, Err: err}
}

// await returns once a system call is worth making. It gives up the lock while it waits.
func (s *Socket) await(d *direction, events uint32) error {
	for {
		switch {
		case s.closed:
			return net.ErrClosed
		case d.deadline.hasPassed():
			return os.ErrDeadlineExceeded
		case d.ready:
			return nil
		case s.impatient && d == &s.reading:
			return ErrWouldWait
		}
		if d.woken == nil {
			d.woken = make(chan struct{}, 1)
			d.signal = func() { d.woken <- struct{}{} }
		}
		if err := s.enlist(d, events, d.signal); err != nil {
			return err
		}
		s.mu.Unlock()
		<-d.woken
		s.mu.Lock()
	}
}

func (s *Socket) enlist(d *direction, events uint32, waiter func()) error {
	if err := s.watch(events); err != nil {
		return err
	}
	d.waiter = waiter
	s.poller.remind(s, d.deadline)
	return nil
}

// watch asks the kernel for more events. It reports those that have happened already too.
func (s *Socket) watch(events uint32) error {
	if s.watched&events == events {
		return nil
	}
	operation := unix.EPOLL_CTL_MOD
	if s.watched == 0 {
		operation = unix.EPOLL_CTL_ADD
	}
	event := unix.EpollEvent{Events: s.watched | events | unix.EPOLLET, Fd: int32(s.fd), Pad: s.serial}
	if err := unix.EpollCtl(s.poller.epoll, operation, s.fd, &event); err != nil {
		return os.NewSyscallError("epoll_ctl", err)
	}
	s.watched |= events
	return nil
}

// notify takes the kernel's events, if any.
func (s *Socket) notify(events uint32) {
	s.mu.Lock()
	s.hungUp = s.hungUp || events&hangUps != 0
	s.reading.ready = s.reading.ready || events&(readEvents|hangUps) != 0
	s.writing.ready = s.writing.ready || events&(writeEvents|hangUps) != 0
	s.unlockAndWake()
}

// unlockAndWake follows any change that may end a wait.
func (s *Socket) unlockAndWake() {
	calls := [...]func(){s.release(&s.reading), s.release(&s.writing), nil}
	if s.hungUp {
		calls[2], s.onHangUp = s.onHangUp, nil
	}
	s.mu.Unlock()
	for _, call := range calls {
		if call != nil {
			call()
		}
	}
}

// release returns a direction's waiter, unless that must wait on.
func (s *Socket) release(d *direction) (waiter func()) {
	switch {
	case d.waiter == nil:
	case s.closed || d.ready || d.deadline.hasPassed():
		waiter, d.waiter = d.waiter, nil
	default:
		s.poller.remind(s, d.deadline)
	}
	return waiter
}

// SetImpatient says whether a Read that would wait is to fail with ErrWouldWait.
func (s *Socket) SetImpatient(impatient bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.impatient = impatient
}

// WhenReadable calls then, once, when a Read is unlikely to wait: something has come, the deadline
// has passed, or the socket is closed. Until then nothing may read. Then must not wait, nor take a lock
// that is held by whoever closes the socket or sets its deadline.
func (s *Socket) WhenReadable(then func()) {
	s.mu.Lock()
	if s.closed || s.enlist(&s.reading, readEvents, then) != nil {
		_ = s.closeFile() // The next Read says so.
		s.reading.waiter = then
	}
	s.unlockAndWake()
}

// OnHangUp calls then, which must not wait, if the peer has closed its end or does so later.
func (s *Socket) OnHangUp(then func()) {
	s.mu.Lock()
	if !s.closed && s.watch(unix.EPOLLRDHUP) == nil {
		s.onHangUp = then
	}
	s.unlockAndWake()
}

// Close ends all waits.
func (s *Socket) Close() error {
	s.mu.Lock()
	defer s.unlockAndWake()
	return s.closeFile()
}

func (s *Socket) closeFile() error {
	if s.closed {
		return net.ErrClosed
	}
	s.closed = true
	s.onHangUp = nil
	s.poller.forget(s)
	return unix.Close(s.fd)
}

// CloseWrite tells the peer that no more will come.
func (s *Socket) CloseWrite() (err error) {
	closed := s.control(func(fd uintptr) { err = unix.Shutdown(int(fd), unix.SHUT_WR) })
	return errors.Join(closed, err)
}

func (s *Socket) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

func (s *Socket) SetReadDeadline(t time.Time) error  { return s.setDeadline(&s.reading, t) }
func (s *Socket) SetWriteDeadline(t time.Time) error { return s.setDeadline(&s.writing, t) }

func (s *Socket) setDeadline(d *direction, t time.Time) error {
	s.mu.Lock()
	d.deadline = instantOf(t)
	s.unlockAndWake()
	return nil
}

func (s *Socket) RemoteAddr() net.Addr { return &s.remote }

// LocalAddr asks the kernel each time.
func (s *Socket) LocalAddr() net.Addr {
	local := new(net.TCPAddr)
	_ = s.control(func(fd uintptr) {
		address, _ := syscall.Getsockname(int(fd)) // If that fails, the address is empty.
		*local = addressOf(address, nil)
	})
	return local
}

func addressOf(address syscall.Sockaddr, room []byte) net.TCPAddr {
	switch a := address.(type) {
	case *syscall.SockaddrInet4:
		return net.TCPAddr{IP: append(room, a.Addr[:]...), Port: a.Port}
	case *syscall.SockaddrInet6:
		return net.TCPAddr{IP: append(room, a.Addr[:]...), Port: a.Port}
	}
	return net.TCPAddr{}
}

func (s *Socket) control(use func(fd uintptr)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return net.ErrClosed
	}
	use(uintptr(s.fd))
	return nil
}

// SyscallConn offers only Control.
func (s *Socket) SyscallConn() (syscall.RawConn, error) { return rawSocket{s}, nil }

type rawSocket struct{ *Socket }

func (r rawSocket) Control(use func(fd uintptr)) error { return r.control(use) }
func (rawSocket) Read(func(uintptr) bool) error        { return errors.ErrUnsupported }
func (rawSocket) Write(func(uintptr) bool) error       { return errors.ErrUnsupported }
