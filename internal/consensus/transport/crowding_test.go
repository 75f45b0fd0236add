package transport

import (
	"net"
	"testing"
	"time"
)

func TestAStrangersIdleSocketsDoNotKeepAPeerOut(t *testing.T) {
	receiver, _ := start(t, "")
	address := receiver.config.Listener.Addr().String()
	sender, _ := start(t, address)
	for range maxStrangers {
		idle, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer idle.Close()
	}
	const anyPurpose = 1
	for range 20 { // A busy machine may run out of time, but to be turned away sooner is the fault.
		began := time.Now()
		conn, err := sender.Dial(t.Context(), 2, anyPurpose)
		if err == nil {
			conn.Close()
			return
		}
		if time.Since(began) < setupTimeout {
			t.Fatal(err)
		}
	}
	t.Error("every dial ran out of time")
}
