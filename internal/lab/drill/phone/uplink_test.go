package phone

import (
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// A tally notes the length of each write.
type tally struct {
	net.Conn
	writes []int
}

func (t *tally) Write(data []byte) (int, error) {
	t.writes = append(t.writes, len(data))
	return len(data), nil
}

func TestOnlyAHelloOnALoopbackOfSmallPacketsIsSentInTwo(t *testing.T) {
	for largest, want := range map[int]int{1460: 3, 30000: 2} {
		config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
			return raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, largest) })
		}}
		listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		s, err := openSocket(newSource(), listener.Addr().(*net.TCPAddr).AddrPort())
		if err != nil {
			t.Fatal(err)
		}
		defer s.close()
		sent := new(tally)
		var conn net.Conn = sent
		if u, ok := s.forHandshake(true).(*uplink); ok {
			u.Conn, conn = sent, u
		}
		for range 2 {
			if n, err := conn.Write(make([]byte, 2000)); n != 2000 || err != nil {
				t.Fatalf("%d bytes were written: %v", n, err)
			}
		}
		if len(sent.writes) != want || sent.writes[0] > largest {
			t.Errorf("in segments of %d, the writes were of %v", largest, sent.writes)
		}
	}
}
