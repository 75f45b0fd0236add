package courier

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	// turnBytes is what one connection moves before the others get a turn:
	// three full packets.
	turnBytes   = 3 * packetBytes
	packetBytes = 1448
	headerBytes = 52 // IP and TCP, which the cap must pay for too
	// recordOverhead is what TLS adds to each write.
	recordOverhead = 22
	// renewPacingEvery is under the ten seconds after which BBR pauses.
	renewPacingEvery = 8 * time.Second
)

// A terminal is the region's one satellite dish. Connections queue for it a
// turn at a time, first come first served, so each busy peer gets an equal
// share and a small stream waits one round at most.
type terminal struct {
	up, down *rate.Limiter
	heardAt  atomic.Pointer[time.Time]
}

func (t *terminal) heardWithin(age time.Duration) bool {
	at := t.heardAt.Load()
	return at != nil && time.Since(*at) < age
}

func newTerminal(bitsPerSecond int64) *terminal {
	return &terminal{up: newMeter(bitsPerSecond), down: newMeter(bitsPerSecond)}
}

// newMeter lets a quarter of a second that went unused be made up at once. That
// keeps the dish busy through a late timer, or while the next parcel is sealed.
func newMeter(bitsPerSecond int64) *rate.Limiter {
	if bitsPerSecond <= 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	limit := rate.Limit(bitsPerSecond) / 8
	meter := rate.NewLimiter(limit, max(2*withHeaders(turnBytes), int(limit/4)))
	meter.AllowN(time.Now(), meter.Burst()) // Nothing has gone unused yet.
	return meter
}

func withHeaders(bytes int) int { return bytes + (bytes+packetBytes-1)/packetBytes*headerBytes }

// A meteredConn passes through the terminal once it has been attached to it,
// and is closed when its context ends.
type meteredConn struct {
	net.Conn
	ctx      context.Context
	terminal *terminal
	peer     *peer
	// patience bounds each turn of a write, not counting the wait for that turn.
	patience  time.Duration
	renewedAt time.Time
	// retransmitted counts the bytes that were sent again, and have been paid for.
	retransmitted uint64
	// ahead is how many more bytes are paid for without queueing. A call's first words
	// would otherwise wait a round of every busy link at each step.
	ahead atomic.Int64
}

// keepPace renews a capped socket's pacing before it would pause.
func (m *meteredConn) keepPace() {
	conn, isSocket := m.Conn.(syscall.Conn)
	if !isSocket || m.terminal.up.Limit() == rate.Inf || time.Since(m.renewedAt) < renewPacingEvery {
		return
	}
	if socket, err := conn.SyscallConn(); err == nil {
		renewPacing(socket)
	}
	m.renewedAt = time.Now()
}

func (m *meteredConn) pay(meter *rate.Limiter, bytes int) error {
	if m.ahead.Add(-int64(bytes)) < 0 {
		return meter.WaitN(m.ctx, withHeaders(bytes))
	}
	meter.ReserveN(time.Now(), withHeaders(bytes))
	return nil
}

// payForRetransmissions keeps them under the cap too. Above it they would fill the dish's queue,
// which then drops more, and doubles the time that each takes.
func (m *meteredConn) payForRetransmissions(totalBytes uint64) {
	for m.retransmitted < totalBytes {
		packet := min(totalBytes-m.retransmitted, packetBytes)
		m.terminal.up.ReserveN(time.Now(), withHeaders(int(packet)))
		m.retransmitted += packet
	}
}

func (m *meteredConn) Write(data []byte) (written int, err error) {
	for turn := range slices.Chunk(data, turnBytes) {
		if m.terminal != nil {
			m.payForRetransmissions(retransmitted(m.Conn))
			if err := m.pay(m.terminal.up, len(turn)); err != nil {
				return written, err
			}
			m.keepPace()
		}
		if err := m.SetWriteDeadline(time.Now().Add(m.patience)); err != nil {
			return written, err
		}
		n, err := m.Conn.Write(turn)
		written += n
		if m.peer != nil {
			m.peer.sentBytes.Add(uint64(n))
		}
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (m *meteredConn) Read(into []byte) (int, error) {
	n, err := m.Conn.Read(into[:min(len(into), turnBytes)])
	if m.peer != nil {
		m.peer.receivedBytes.Add(uint64(n))
	}
	if m.terminal != nil && err == nil {
		m.terminal.heardAt.Store(new(time.Now()))
		err = m.pay(m.terminal.down, n)
	}
	return n, err
}
