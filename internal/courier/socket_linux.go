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

func silenceOf(conn net.Conn) silence {
	info := infoOf(conn)
	retrying := info.Retransmits > 0 || info.Probes > 0
	return silence{awaiting: retrying || info.Unacked > 0, retrying: retrying, unheard: time.Duration(info.Last_ack_recv) * time.Millisecond}
}

// retransmitted returns how many bytes the kernel has sent again.
func retransmitted(conn net.Conn) uint64 { return infoOf(conn).Bytes_retrans }

// infoOf returns zeros for anything but an open socket.
func infoOf(conn net.Conn) (info unix.TCPInfo) {
	tcp, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return info
	}
	socket, err := tcp.SyscallConn()
	if err != nil {
		return info
	}
	_ = socket.Control(func(fd uintptr) {
		if read, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *read
		}
	})
	return info
}
