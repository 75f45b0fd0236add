package httpd

import (
	"cmp"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/internal/limit/fair"
)

// From RFC 9113.
const (
	preface           = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeaderBytes  = 9
	dataFrame         = 0
	headersFrame      = 1
	windowUpdateFrame = 8
	continuationFrame = 9
)

// receiveWindow is how much of its bodies one connection may send before any is read.
const receiveWindow = 1 << 20

// While a write waits, net/http queues its own replies to pings and faulty frames, up to a limit.
const (
	replyBytes = 128
	maxReplies = 10_000
)

// The maps and queues of net/http never shrink. They keep so much for each stream
// and each reply of the most that a connection has ever had at once.
const (
	streamRoomBytes = 256
	replyRoomBytes  = 64
	// ordinaryRoomBytes of that are part of http2Bytes.
	ordinaryRoomBytes = 32 << 10
)

// frames is an HTTP/2 connection as net/http sees it. It counts each stream as a request
// from the frame that opens it, and each body until net/http has let go of it. The Handler
// could not: net/http answers a faulty request itself, from a goroutine that waits for as long
// as the client reads nothing.
type frames struct {
	*lease

	// These belong to whoever reads.
	in      frameScanner
	heads   *fieldChecker
	refusal error
	// These belong to whoever writes.
	out    frameScanner
	opened bool // by the first update, which only widens the protocol's window to ours

	writing atomic.Bool

	mu sync.Mutex
	// awaited is the streams that have yet to reach the Handler. If that lasts, or if
	// there is no stream for long, overdue drops the connection.
	awaited int64
	overdue *time.Timer
	// window is what the client may still send. net/http adds to it whatever it has handed to
	// a Handler or thrown away, so the rest of receiveWindow is what it holds.
	window int64
	// surplus is what net/http has added to the window twice.
	surplus int64
	// replies bounds its queue: it is the frames that came during writes, less those sent since.
	replies int64
	// served is the streams that have reached the Handler, and have yet to end.
	served int64
	// mostStreams and mostReplies are what its maps and queues have grown to.
	mostStreams, mostReplies int64

	unread *fair.Permit[fair.Host]
	closed bool
}

func newFrames(l *lease) *frames {
	c := l.conn
	return &frames{
		lease: l, in: frameScanner{skip: len(preface)}, heads: newFieldChecker(),
		overdue: time.AfterFunc(c.loop.server.idleTime, c.drop), window: receiveWindow,
	}
}

func (f *frames) Read(into []byte) (int, error) {
	n, err := f.lease.Read(into)
	f.in.scan(into[:n], f.received)
	if f.refusal != nil {
		f.conn.drop()
		return 0, f.refusal
	}
	return n, err
}

func (f *frames) Write(data []byte) (int, error) {
	f.writing.Store(true)
	defer f.writing.Store(false)
	f.out.scan(data, f.sent)
	return f.lease.Write(data)
}

// received takes every HEADERS for a new stream. Its number proves nothing, since net/http
// forgets those of malformed streams, and no route takes a trailer.
func (f *frames) received(frame scannedFrame) {
	switch frame.kind {
	case headersFrame:
		f.conn.charge(requestCost)
		f.await()
		fallthrough
	case continuationFrame:
		f.refusal = cmp.Or(f.refusal, f.heads.check(frame))
	case dataFrame:
		f.moveWindow(-int64(frame.length))
	}
	if f.writing.Load() {
		f.moveReplies(1)
	}
	f.conn.charge(frameCost)
}

func (f *frames) sent(frame scannedFrame) {
	f.moveReplies(-1)
	if frame.kind != windowUpdateFrame || frame.stream != 0 {
		return
	}
	if f.opened {
		f.moveWindow(int64(binary.BigEndian.Uint32(frame.payload) &^ reserved))
	}
	f.opened = true
}

// readAfterReset notes bytes that a Handler has read from a stream that has ended. net/http gave
// their room back then, and does so again now, so the client may send that much more for good.
func (f *frames) readAfterReset(bytes int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.surplus += int64(bytes)
}

func (f *frames) moveWindow(by int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.window += by
	f.count()
}

func (f *frames) moveReplies(by int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.replies = min(max(f.replies+by, 0), maxReplies)
	f.mostReplies = max(f.mostReplies, f.replies)
	f.count()
}

// count takes a permit for what net/http now holds of the connection's bodies, replies and queues.
func (f *frames) count() {
	f.releaseUnread()
	// A frame may claim more than the window, but net/http then keeps none of it.
	held := receiveWindow + f.surplus - max(f.window, 0) + f.replies*replyBytes
	held += max(f.mostStreams*streamRoomBytes+f.mostReplies*replyRoomBytes-ordinaryRoomBytes, 0)
	if held > SmallBody && !f.closed {
		f.unread = f.conn.loop.server.unread.Enter(f.conn.host, held, f.conn.drop)
	}
}

func (f *frames) releaseUnread() {
	if f.unread != nil {
		f.conn.loop.server.unread.Leave(f.unread)
		f.unread = nil
	}
}

// await notes that a stream has opened.
func (f *frames) await() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.moveStreams(+1, 0)
	if streams := f.served + f.awaited; streams > f.mostStreams {
		f.mostStreams = streams
		f.count()
	}
}

// arrive notes that a stream has reached the Handler.
func (f *frames) arrive() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.moveStreams(-min(f.awaited, 1), +1)
}

// depart notes that such a stream has ended.
func (f *frames) depart() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.moveStreams(0, -1)
}

// moveStreams changes the counts, and sets the time that the connection has left.
func (f *frames) moveStreams(awaited, served int64) {
	if f.closed {
		return
	}
	wasAwaiting := f.awaited > 0
	f.awaited += awaited
	f.served += served
	f.conn.loop.server.requests.Add(awaited + served)
	f.hold(http2Bytes + (f.awaited+f.served)*streamBytes)
	switch {
	case f.awaited+f.served == 0:
		f.overdue.Reset(f.conn.loop.server.idleTime)
	case f.awaited == 0:
		f.overdue.Stop()
	case !wasAwaiting:
		f.overdue.Reset(headTime)
	}
}

func (f *frames) Close() error {
	f.mu.Lock()
	f.moveStreams(-f.awaited, -f.served)
	f.closed = true
	f.overdue.Stop()
	f.releaseUnread()
	f.mu.Unlock()
	return f.lease.Close()
}
