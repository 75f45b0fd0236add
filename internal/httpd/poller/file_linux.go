package poller

import (
	"io"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A file is a Socket of the kernel's. None of its system calls can wait, so Go's scheduler is not told
// of them. A write takes long enough that it would otherwise often give the goroutine's core to another thread.
type file struct {
	kernel  *kernel
	fd      int32
	watched uint32
}

func accept(listener int) (int, netip.AddrPort, unix.Errno) {
	var from unix.RawSockaddrInet6
	size := uint32(unsafe.Sizeof(from))
	const flags = unix.SOCK_NONBLOCK | unix.SOCK_CLOEXEC
	fd, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(listener), uintptr(unsafe.Pointer(&from)), uintptr(unsafe.Pointer(&size)), flags, 0, 0)
	address := netip.AddrFrom16(from.Addr)
	if from.Family == unix.AF_INET {
		address = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(&from)).Addr)
	}
	port := (*[2]byte)(unsafe.Pointer(&from.Port))
	return int(fd), netip.AddrPortFrom(address.Unmap(), uint16(port[0])<<8|uint16(port[1])), errno
}

func (f *file) Read(into []byte) (int, error) {
	if raceDetector {
		return received(unix.Read(int(f.fd), into))
	}
	return received(f.transfer(unix.SYS_RECVFROM, into, 0))
}

func (f *file) Peek(into []byte) (int, error) {
	return received(f.transfer(unix.SYS_RECVFROM, into, unix.MSG_PEEK))
}

func received(n int, err error) (int, error) {
	switch {
	case err == unix.EAGAIN:
		return 0, ErrWouldWait
	case err != nil:
		return 0, err
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func (f *file) Write(data []byte) (n int, err error) {
	if raceDetector {
		n, err = unix.Write(int(f.fd), data)
	} else {
		n, err = f.transfer(unix.SYS_SENDTO, data, unix.MSG_NOSIGNAL)
	}
	if err == unix.EAGAIN || err == nil && n < len(data) {
		err = ErrWouldWait
	}
	return max(n, 0), err
}

func (f *file) transfer(call uintptr, data []byte, flags uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(f.fd), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func (f *file) Watch(token Token, writable bool) error {
	events := f.watched | unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET
	if writable {
		events |= unix.EPOLLOUT
	}
	operation := unix.EPOLL_CTL_MOD
	switch f.watched {
	case events:
		return nil
	case 0:
		operation = unix.EPOLL_CTL_ADD
	}
	f.watched = events
	return f.kernel.control(operation, int(f.fd), events, token)
}

func (f *file) Age() time.Duration {
	var info unix.TCPInfo // If the call fails, this says that it is new.
	size := uint32(unsafe.Sizeof(info))
	unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(f.fd), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return time.Duration(info.Last_data_recv) * time.Millisecond
}

func (f *file) HasHungUp() bool {
	ready, _ := unix.Poll([]unix.PollFd{{Fd: f.fd, Events: unix.POLLRDHUP}}, 0)
	return ready > 0
}

func (f *file) CloseWrite() { _ = unix.Shutdown(int(f.fd), unix.SHUT_WR) } // If it fails, so will the next Read.

func (f *file) Close() { unix.RawSyscall(unix.SYS_CLOSE, uintptr(f.fd), 0, 0) }
