package httpd

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// weigh returns the memory in use once every other goroutine waits. One that ended
// between the collections would leave its buffers in a pool, and they would be weighed too.
func weigh(t testing.TB) (heap, stacks int64) {
	t.Helper()
	eventually(t, "the other goroutines to wait", func() bool { return !isRunning(" [runnable") })
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // Pools are emptied at the second.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc), int64(stats.StackInuse)
}

func heldBytes(t testing.TB) int64 {
	t.Helper()
	heap, stacks := weigh(t)
	return heap + stacks
}

// The server keeps an answer until it has read the rest of the request.
func TestLargeAnswersCountUntilTheirRequestsEnd(t *testing.T) {
	page := make([]byte, hostUnsent/2)
	p := serve(t, 0, func(w http.ResponseWriter, _ *http.Request) { w.Write(page) })
	endless := post(strings.Repeat("x", SmallBody+1))
	for range 3 {
		c := p.dial(p.ours)
		c.send(endless[:len(endless)-1])
		c.hear()
	}
	if p.Usage().Evictions == 0 {
		t.Error("one host is kept three halves of its share")
	}
}

// A field of three bytes is parsed into sixty, and fasthttp's pools would pass that room on.
func TestTinyFieldsLeaveNoMemoryBehind(t *testing.T) {
	fields := strings.Repeat("a:\r\n", 1900)
	const head = "POST /pay HTTP/1.1\r\nHost: r1\r\n"
	const chunked = "Transfer-Encoding: chunked\r\n\r\n0\r\n"
	for name, request := range map[string]string{
		"a head":            head + fields + "\r\n",
		"a bad head":        head + fields + "Content-Length: x\r\n\r\n",
		"a trailer":         head + chunked + fields + "\r\n",
		"an unread trailer": strings.Replace(head, "/pay", "/unread", 1) + chunked + fields + "\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // So what is put in a pool is the next to be taken.
			p := serve(t, 0, echo)
			const strangers = 50
			before := heldBytes(t)
			for range strangers {
				waiting, swelling := p.dial(p.ours), p.dial(p.ours)
				swelling.send(request)
				swelling.hear()
				swelling.Close()
				waiting.send(strings.TrimSuffix(post("x", "Expect: 100-continue"), "x"))
				waiting.hear()
			}
			if each := (heldBytes(t) - before) / strangers; each > 120<<10 {
				t.Errorf("each holds %d bytes", each)
			}
		})
	}
}

// More kinds of frame in HTTP/2.
const resetFrame, settingsFrame, pingFrame = 3, 4, 6

func frame(kind, flags byte, stream int, payload string) string {
	header := binary.BigEndian.AppendUint32(nil, uint32(len(payload))<<8|uint32(kind))
	return string(binary.BigEndian.AppendUint32(append(header, flags), uint32(stream))) + payload
}

// literal is text with its length, as RFC 7541 writes that.
func literal(text string) []byte {
	const long = 127
	length := []byte{byte(min(len(text), long))}
	if len(text) >= long {
		length = binary.AppendUvarint(length, uint64(len(text)-long))
	}
	return append(length, text...)
}

// opening returns the frame that opens the nth stream, with a body to follow.
func opening(n int, method, path string, more ...string) string {
	var block strings.Builder
	fields := append([]string{":method", method, ":scheme", "https", ":path", path}, more...)
	for field := range slices.Chunk(fields, 2) {
		fmt.Fprintf(&block, "\x00%s%s", literal(field[0]), literal(field[1]))
	}
	return frame(headersFrame, endHeaders, 2*n+1, block.String())
}

// dialHTTP2 returns a connection that allows the server to send no byte of any body.
func (p pair) dialHTTP2() phone {
	p.t.Helper()
	c := p.dialWith(p.ours, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
	const noWindow = "\x00\x04\x00\x00\x00\x00"
	c.send(preface, frame(settingsFrame, 0, 0, noWindow))
	return c
}

// await reads frames until one of a kind has come, and reports whether it did.
func (c phone) await(kind byte) bool {
	var header [frameHeaderBytes]byte
	for {
		if _, err := io.ReadFull(c.in, header[:]); err != nil {
			return false
		}
		c.in.Discard(int(binary.BigEndian.Uint32(header[:]) >> 8))
		if header[3] == kind {
			return true
		}
	}
}

func (c phone) ping() bool {
	c.send(frame(pingFrame, 0, 0, "12345678"))
	return c.await(pingFrame)
}

func TestStreamsThatNeverReachTheHandlerCountAsRequests(t *testing.T) {
	for name, open := range map[string]func(n int) string{
		"a forbidden field": func(n int) string { return opening(n, "GET", "/", "te", "x") },
		"OPTIONS *":         func(n int) string { return opening(n, "OPTIONS", "*") },
	} {
		t.Run(name, func(t *testing.T) {
			p := serve(t, 0, echo)
			c := p.dialHTTP2()
			for n := range 100 {
				for _, b := range []byte(open(n)) { // A frame may be cut anywhere.
					c.Write([]byte{b})
				}
			}
			c.ping()
			if counted := p.Usage().Requests; counted != 100 {
				t.Errorf("100 streams count as %d", counted)
			}
			c.Close()
			eventually(t, "the room to be given back", func() bool { return p.Usage().Requests == 0 })
		})
	}
}

// net/http takes a megabyte on each connection, whether or not anything will read it.
func TestBodiesThatNothingIsReadingAreCounted(t *testing.T) {
	const piece, pieces = 16 << 10, 60
	const strangers = 2 * hostUnread / (piece * pieces)
	for name, open := range map[string]string{
		"net/http answers it": opening(0, "POST", "/", "te", "x"),
		"its handler is held": opening(0, "POST", "/"),
	} {
		t.Run(name, func(t *testing.T) {
			p := serve(t, 0, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
			var all []phone
			for range strangers {
				c := p.dialHTTP2()
				c.send(open, strings.Repeat(frame(dataFrame, 0, 1, strings.Repeat("x", piece)), pieces))
				c.ping()
				all = append(all, c)
			}
			kept := 0
			for _, c := range all {
				if c.ping() {
					kept += piece * pieces
				}
				c.Close()
			}
			if kept > hostUnread {
				t.Errorf("one host is kept %d MiB of bodies", kept>>20)
			}
			eventually(t, "the room to be given back", func() bool { return p.unread.Held() == 0 })
		})
	}
}

func TestABodyThatHasBeenReadNoLongerCounts(t *testing.T) {
	p := serve(t, 0, func(w http.ResponseWriter, r *http.Request) {
		n, _ := io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, n)
	})
	only := new(http.Protocols)
	only.SetHTTP2(true)
	transport := &http.Transport{Protocols: only, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	defer transport.CloseIdleConnections()
	const size = 2 * hostUnread
	response, err := (&http.Client{Transport: transport}).Post("https://"+p.ours, "", strings.NewReader(strings.Repeat("x", size)))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if read, _ := io.ReadAll(response.Body); string(read) != fmt.Sprint(size) {
		t.Errorf("of %d bytes the handler read %s", size, read)
	}
	eventually(t, "the room to be given back", func() bool { return p.unread.Held() == 0 })
}

func TestABodyIsNotKeptWhileItsAnswerWaits(t *testing.T) {
	p := serve(t, 0, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/feed" {
			detach(w, r, func(_ context.Context, send func([]byte, time.Duration) error) { _ = send([]byte("beat"), Stall) })
		} else {
			io.WriteString(w, "no")
		}
	})
	const strangers = 20
	for _, path := range []string{"/", "/feed"} {
		before := heldBytes(t)
		for range strangers {
			c := p.dialHTTP2()
			c.send(opening(0, "GET", path))
			c.await(headersFrame)
			c.send(strings.Repeat(frame(dataFrame, 0, 1, strings.Repeat("x", 16<<10)), 60))
			if !c.ping() {
				t.Fatal("the connection has ended")
			}
		}
		if each := (heldBytes(t) - before) / strangers; each > 300<<10 {
			t.Errorf("at %s each holds %d bytes", path, each)
		}
	}
}

func TestTheKernelKeepsLittleForAClientThatReadsNothing(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked to")
	}
	var sent atomic.Int64
	stuck := make(chan struct{})
	p := serve(t, 0, func(w http.ResponseWriter, r *http.Request) {
		detach(w, r, func(_ context.Context, send func([]byte, time.Duration) error) {
			defer close(stuck)
			for piece := make([]byte, 1<<10); send(piece, 200*time.Millisecond) == nil; {
				sent.Add(1 << 10)
			}
		})
	})
	p.dial(p.ours).send(get("/"))
	<-stuck
	if sent.Load() > 512<<10 { // Some of it is in the client's own buffer.
		t.Errorf("it took %d bytes", sent.Load())
	}
}

// net/http resets a stream whose head is malformed, and then still accepts lower numbers.
func TestAMalformedStreamWithAHighNumberHidesNoLaterOnes(t *testing.T) {
	p := serve(t, 0, func(http.ResponseWriter, *http.Request) {})
	c := p.dialHTTP2()
	c.send(opening(1<<29, "GET", "/", "Capital", "x"), opening(0, "GET", "/"))
	c.await(headersFrame)
	for n := range 100 {
		c.send(opening(1+n, "GET", "/", "te", "x"))
	}
	if !c.ping() {
		t.Fatal("the connection has ended")
	}
	if counted := p.Usage().Requests; counted < 100 {
		t.Errorf("100 streams count as %d", counted)
	}
}

// net/http makes a map of the names that a request promises for its trailer, before any Handler sees it.
func TestPromisedTrailersHoldNoMemory(t *testing.T) {
	var names []string
	for n := range 2000 {
		names = append(names, strconv.FormatInt(int64(n), 36))
	}
	promises := []string{"trailer", strings.Join(names, ",")}
	for name, more := range map[string][]string{"net/http answers it": {"te", "x"}, "the handler does": nil} {
		t.Run(name, func(t *testing.T) {
			p := serve(t, 0, func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "no") })
			const streams = 100
			before := heldBytes(t)
			c := p.dialHTTP2()
			for n := range streams {
				c.Write([]byte(opening(n, "GET", "/", slices.Concat(promises, more)...)))
			}
			c.Write([]byte(frame(pingFrame, 0, 0, "12345678")))
			c.await(pingFrame)
			if each := (heldBytes(t) - before) / streams; each > 50<<10 {
				t.Errorf("each holds %d bytes", each)
			}
		})
	}
}

// net/http gives back the window of a body when its stream is reset, and again if the Handler then reads it.
func TestABodyReadAfterItsResetBuysNoUncountedRoom(t *testing.T) {
	const piece, pieces = 16 << 10, 60
	read := make(chan struct{})
	p := serve(t, 0, func(_ http.ResponseWriter, r *http.Request) {
		<-r.Context().Done()
		if r.URL.Path == "/late" {
			<-read
			io.Copy(io.Discard, r.Body)
			read <- struct{}{}
		}
	})
	c := p.dialHTTP2()
	body := func(n int) string {
		return strings.Repeat(frame(dataFrame, 0, 2*n+1, strings.Repeat("x", piece)), pieces)
	}
	const cancel = "\x00\x00\x00\x08"
	c.send(opening(0, "POST", "/late"), body(0), frame(resetFrame, 0, 1, cancel))
	c.ping()
	read <- struct{}{}
	<-read
	c.ping()
	c.send(opening(1, "POST", "/"), body(1))
	if !c.ping() {
		t.Fatal("the connection has ended")
	}
	if counted := p.unread.Held(); counted < piece*pieces {
		t.Errorf("a body of %d bytes counts as %d", piece*pieces, counted)
	}
}

func TestAHeadIsCheckedHoweverItIsFramed(t *testing.T) {
	many := slices.Repeat([]string{"a", "b"}, maxFields)
	for name, head := range map[string]struct {
		fields []string
		taken  bool
	}{
		"as many fields as allowed": {many, true},
		"one more":                  {slices.Concat(many, []string{"a", "b"}), false},
		"a trailer":                 {[]string{"trailer", "a"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := serve(t, 0, func(http.ResponseWriter, *http.Request) {}).dialHTTP2()
			block := opening(0, "GET", "/", head.fields...)[frameHeaderBytes:]
			const padding, priority = "\x02", "\x00\x00\x00\x00\x10"
			for stream := 1; stream <= 3; stream += 2 {
				first := frame(headersFrame, padded|hasPriority, stream, padding+priority+block[:7]+"\x00\x00")
				c.Write([]byte(first + frame(continuationFrame, endHeaders, stream, block[7:])))
				if answered := c.await(headersFrame); answered != head.taken {
					t.Fatalf("stream %d was answered: %v", stream, answered)
				}
			}
		})
	}
}

// net/http queues ten thousand replies of its own for a client that reads nothing.
func TestRepliesThatWaitForAClientAreCounted(t *testing.T) {
	for name, provocation := range map[string]string{
		"pings":  frame(pingFrame, 0, 0, "12345678"),
		"resets": frame(windowUpdateFrame, 0, 1, "\x00\x00\x00\x00"),
	} {
		t.Run(name, func(t *testing.T) {
			p := serve(t, 0, echo)
			const strangers, replies = 8, 9000
			provocations := []byte(strings.Repeat(provocation, replies))
			before := heldBytes(t)
			var all []net.Conn
			for range strangers {
				near, far := net.Pipe() // It has no buffer to take any reply.
				defer near.Close()
				p.accept(far)
				c := tls.Client(near, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
				io.WriteString(c, preface+frame(settingsFrame, 0, 0, ""))
				if _, err := near.Read(make([]byte, 1)); err != nil { // The server's first write has begun.
					t.Fatal(err)
				}
				if _, err := c.Write(provocations); err != nil {
					t.Fatal(err)
				}
				all = append(all, near)
			}
			if each := (heldBytes(t) - before - p.unread.Held()) / strangers; each > 200<<10 {
				t.Errorf("each holds %d bytes that are not counted", each)
			}
			for _, c := range all {
				c.Close()
			}
			eventually(t, "the room to be given back", func() bool { return p.unread.Held() == 0 })
		})
	}
}

// dialPipe returns a connection of HTTP/2 that has no buffer to take any frame.
func (p pair) dialPipe() phone {
	near, far := net.Pipe()
	p.t.Cleanup(func() { near.Close() })
	p.accept(far)
	secured := tls.Client(near, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
	c := phone{secured, bufio.NewReader(secured)}
	c.send(preface + frame(settingsFrame, 0, 0, ""))
	return c
}

// net/http ends a stream after its Handler has returned, from a goroutine that waits for the client.
func TestAStreamCountsUntilItsLastFrameIsTaken(t *testing.T) {
	const streams = 200
	finish := make(chan struct{})
	p := serve(t, 0, func(w http.ResponseWriter, _ *http.Request) {
		http.NewResponseController(w).Flush()
		<-finish
	})
	c := p.dialPipe()
	for n := range streams {
		c.send(opening(n, "GET", "/"))
		c.await(headersFrame)
	}
	c.send(frame(pingFrame, 0, 0, "12345678"))
	if _, err := c.NetConn().Read(make([]byte, 1)); err != nil { // The reply has begun, and all else waits behind it.
		t.Fatal(err)
	}
	close(finish)
	eventually(t, "the handlers to return", func() bool { return !isRunning("httpd.(*Server).serve") })
	if counted := p.Usage().Requests; counted != streams {
		t.Errorf("%d streams count as %d", streams, counted)
	}
	c.NetConn().Close()
	eventually(t, "the room to be given back", func() bool { return p.Usage().Requests == 0 })
}

// isRunning reports whether any goroutine is in a function or a state.
func isRunning(where string) bool {
	stacks := make([]byte, 8<<20)
	return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte(where))
}

// net/http keeps the maps and queues that it has grown for as long as their connection lasts.
func TestWhatABurstLeavesBehindIsCounted(t *testing.T) {
	const strangers, streams = 4, 4000
	var arrived atomic.Int64
	p := serve(t, 0, func(_ http.ResponseWriter, r *http.Request) {
		arrived.Add(1)
		<-r.Context().Done()
	})
	var opens, resets strings.Builder
	for n := range streams {
		opens.WriteString(opening(n, "GET", "/"))
		resets.WriteString(frame(resetFrame, 0, 2*n+1, "\x00\x00\x00\x08"))
	}
	var all []phone
	for range strangers {
		c := p.dialHTTP2()
		c.send(opens.String())
		eventually(t, "the streams to open", func() bool { return arrived.CompareAndSwap(streams, 0) })
		c.send(resets.String())
		eventually(t, "the streams to end", func() bool { return p.Usage().Requests == 0 })
		all = append(all, c)
	}
	eventually(t, "their goroutines to end", func() bool { return !isRunning("runHandler") && !isRunning("CloseNotify") })
	p.wantCounted(all)
}

func TestWhatAQueueOfRepliesLeavesBehindIsCounted(t *testing.T) {
	const strangers, replies = 4, 9000
	p := serve(t, 0, echo)
	var all []phone
	for range strangers {
		c := p.dialPipe()
		c.send(strings.Repeat(frame(pingFrame, 0, 0, "12345678"), replies))
		for range replies {
			c.await(pingFrame)
		}
		all = append(all, c)
	}
	p.wantCounted(all)
}

// wantCounted closes idle connections, and demands that nearly all that this frees had been counted.
// It leaves out stacks: after a burst, the runtime keeps those of ended goroutines, and frees them when it likes.
func (p pair) wantCounted(all []phone) {
	p.t.Helper()
	open, _ := weigh(p.t)
	counted := p.unread.Held()
	for _, c := range all {
		c.NetConn().Close()
	}
	eventually(p.t, "the room to be given back", func() bool { return p.Usage().Connections+p.unread.Held() == 0 })
	closed, _ := weigh(p.t)
	if each := (open - closed - counted) / int64(len(all)); each > 160<<10 {
		p.t.Errorf("each held %d bytes that were not counted", each)
	}
}
