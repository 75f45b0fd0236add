package phone

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"kestrelsound.coop/islandline/internal/lab/drill/sky"
)

const (
	// dialPatience is how long Chromium gives a handshake.
	dialPatience = 30 * time.Second
	// reapEvery is the longest that a socket outlives the node's end of it.
	reapEvery = 20 * time.Millisecond
)

// A source is a device's own address on loopback. One address has too few ports
// for a crowd, and a node would take the crowd for one greedy host.
type source [4]byte

func newSource() source {
	return source{127, byte(1 + rand.IntN(254)), byte(rand.IntN(256)), byte(1 + rand.IntN(254))}
}

// A socket is a TCP connection that closes itself if the node hangs up while it rests.
type socket struct {
	conn *net.TCPConn
	fd   int32

	mu                      sync.Mutex
	resting, hungUp, closed bool
}

func openSocket(from source, to netip.AddrPort) (*socket, error) {
	s := new(socket)
	dialer := net.Dialer{KeepAlive: -1, Timeout: dialPatience, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			s.fd = int32(fd)
			sparePorts(int(fd))
		})
	}}
	var local netip.AddrPort
	if to.Addr().Is4() && to.Addr().IsLoopback() {
		local = netip.AddrPortFrom(netip.AddrFrom4(from), 0)
	} else if handset, ok := sky.Handset(from, to.Addr()); ok {
		local = netip.AddrPortFrom(handset, 0)
	}
	var err error
	s.conn, err = dialer.DialTCP(context.Background(), "tcp", local, to)
	return s, err
}

// sparePorts has the kernel choose a socket's port when it connects, and from all of the
// range. A port chosen at bind is lost to every other connection on the machine, and by
// default connect tries every even port before any odd one.
func sparePorts(fd int) {
	const wholeRange = 1 // A lowest port of 1, and no highest.
	// An old kernel refuses these, and is only slower.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, wholeRange)
}

// reserve looks for the node's close first, as Chromium does.
func (s *socket) reserve() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return false
	}
	if nodeHasClosed(s.fd) {
		s.closeLocked()
		return false
	}
	s.resting = false
	return true
}

func nodeHasClosed(fd int32) bool {
	events := [1]unix.PollFd{{Fd: fd, Events: unix.POLLRDHUP}}
	ready, _ := unix.Poll(events[:], 0) // If it fails, the request will find out.
	return ready > 0
}

func (s *socket) rest() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.resting = true
	if s.hungUp {
		s.closeLocked()
	}
}

// noteHangUp leaves a socket that is in use to its reader, who may have a response to finish.
func (s *socket) noteHangUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed || !nodeHasClosed(s.fd) {
		return // The news was of an earlier socket with this number.
	}
	s.hungUp = true
	if s.resting {
		// Closing with the node's last alert unread would be a reset, and spare it a TIME_WAIT.
		var alert [512]byte
		_, _ = unix.Read(int(s.fd), alert[:])
		s.closeLocked()
	}
}

func (s *socket) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closeLocked()
}

func (s *socket) closeLocked() {
	if !s.closed {
		s.closed = true
		s.conn.Close()
	}
}

// A reaper hears of nodes' hang-ups for a whole process, in place of a goroutine for each
// socket. It holds nothing else of a connection, so the rest is freed with its device.
type reaper struct {
	epoll   int
	mu      sync.Mutex
	sockets map[int32]*socket // the latest to have had each file descriptor
}

var theReaper = sync.OnceValues(func() (*reaper, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	r := &reaper{epoll: epoll, sockets: map[int32]*socket{}}
	go r.run()
	return r, nil
})

// watch has the reaper tell the socket when the node hangs up.
func (s *socket) watch() error {
	r, err := theReaper()
	if err != nil {
		return err
	}
	r.mu.Lock()
	r.sockets[s.fd] = s
	r.mu.Unlock()
	return unix.EpollCtl(r.epoll, unix.EPOLL_CTL_ADD, int(s.fd), &unix.EpollEvent{Events: unix.EPOLLRDHUP | unix.EPOLLONESHOT, Fd: s.fd})
}

func (r *reaper) run() {
	// Nodes may close thousands at once. Few are taken at a time, so that phones keep their turn.
	events := make([]unix.EpollEvent, 32)
	for {
		count, _ := unix.EpollWait(r.epoll, events, 0) // Only a signal can make it fail.
		for _, event := range events[:max(count, 0)] {
			r.mu.Lock()
			s := r.sockets[event.Fd]
			r.mu.Unlock()
			s.noteHangUp()
		}
		if count == len(events) {
			time.Sleep(time.Millisecond)
		} else {
			time.Sleep(reapEvery)
		}
	}
}
