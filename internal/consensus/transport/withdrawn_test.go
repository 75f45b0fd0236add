package transport

import (
	"crypto/tls"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
)

// An echo is a Handler that sends each frame back.
type echo struct{ listener }

func (echo) Serve(_ uint64, _ Purpose, conn *Conn) {
	for {
		frame, err := conn.ReadFrame()
		if err != nil || conn.WriteFrame(frame) != nil {
			return
		}
	}
}

// startEcho returns a Transport that knows its one peer until told that the key is withdrawn.
func startEcho(t *testing.T, peer string, withdrawn *atomic.Bool) *Transport {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	secret := charter.NewSecret()
	config := charter.MutualTLS(func() *charter.Secret { return secret }, func(charter.Key) error { return nil })
	transport := New(Config{
		Listener: socket,
		Server:   config,
		Identify: func(tls.ConnectionState) (uint64, bool) { return 1, !withdrawn.Load() },
		Locate:   func(uint64) (string, *tls.Config, bool) { return peer, config, true },
	}, echo{}, slog.New(slog.DiscardHandler))
	transport.Start()
	t.Cleanup(transport.Close)
	return transport
}

// A thief could otherwise begin a snapshot, and finish it after his key was retired.
func TestNoConnectionOutlivesItsKey(t *testing.T) {
	defer func(usual time.Duration) { recheckEvery = usual }(recheckEvery)
	recheckEvery = 0
	for end, name := range []string{"the caller's", "the called node's"} {
		t.Run(name, func(t *testing.T) {
			var withdrawn [2]atomic.Bool
			called := startEcho(t, "", &withdrawn[0])
			caller := startEcho(t, called.config.Listener.Addr().String(), &withdrawn[1])
			conn, err := caller.Dial(t.Context(), 1, Messages+1)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			echoes := func() bool {
				if conn.WriteFrame([]byte("ping")) != nil {
					return false
				}
				_, err := conn.ReadFrame()
				return err == nil
			}
			if !echoes() {
				t.Fatal("a known key is not served")
			}
			withdrawn[end].Store(true)
			if echoes() {
				t.Error("a withdrawn key is still served")
			}
		})
	}
}
