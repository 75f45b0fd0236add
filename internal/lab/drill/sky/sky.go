// Package sky plays a satellite for real TCP. Packets between regions pass through a TUN
// device, and are queued, delayed and dropped. A dish that is closed drops them without a word.
// A proxy could not do this: it would acknowledge what it was about to lose.
//
// Region a reaches region b at the address 240.a.0.b. The sky delivers that packet to b's
// machine as if from 240.b.0.a, so that the reply is one from b to a.
package sky

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// oneWay is the time from a dish to the satellite, and from there down again.
	oneWay = 300 * time.Millisecond
	// longestQueue is at each dish, in each direction.
	longestQueue = 600 * time.Millisecond
	packetBytes  = 1500
	// skyLateness is a sixth of a round trip.
	skyLateness = 100 * time.Millisecond
)

// local is reserved, and so hides no real machine where the sky shares a network with others.
var local = netip.MustParsePrefix("240.0.0.1/8")

// Address returns where one dish reaches another. Dishes are numbered from 1 to 255.
func Address(from, to int) string { return fmt.Sprintf("240.%d.0.%d", from, to) }

// A Dish is one region's terminal.
type Dish struct {
	BitsPerSecond int64
	// Loss is the chance that a packet is dropped. Between two dishes the worse one counts.
	Loss float64
}

// A Sky carries packets among dishes, which begin closed.
type Sky struct {
	device *os.File
	dishes []*dish
	// relay carries packets from the satellite to the machines of their dishes, if there are several.
	relay   *net.UDPConn
	stop    context.CancelFunc
	running sync.WaitGroup

	delivered, late atomic.Uint64
}

type dish struct {
	Dish
	open     atomic.Bool
	up, down beam
	machine  netip.AddrPort // with a relay
}

// Launch needs a network namespace with nothing else in it: see [Isolated].
func Launch(dishes []Dish) (*Sky, error) {
	device, err := openDevice()
	if err != nil {
		return nil, fmt.Errorf("making the satellite's network device: %w", err)
	}
	s := newSky(device, dishes)
	s.start()
	return s, nil
}

func newSky(device *os.File, dishes []Dish) *Sky {
	s := &Sky{device: device}
	for _, each := range dishes {
		s.dishes = append(s.dishes, &dish{Dish: each})
	}
	return s
}

func (s *Sky) start() {
	var ctx context.Context
	ctx, s.stop = context.WithCancel(context.Background())
	for _, d := range s.dishes {
		d.up.init(d.BitsPerSecond, oneWay)
		d.down.init(d.BitsPerSecond, 0)
		s.running.Go(func() { d.up.run(ctx, s.turnDown) })
		s.running.Go(func() { d.down.run(ctx, s.deliver) })
	}
	s.running.Go(s.collect)
}

// Close ends the sky.
func (s *Sky) Close() error {
	s.stop()
	defer s.running.Wait()
	if s.relay != nil {
		s.relay.Close()
	}
	return s.device.Close()
}

// SetOpen opens or closes a dish's window.
func (s *Sky) SetOpen(number int, open bool) { s.dishes[number-1].open.Store(open) }

// Carried returns the bytes that a dish has sent and received, headers and all.
func (s *Sky) Carried(number int) (up, down uint64) {
	d := s.dishes[number-1]
	return d.up.carried.Load(), d.down.carried.Load()
}

// LateShare returns the share of packets that this process was too busy to deliver on time.
func (s *Sky) LateShare() float64 {
	return float64(s.late.Load()) / float64(max(s.delivered.Load(), 1))
}

type packet struct {
	data     []byte
	from, to *dish
	due      time.Time
}

// Where the addresses are in an IPv4 header.
const source, destination = 12, 16

func (s *Sky) collect() {
	for data := make([]byte, packetBytes); ; {
		n, err := s.device.Read(data)
		if err != nil {
			return
		}
		if p, ok := s.read(data[:n]); ok && p.from.open.Load() {
			p.from.up.send(p)
		}
	}
}

// read copies a packet, unless it is not from one dish to another.
func (s *Sky) read(data []byte) (packet, bool) {
	if isIPv4 := len(data) >= destination+4 && data[0]>>4 == 4; !isIPv4 {
		return packet{}, false
	}
	from, to := int(data[destination+1]), int(data[destination+3])
	if min(from, to) < 1 || max(from, to) > len(s.dishes) {
		return packet{}, false
	}
	return packet{data: slices.Clone(data), from: s.dishes[from-1], to: s.dishes[to-1]}, true
}

// turnRound readdresses a packet for its receiver. The same 16-bit sums come out, so no checksum changes.
func turnRound(data []byte) {
	sender := [4]byte(data[destination:])
	sender[1], sender[3] = sender[3], sender[1]
	copy(data[destination:], data[source:source+4])
	copy(data[source:], sender[:])
}

func (s *Sky) turnDown(p packet) {
	switch {
	case !p.from.open.Load() || !p.to.open.Load() || rand.Float64() < max(p.from.Loss, p.to.Loss):
	case s.relay != nil:
		s.forward(p)
	default:
		p.to.down.send(p)
	}
}

func (s *Sky) deliver(p packet) {
	s.delivered.Add(1)
	s.noteIfLate(p)
	if p.to.open.Load() {
		turnRound(p.data)
		inject(s.device, p.data)
	}
}

func (s *Sky) noteIfLate(p packet) {
	if time.Since(p.due) > skyLateness {
		s.late.Add(1)
	}
}
