package scenario

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
)

const (
	// memoryLimit is what the manual tells an operator to plan on.
	memoryLimit = 2 << 30
	// besiegers is how many connections an attack keeps open. At a megabyte each they would pass the limit.
	besiegers = 3000
	// horde is nearly as many as a node admits.
	horde = 15_000
	// longestWait is how long one party may keep another from paying. The judge allows a whole region as much.
	longestWait = 12 * time.Second
)

// An attack is what a stranger sends on each of many connections, from which nothing is ever read.
type attack struct {
	name     string
	protocol string // within TLS, or "" for bare bytes to every port
	bytes    []byte
}

func attacks() []attack {
	megabyte := strings.Repeat("x", 1<<20-1)
	post := "POST /v1/batches HTTP/1.1\r\nHost: x\r\nContent-Type: application/octet-stream\r\nContent-Length: 1048576\r\n\r\n"
	return []attack{
		{"handshakes that never end", "", []byte("\x16\x03\x01\x40\x00\x01\x00\xff\xff" + megabyte[:16000])},
		{"heads that never end", "http/1.1", []byte("GET /v1/charter HTTP/1.1\r\nHost: x\r\nX: " + megabyte)},
		{"bodies that lack their last byte", "http/1.1", []byte(post + megabyte)},
		{"requests whose answers are never read", "http/1.1", bytes.Repeat([]byte("GET /openapi.json HTTP/1.1\r\nHost: x\r\n\r\n"), 200)},
		{"streams whose answers are never read", "h2", streams(250, func(s stream) { s.open("GET", "/openapi.json") })},
		{"streams with a forbidden field", "h2", streams(250, func(s stream) { s.open("GET", "/", "te", "x") })},
		{"streams that are reset at once", "h2", streams(2000, func(s stream) {
			s.open("GET", "/v1/charter")
			rig.Must(s.WriteRSTStream(s.id, http2.ErrCodeCancel))
		})},
		{"streams with large heads and stalled bodies", "h2", streams(250, func(s stream) {
			s.open("POST", "/v1/orders", "x", megabyte[:3500], "y", megabyte[:3500])
			s.send(1000)
		})},
		{"bodies that no route reads", "h2", streams(1, func(s stream) {
			s.open("POST", "/nowhere")
			s.send(1000 << 10)
		})},
	}
}

// A stream writes the frames of one HTTP/2 request.
type stream struct {
	*http2.Framer
	id uint32
}

// streams returns all that a client sends to open some streams, having left the node no room to answer.
func streams(count uint32, write func(stream)) []byte {
	wire := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(wire, nil)
	rig.Must(framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	rig.Must(framer.WriteSettingsAck())
	for i := range count {
		write(stream{framer, 2*i + 1})
	}
	return wire.Bytes()
}

func (s stream) open(method, path string, more ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	fields := append([]string{":method", method, ":scheme", "https", ":authority", "x", ":path", path}, more...)
	for i := 0; i < len(fields); i += 2 {
		rig.Must(encoder.WriteField(hpack.HeaderField{Name: fields[i], Value: fields[i+1], Sensitive: true}))
	}
	rig.Must(s.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: method == "GET"}))
}

func (s stream) send(size int) {
	for ; size > 0; size -= 16 << 10 {
		rig.Must(s.WriteData(s.id, false, make([]byte, min(size, 16<<10))))
	}
}

// siege has strangers at 64 addresses make a node hold all that they can, in one way after another and
// then in all at once. It must stay within its memory, and take a newly connected member's payments.
func siege(t *trial) {
	r := t.Regions()[0]
	t.trade(100)
	m := r.Leader()
	lay := func(name string, connections int, span time.Duration, some ...attack) {
		t.harm(r, record.Fault{What: fmt.Sprintf("strangers send %d %s", m.Node, name), Tries: []int{promise.Hostile}}, func() {
			defer besiege(m, connections, some)()
			v := t.crowd.Visit(r)
			slowest := slowestOf(span, func() bool {
				m.HangUp()
				return paysAt(v, crowd.Pick(v.Rand, v.Town.Rich), m)
			})
			peak := m.PeakMemory()
			t.say("%s has held %d MiB, and its slowest payment took %v", m.Name, peak>>20, slowest.Round(time.Millisecond))
			t.Record.Expect(promise.Hostile, m.Running(), "sent %s, %s stopped: %s", name, m.Name, m.LastWords())
			t.Record.Expect(promise.Hostile, peak < memoryLimit, "sent %s, %s had held %d MiB", name, m.Name, peak>>20)
			t.Record.Expect(promise.Hostile, slowest < longestWait, "sent %s, %s took no payment of a member's in %v", name, m.Name, longestWait)
		})
	}
	for _, one := range attacks() {
		lay(one.name, besiegers, 6*time.Second, one)
	}
	lay("all of those", horde, 20*time.Second, attacks()...)
	t.finish()
}

// slowestOf repeats an errand for a while, and returns the longest that it took. One that fails took too long.
func slowestOf(span time.Duration, errand func() bool) (slowest time.Duration) {
	for until := time.Now().Add(span); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		began := time.Now()
		if !errand() {
			slowest = max(slowest, longestWait)
		}
		slowest = max(slowest, time.Since(began))
	}
	return slowest
}

// besiege opens the connections, and holds them until it is stopped.
func besiege(m *rig.Machine, connections int, attacks []attack) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var holding sync.WaitGroup
	// Too many handshakes at once would only be shed, and so hold nothing.
	greeting := make(chan struct{}, 64)
	for i := range connections {
		a, target := attacks[i%len(attacks)], m.API()
		if a.protocol == "" {
			target = m.Ports()[i/len(attacks)%len(m.Ports())]
		}
		holding.Go(func() {
			greeting <- struct{}{}
			conn, err := dialAsStranger(ctx, byte(1+i%64), target, a.protocol)
			<-greeting
			if err == nil {
				_, _ = conn.Write(a.bytes) // The node may hang up.
			}
		})
	}
	return func() {
		cancel()
		holding.Wait()
	}
}

// dialAsStranger connects from an address that no member has. The connection ends with the context.
func dialAsStranger(ctx context.Context, host byte, target, protocol string) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 3, 0, host)}}
	conn, err := dialer.DialContext(ctx, "tcp", target)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() {
		_ = conn.(*net.TCPConn).SetLinger(0) // or the kernel would go on sending
		conn.Close()
	})
	if protocol == "" {
		return conn, nil
	}
	secure := tls.Client(conn, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocol}, CurvePreferences: []tls.CurveID{tls.X25519}})
	return secure, secure.HandshakeContext(ctx)
}
