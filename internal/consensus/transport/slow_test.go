package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

// A trickle takes ten kilobytes a second.
type trickle struct{ net.Conn }

func (c trickle) Read(into []byte) (int, error) {
	time.Sleep(100 * time.Millisecond)
	return c.Conn.Read(into[:min(len(into), 1000)])
}

func TestASlowLinkShowsProgressAndOnlyAStalledOneBreaks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		secret := chartertest.New("transport", 1).Secret("node")
		config := charter.MutualTLS(func() *charter.Secret { return secret }, func(charter.Key) error { return nil })
		near, far := net.Pipe()
		sender := newConn(t.Context(), near, func(c net.Conn) *tls.Conn { return tls.Client(c, config) })
		receiver := newConn(t.Context(), trickle{far}, func(c net.Conn) *tls.Conn { return tls.Server(c, config) })
		go receiver.tls.Handshake()
		if err := errors.Join(sender.tls.Handshake(), receiver.tls.Handshake()); err != nil {
			t.Fatal(err)
		}
		message, l, broke := bytes.Repeat([]byte{1}, 1<<20), &link{filled: make(chan struct{}, 1)}, make(chan error, 1)
		l.queue.add(text(message))
		l.queue.add(text(message))
		signal(l.filled)
		go func() { broke <- new(Transport).pump(l, sender) }()

		last, longest := time.Now(), time.Duration(0)
		arrived := func() { last, longest = time.Now(), max(longest, time.Since(last)) }
		got, err := receiver.WatchFrame(arrived)
		if arrived(); !bytes.Equal(got, message) || longest > time.Second {
			t.Errorf("%d bytes came, with a silence of %v: %v", len(got), longest, err)
		}
		if err := <-broke; !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(last) > 2*writeTimeout {
			t.Errorf("%v after the peer stopped reading, the link ends with %v", time.Since(last), err)
		}
	})
}
