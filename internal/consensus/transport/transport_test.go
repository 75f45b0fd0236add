package transport

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"log/slog"
	"net"
	"runtime"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

type text []byte

func (m text) Append(to []byte) []byte { return append(to, m...) }

// A listener is a Handler that passes on what it hears, and nil for a break.
type listener chan []byte

func (l listener) Disconnected(uint64)          { l <- nil }
func (l listener) Serve(uint64, Purpose, *Conn) {}

func (l listener) Receive(_ uint64, messages [][]byte) error {
	for _, m := range messages {
		l <- m
	}
	return nil
}

// start returns a Transport to which every peer is at the same address.
func start(t *testing.T, peers string) (*Transport, listener) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	secret, heard := chartertest.New("transport", 1).Secret("node"), make(listener, 1000)
	config := charter.MutualTLS(func() *charter.Secret { return secret }, func(charter.Key) error { return nil })
	transport := New(Config{
		Listener: socket, Server: config,
		Identify: func(tls.ConnectionState) (uint64, bool) { return 1, true },
		Locate:   func(uint64) (string, *tls.Config, bool) { return peers, config, peers != "" },
	}, heard, slog.New(slog.DiscardHandler))
	transport.Start()
	t.Cleanup(transport.Close)
	return transport, heard
}

func TestMessagesOfAnySizeArriveInOrderAndThenTheBreak(t *testing.T) {
	receiver, heard := start(t, "")
	sender, _ := start(t, receiver.config.Listener.Addr().String())
	message := func(bit int) text { return bytes.Repeat([]byte{byte(bit)}, 1<<bit+1) }
	for bit := range 22 {
		sender.Send(2, message(bit))
	}
	for bit := range 22 {
		if got := <-heard; !bytes.Equal(got, message(bit)) {
			t.Fatalf("message %d arrived as %d bytes", bit, len(got))
		}
	}
	if sender.Close(); <-heard != nil {
		t.Fatal("a message came in place of the break")
	}
}

func TestTheQueueForAnAbsentPeerIsBounded(t *testing.T) {
	sender, _ := start(t, "")
	sender.Close() // Nothing empties the queue now.
	for range 100 {
		sender.Send(2, make(text, 1<<20))
	}
	size := 0
	for _, p := range sender.link(2).queue.take(nil) {
		size += len(p.frames)
	}
	if size > maxQueueBytes+2<<20 {
		t.Fatalf("%d bytes are waiting", size)
	}
}

func TestALongQueueIsNotCopiedAsItGrows(t *testing.T) {
	var q queue
	var before, after runtime.MemStats
	message := make(text, 1<<20)
	runtime.ReadMemStats(&before)
	for range 8 {
		q.add(message)
	}
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 12<<20 {
		t.Errorf("8 MiB of messages took %d MiB", allocated>>20)
	}
}

func FuzzFramesAreAPrefixOfTheStream(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x02\x01\x00\x00\x00\x00\x00\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		conn := &Conn{reader: bufio.NewReader(bytes.NewReader(stream))}
		var again []byte
		for frame, err := conn.ReadFrame(); err == nil; frame, err = conn.ReadFrame() {
			again = append(binary.BigEndian.AppendUint32(again, uint32(len(frame))), frame...)
		}
		if !bytes.HasPrefix(stream, again) {
			t.Fatalf("%x was read as %x", stream, again)
		}
	})
}
