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

// Every address of the network near is this machine's own, and the same one in local
// leads to it through the device. Phones are at 11.a.b.c and call 240.0.0.2. The nodes get
// that at 11.0.0.2 as if from 240.a.b.c, so that their replies take the device too.
var (
	near = netip.MustParsePrefix("11.0.0.1/8")
	mast = netip.MustParseAddr("240.0.0.2")
	// A call to town comes from townsman, unasked, and so takes the same way as a phone's.
	town, townsman = netip.MustParseAddr("240.255.255.3"), netip.MustParseAddr("11.255.255.4")
)

// AcrossTown returns the address at which any program reaches a port of this machine through a Mobile.
func AcrossTown(port string) string { return net.JoinHostPort(town.String(), port) }

const (
	// A delivery runs the receiver's TCP, so one core could not make them all.
	lanes       = 4
	lanePackets = 1 << 16
	// A packet that is held so much longer than it should be is late.
	lateness = 10 * time.Millisecond
)

// ByMobile returns the addresses at which phones reach listeners of this machine through a Mobile.
func ByMobile(addresses []string) (far []string) {
	for _, address := range addresses {
		_, port, _ := net.SplitHostPort(address)
		far = append(far, net.JoinHostPort(mast.String(), port))
	}
	return far
}

// Handset returns the address from which a phone calls one of [ByMobile], given the one that
// it has on loopback. It reports false of any other call.
func Handset(own [4]byte, to netip.Addr) (netip.Addr, bool) {
	own[0] = near.Addr().As4()[0]
	return netip.AddrFrom4(own), to == mast && IsIsolated()
}

// A Mobile plays the network between phones and nodes. It delays and drops their packets,
// and has no limit on its rate.
type Mobile struct {
	device  *os.File
	delay   time.Duration
	loss    float64
	lanes   [lanes]beam
	stop    context.CancelFunc
	running sync.WaitGroup

	all, lost, late atomic.Uint64
}

// NewMobile needs a network namespace with nothing else in it: see [Isolated]. The loss is
// that of each direction.
func NewMobile(roundTrip time.Duration, loss float64) (*Mobile, error) {
	device, err := openDevice()
	if err != nil {
		return nil, fmt.Errorf("making the phones' network device: %w", err)
	}
	ctx, stop := context.WithCancel(context.Background())
	m := &Mobile{device: device, delay: roundTrip / 2, loss: loss, stop: stop}
	for i := range m.lanes {
		m.lanes[i].inFlight = make(chan packet, lanePackets)
		m.running.Go(func() { m.lanes[i].run(ctx, m.deliver) })
	}
	m.running.Go(m.collect)
	return m, nil
}

// Close ends the network.
func (m *Mobile) Close() error {
	m.stop()
	defer m.running.Wait()
	return m.device.Close()
}

// Counts returns how many packets were sent, how many were lost on purpose, and how many
// this process was too busy to deliver on time.
func (m *Mobile) Counts() (all, lost, late uint64) { return m.all.Load(), m.lost.Load(), m.late.Load() }

func (m *Mobile) collect() {
	for data := make([]byte, packetBytes); ; {
		n, err := m.device.Read(data)
		if err != nil {
			return
		}
		if isIPv4 := data[0]>>4 == 4; !isIPv4 {
			continue
		}
		if m.all.Add(1); rand.Float64() < m.loss {
			m.lost.Add(1)
			continue
		}
		// The same 16-bit sums come out, so no checksum changes.
		data[source], data[destination] = data[destination], data[source]
		// A phone's packets keep to one lane, and so to their order.
		select {
		case m.lanes[(data[source+3]^data[destination+3])%lanes].inFlight <- packet{data: slices.Clone(data[:n]), due: time.Now().Add(m.delay)}:
		default:
			m.late.Add(1)
		}
	}
}

func (m *Mobile) deliver(p packet) {
	if time.Since(p.due) > lateness {
		m.late.Add(1)
	}
	inject(m.device, p.data)
}
