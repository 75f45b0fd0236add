package sky

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
)

// relayBuffer holds a second of what twenty dishes of 2 Mbit/s can take, if the system allows so much.
const relayBuffer = 5 << 20

// Join plays this machine's part of a sky that spans several, with every dish open. Each machine
// has the beams of its own dishes, and packets pass between them by UDP. So a firewall that shuts
// the port closes those dishes. Machines has an address for each dish.
//
// Unlike [Launch], it adds its device to the machine's own network.
func Join(dishes []Dish, machines []netip.AddrPort, port int) (*Sky, error) {
	relay, err := net.ListenUDP("udp4", &net.UDPAddr{Port: port})
	if err != nil {
		return nil, err
	}
	_ = relay.SetReadBuffer(relayBuffer) // A smaller one only loses more.
	device, err := makeDevice(false)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("making the satellite's network device: %w", err), relay.Close())
	}
	s := newSky(device, dishes)
	s.relay = relay
	for i, d := range s.dishes {
		d.machine = machines[i]
		d.open.Store(true)
	}
	s.start()
	s.running.Go(s.receive)
	return s, nil
}

func (s *Sky) forward(p packet) {
	s.noteIfLate(p)
	_, _ = s.relay.WriteToUDPAddrPort(p.data, p.to.machine) // It is one more lost packet.
}

// receive takes a packet only from the machine of the dish that sent it.
func (s *Sky) receive() {
	for data := make([]byte, packetBytes); ; {
		n, sender, err := s.relay.ReadFromUDPAddrPort(data)
		if err != nil {
			return
		}
		if p, ok := s.read(data[:n]); ok && sender == p.from.machine {
			p.to.down.send(p)
		}
	}
}
