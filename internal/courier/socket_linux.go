package courier

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// tuneForSatellite asks for BBR. The usual congestion control takes every lost
// packet for a full link, and a satellite loses one in a hundred. Where the
// kernel lacks BBR or forbids it, the link is merely slower.
func tuneForSatellite(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	})
}
