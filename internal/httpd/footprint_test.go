package httpd

import (
	"bufio"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"weak"

	"golang.org/x/crypto/chacha20poly1305"

	"kestrelsound.coop/islandline/internal/limit/fair"
)

// adjust changes a Server that has yet to accept anything.
func (p pair) adjust(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
}

// dialLightly returns a connection of which the test keeps only the socket.
func (p pair) dialLightly(protocol string) phone {
	socket, err := net.Dial("tcp", p.ours)
	if err != nil {
		p.t.Fatal(err)
	}
	p.t.Cleanup(func() { socket.Close() })
	socket.SetDeadline(time.Now().Add(Stall / 2))
	conn := tls.Client(socket, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocol}, DynamicRecordSizingDisabled: true})
	return phone{conn, bufio.NewReader(conn)}
}

// A deaf socket gives up as soon as it is answered, and stays open.
type deaf struct{ net.Conn }

func (d deaf) Read(into []byte) (int, error) {
	d.Conn.Read(into[:1])
	return 0, io.ErrClosedPipe
}

func TestWhatAConnectionHoldsIsCounted(t *testing.T) {
	large := strings.Repeat("x", 3500)
	for name, hoard := range map[string]func(pair){
		"idle after a large body": func(p pair) {
			c := p.dialLightly("http/1.1")
			c.send(post(strings.Repeat("x", 100<<10)))
			c.hear()
		},
		"a body that never comes": func(p pair) {
			c := p.dialLightly("http/1.1")
			c.send(strings.TrimSuffix(post("x", "Expect: 100-continue", "A: "+large, "B: "+large), "x"))
			c.hear()
		},
		"a hello with thousands of protocols": func(p pair) {
			offered := append(slices.Repeat([]string{"a"}, 7000), "http/1.1")
			tls.Client(deaf{p.dialLightly("").NetConn()}, &tls.Config{InsecureSkipVerify: true, NextProtos: offered}).Handshake()
		},
		"HTTP/2 with no stream": func(p pair) {
			c := p.dialLightly("h2")
			c.send(preface, frame(settingsFrame, 0, 0, ""), frame(99, 0, 0, strings.Repeat("x", 16<<10)))
			c.ping()
		},
		"streams with large heads": func(p pair) {
			c := p.dialLightly("h2")
			c.send(preface, frame(settingsFrame, 0, 0, ""))
			for n := range 20 {
				c.send(opening(n, "POST", "/", "a", large, "b", large), frame(dataFrame, 0, 2*n+1, "x"))
			}
			c.ping()
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := serve(t, 0, func(_ http.ResponseWriter, r *http.Request) { io.Copy(io.Discard, r.Body) })
			const strangers = 50
			before := heldBytes(t)
			for range strangers {
				hoard(p)
			}
			if each := (heldBytes(t) - before - p.busy.Held()) / strangers; each > 24<<10 {
				t.Errorf("each holds %d bytes that are not counted", each)
			}
			p.connections.EvictAll()
			eventually(t, "the room to be given back", func() bool { return p.busy.Held() == 0 })
		})
	}
}

func TestBusyConnectionsShareTheirRoomAndEvictNoIdlePhone(t *testing.T) {
	const fitting = 4
	const room = fitting * (http2Bytes + streamBytes)
	p := serve(t, 0, echo)
	p.adjust(func() { p.busy = fair.New[fair.Host](room, room) })
	idle := p.dial(p.ours)
	idle.ask("/")
	eventually(t, "the phone to be parked", func() bool { return p.busy.Held() == 0 })
	var all []phone
	for range 3 * fitting {
		c := p.dialHTTP2()
		c.send(opening(0, "POST", "/"))
		c.ping()
		all = append(all, c)
	}
	kept := 0
	for _, c := range all {
		if c.ping() {
			kept++
		}
	}
	if kept == 0 || kept > fitting {
		t.Errorf("%d connections are kept in the room for %d", kept, fitting)
	}
	if heard := idle.ask("/"); !strings.HasPrefix(heard, "200") {
		t.Errorf("the phone heard %s", heard)
	}
}

func TestBusyConnectionsHave320MiBByDefault(t *testing.T) {
	p := serve(t, 0, echo)
	p.busy.Enter(fair.Host{}, 319<<20, func() {})
	p.dialHTTP2().ping()
	if p.Usage().Evictions > 0 {
		t.Fatal("they have less")
	}
	p.busy.Enter(fair.Host{}, 1<<20, func() {})
	if p.Usage().Evictions == 0 {
		t.Error("they have more")
	}
}

// net/http starts its idle timer when a connection's last stream ends, even if that is because it has closed.
func TestAConnectionThatClosesWithAStreamOpenIsFreed(t *testing.T) {
	const strangers = 40
	arrived := make(chan weak.Pointer[conn])
	p := serve(t, 0, func(_ http.ResponseWriter, r *http.Request) {
		arrived <- weak.Make(r.Context().Value(connKey{}).(*conn))
		<-r.Context().Done()
	})
	var closed []weak.Pointer[conn]
	for range strangers {
		c := p.dialHTTP2()
		c.send(opening(0, "GET", "/"))
		closed = append(closed, <-arrived)
		c.NetConn().Close()
	}
	// Go may keep a few timers that have been stopped, and so their connections.
	eventually(t, "any to be freed", func() bool {
		runtime.GC()
		for _, c := range closed {
			if c.Value() == nil {
				return true
			}
		}
		return false
	})
}

func TestHTTP2IsClosedOnceItHasNoStreamForLong(t *testing.T) {
	p := serve(t, 0, func(http.ResponseWriter, *http.Request) {})
	p.adjust(func() { p.idleTime = 100 * time.Millisecond })
	unused, used := p.dialHTTP2(), p.dialHTTP2()
	used.send(opening(0, "GET", "/"))
	for _, c := range []phone{unused, used} {
		if _, err := io.Copy(io.Discard, c.in); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Error("an idle connection is kept")
		}
	}
}

// TLS gathers a whole message of the handshake before it asks whether one is due.
func TestALongHandshakeMessageAfterTheHandshakeEndsTheConnection(t *testing.T) {
	p := serve(t, 0, echo)
	c, secret := p.dialForSecret()
	c.ask("/") // Now only a minute's silence would end it.
	const certificateOf256KiB = "\x0b\x04\x00\x00"
	for n := range 15 {
		c.NetConn().Write(sealRecord(c.ConnectionState().CipherSuite, secret, 1+n, certificateOf256KiB+strings.Repeat("x", 16000)+ofHandshake))
	}
	_, err := c.Read(make([]byte, 1))
	if err != nil && strings.Contains(err.Error(), "remote error") {
		t.Fatalf("the records were badly made: %v", err)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the server waited for the rest")
	}
}

func TestManyEmptyRecordsAtOnceEndTheConnection(t *testing.T) {
	p := serve(t, 0, echo)
	for empty, want := range map[int]string{1: "200 ", 2 * maxEmptyRecords: "nothing"} {
		c, secret := p.dialForSecret()
		c.ask("/") // Its Finished has been read, so the rest come in one read.
		var records []byte
		for n, content := range append(make([]string, empty), get("/unread")) {
			records = append(records, sealRecord(c.ConnectionState().CipherSuite, secret, 1+n, content+ofData)...)
		}
		c.NetConn().Write(records)
		if heard := c.hear(); heard != want {
			t.Errorf("after %d it heard %q", empty, heard)
		}
	}
}

func (p pair) dialForSecret() (_ phone, secret []byte) {
	var secrets strings.Builder
	c := p.dialWith(p.ours, &tls.Config{InsecureSkipVerify: true, KeyLogWriter: &secrets})
	secret, _ = hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(secrets.String())[1])
	return c, secret
}

// A record's content ends with its type.
const ofHandshake, ofData = "\x16", "\x17"

// sealRecord seals the nth record under a secret, as RFC 8446 does.
func sealRecord(suite uint16, secret []byte, n int, content string) []byte {
	derive := func(label string, size byte) []byte {
		info := append([]byte{0, size, byte(len(label))}, label+"\x00"...)
		key, _ := hkdf.Expand(sha256.New, secret, string(info), int(size))
		return key
	}
	block, _ := aes.NewCipher(derive("tls13 key", 16))
	sealer, _ := cipher.NewGCM(block)
	if suite == tls.TLS_CHACHA20_POLY1305_SHA256 { // A processor without AES prefers it.
		sealer, _ = chacha20poly1305.New(derive("tls13 key", chacha20poly1305.KeySize))
	}
	nonce := derive("tls13 iv", 12)
	nonce[11] ^= byte(n)
	header := binary.BigEndian.AppendUint16([]byte("\x17\x03\x03"), uint16(len(content)+sealer.Overhead()))
	return append(header, sealer.Seal(nil, nonce, []byte(content), header)...)
}
