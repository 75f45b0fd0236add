package poller

import (
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"time"
)

// ErrWouldWait means that a socket can do no more until its next Event.
var ErrWouldWait = errors.New("the socket is not ready")

// acceptPause is how long a Source accepts nothing after a failure.
const acceptPause = 10 * time.Millisecond

// A Source accepts sockets, and reports their events. Any goroutine may call Wake and StopAccepting.
type Source interface {
	// Run calls beat at once, and then after any event or Wake, until it returns Stop.
	// Between two calls Go looks at the process's other sockets, so those never starve.
	Run(beat func() Next)
	// Poll is for beat, and never waits. If there may be more, beat must call it again, or return Hurry.
	// The events last until the next call.
	Poll() (events []Event, more bool)
	// Wake is answered by a Poll, so beat must look for its cause after each one.
	Wake()
	// StopAccepting returns once the address is free.
	StopAccepting()
}

// Next is what follows a beat.
type Next int

const (
	Rest Next = iota
	Hurry
	Stop
)

// New takes over listeners, which must share one address.
func New(listeners []net.Listener) Source {
	if source, ok := newKernel(listeners); ok {
		return source
	}
	return newPortable(listeners)
}

// A Token is the name that a socket's owner gives it. It must be less than 1<<63.
type Token uint64

// An Event tells of a change in a socket, of a new socket, or of a failure to accept one. A change
// is told only once, and perhaps after its socket has been closed.
type Event struct {
	Token                      Token
	Readable, Writable, HungUp bool

	Accepted Socket
	From     netip.AddrPort
	Err      error
}

// A Socket never waits. Its methods are called one at a time, and none after Close.
type Socket interface {
	// Read returns less than was asked for only if no more has come. At the end it returns io.EOF.
	Read(into []byte) (int, error)
	// Peek is a Read that leaves the bytes there.
	Peek(into []byte) (int, error)
	// Write returns ErrWouldWait unless it has taken all. The next must then begin with the rest.
	Write(data []byte) (int, error)
	// Watch asks for events, even for what has happened already. It costs nothing if it asks for no more than before.
	Watch(token Token, writable bool) error
	// Age is how long ago the last bytes came, if that is known.
	Age() time.Duration
	// HasHungUp reports whether the peer has closed its end, though its bytes be unread.
	HasHungUp() bool
	CloseWrite()
	// Close resets the connection if bytes are unread, which leaves the kernel nothing to keep.
	Close()
}

// crowds counts the Sources that are keeping a beat.
var crowds atomic.Int32

// Crowded reports whether so many clients are connecting to this process that their sockets are on the beat.
func Crowded() bool { return crowds.Load() > 0 }
