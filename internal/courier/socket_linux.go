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
