package courier

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// unsentBytes is all that the kernel may hold and not yet have sent: a quarter of
// a second of satellite. No cancel can overtake what has been handed to it.
const unsentBytes = 64 << 10

// tuneForSatellite asks for BBR. The usual congestion control takes every lost
// packet for a full link, and a satellite loses one in a hundred. Where the
// kernel lacks BBR or forbids it, the link is merely slower.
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
