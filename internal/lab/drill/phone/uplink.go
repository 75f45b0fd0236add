package phone

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// segmentsApart is how long the rest of a hello takes on an uplink of 5 Mbit/s.
const segmentsApart = time.Millisecond

// An uplink sends a hello's first segment before the rest. Loopback has no rate, so even
// in small packets they would come within microseconds, and a node would never look between them.
type uplink struct {
	net.Conn
	// segment is the most that one holds, until the hello has been sent.
	segment int
}

// forHandshake returns the socket's own connection unless it is on a loopback of small packets, as with the drill's --mtu.
func (s *socket) forHandshake(isLoopback bool) net.Conn {
	const longestHello = 3 << 10
	segment, err := unix.GetsockoptInt(int(s.fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG)
	if !isLoopback || err != nil || segment >= longestHello {
		return s.conn
	}
	return &uplink{s.conn, segment}
}

func (u *uplink) Write(data []byte) (int, error) {
	segment := u.segment
	if u.segment = 0; segment == 0 || len(data) <= segment {
		return u.Conn.Write(data)
	}
	if n, err := u.Conn.Write(data[:segment]); err != nil {
		return n, err
	}
	time.Sleep(segmentsApart)
	n, err := u.Conn.Write(data[segment:])
	return segment + n, err
}
