package httpd

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestTheKernelGivesUpOnAClientThatHasVanished(t *testing.T) {
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	accepted := make(chan net.Conn, 1)
	for _, queue := range queuesOf(listener).all {
		go func() {
			if conn, err := queue.Accept(); err == nil {
				accepted <- conn
			}
		}()
	}
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	client.Write([]byte("hello"))
	conn, milliseconds := <-accepted, 0
	defer conn.Close()
	control(conn, func(fd uintptr) {
		milliseconds, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
	})
	if got := time.Duration(milliseconds) * time.Millisecond; got != Stall {
		t.Errorf("what is sent may go unacknowledged for %v (%v), want %v", got, err, Stall)
	}
}
