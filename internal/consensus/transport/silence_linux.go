package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// giveUpOnSilence has the kernel end a connection whose data goes unacknowledged.
// TCP would otherwise back off for minutes, and be slow to notice a healed cut.
func giveUpOnSilence(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		// A kernel without the option is only slower to recover.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(writeTimeout.Milliseconds()))
	})
}
