package poller

import (
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

type listener struct {
	socket  *Socket
	address net.Addr
}

// Take closes a TCP listener, and returns one at its address that accepts Sockets.
// If that cannot be had, it returns the one that it was given.
func Take(from net.Listener) net.Listener {
	if p, err := shared(); err == nil {
		return p.take(from)
	}
	return from
}

// Crowded reports whether so many clients are connecting that their sockets are on the beat.
func Crowded() bool {
	p, err := shared()
	return err == nil && p.crowded.Load()
}

func (p *poller) take(from net.Listener) net.Listener {
	tcp, isTCP := from.(*net.TCPListener)
	if !isTCP {
		return from
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return from
	}
	var fd int
	if raw.Control(func(own uintptr) { fd, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) }) != nil || err != nil {
		return from
	}
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1) // Its connections inherit that.
	defer from.Close()
	return listener{p.adopt(fd), from.Addr()}
}

func (l listener) Addr() net.Addr                        { return l.address }
func (l listener) Close() error                          { return l.socket.Close() }
func (l listener) SyscallConn() (syscall.RawConn, error) { return l.socket.SyscallConn() }

func (l listener) Accept() (net.Conn, error) {
	s := l.socket
	s.reading.turn.Lock()
	defer s.reading.turn.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		if err := s.await(&s.reading, readEvents); err != nil {
			return nil, l.failure(err)
		}
		fd, remote, err := syscall.Accept4(s.fd, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
		switch err {
		case nil:
			s.reading.ready = hasMore(s.fd)
			s.poller.accepted.Add(1)
			accepted := s.poller.adopt(fd)
			accepted.remote = addressOf(remote, accepted.ip[:0])
			return accepted, nil
		case unix.EAGAIN:
			s.reading.ready = false
		case unix.ECONNABORTED:
		default:
			return nil, l.failure(os.NewSyscallError("accept4", err))
		}
	}
}

// hasMore costs far less than to accept in vain, for which the kernel makes a socket and destroys it.
func hasMore(listener int) bool {
	n, err := unix.Poll([]unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}, 0)
	return n > 0 || err != nil
}

func (l listener) failure(err error) error {
	return &net.OpError{Op: "accept", Net: "tcp", Addr: l.address, Err: err}
}
