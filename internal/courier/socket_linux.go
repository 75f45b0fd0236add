package courier

import (
	"fmt"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// unsentBytes is all that the kernel may hold and not yet have sent: a quarter of
// a second of satellite. No cancel can overtake what has been handed to it.
const unsentBytes = 64 << 10

// tuneForSatellite asks for BBR. The usual congestion control takes every lost
// packet for a full link, and a satellite loses one in a hundred. Where the
// kernel lacks BBR or forbids it, the link is several times slower, and CheckBBR says so.
func tuneForSatellite(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
	})
}

// renewPacing starts BBR afresh on a socket. Left alone for ten seconds, it all
// but stops for two round trips to measure one, which idles a satellite link for
// a tenth of the time. That measurement keeps queues short, and so does a cap.
// The kernel ignores a request for the algorithm in use, hence the detour.
func renewPacing(socket syscall.RawConn) {
	_ = socket.Control(func(fd uintptr) {
		if using, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); using == "bbr" {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		}
	})
}

// CheckBBR returns why a link cannot use BBR, if it cannot.
func CheckBBR() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil // That says nothing of BBR.
	}
	defer unix.Close(socket)
	if err := unix.SetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"); err != nil {
		return fmt.Errorf("the kernel refuses BBR (%w)", err)
	}
	return nil
}

// silence reports whether the kernel is sending something again, and how long ago the
// other end last acknowledged anything.
func silence(conn net.Conn) (retrying bool, unheard time.Duration) {
	socket, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return false, 0
	}
	_ = socket.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			retrying = info.Retransmits > 0 || info.Probes > 0
			unheard = time.Duration(info.Last_ack_recv) * time.Millisecond
		}
	})
	return retrying, unheard
}
