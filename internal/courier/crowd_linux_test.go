package courier

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/sky"
)

// BenchmarkOneAmongMany runs one real region under the sky. Its 199 peers are light: each shakes hands,
// asks for the region's statement, and gives receipts. One export waits for some of them when the window
// opens. Then each of those is paid again, all at once, on its live link.
//
//	go test ./internal/courier -run NONE -bench OneAmongMany -benchtime 1x -timeout 1h
func BenchmarkOneAmongMany(b *testing.B) {
	if !sky.IsIsolated() {
		again := sky.Isolated(b.Context(), os.Args[1:]...)
		again.Stdout, again.Stderr = os.Stdout, os.Stderr
		check(b, again.Run())
		b.SkipNow()
	}
	for _, bits := range []int64{128_000, 2_000_000} {
		for _, payees := range []int{10, 199} {
			b.Run(fmt.Sprintf("bits=%d,payees=%d", bits, payees), func(b *testing.B) { oneAmongMany(b, bits, payees) })
		}
	}
}

func oneAmongMany(b *testing.B, bits int64, payees int) {
	const regions, longest = 200, 100 * time.Second
	dishes := slices.Repeat([]sky.Dish{{BitsPerSecond: satelliteBits}}, regions)
	dishes[0] = sky.Dish{BitsPerSecond: bits, Loss: 0.01}
	above, err := sky.Launch(dishes)
	check(b, err)
	defer above.Close()
	home := archipelago(b, 1, regions, Config{BitsPerSecond: bits})[0]
	peers := &lightPeers{paid: make(map[charter.RegionID]int)}
	home.config.Via = make(map[string]string)
	for _, region := range home.Network.Charter.Regions[1:] {
		above.SetOpen(int(region.ID), true)
		for _, node := range region.Nodes {
			port := peers.listen(b, home.Network.Regions[region.ID].Nodes[node.ID].TLS[0], region.ID, node.ID)
			home.config.Via[node.Link] = fmt.Sprint(sky.Address(1, int(region.ID)), ":", port)
		}
	}
	for node, c := range home.couriers {
		c.Close()
		home.openCourier(node)
	}
	above.SetOpen(1, true)
	for round, name := range []string{"opening", "live"} {
		began := time.Now()
		for i := range payees {
			home.export(charter.RegionID(regions-i*(regions-1)/payees), 1, noMemo)
		}
		if round == 0 {
			began = time.Now()
			home.setPaused(false)
		}
		var half time.Duration
		for peers.count(round+1) < payees && time.Since(began) < longest {
			if <-time.After(50 * time.Millisecond); peers.count(round+1) < payees/2 {
				half = time.Since(began)
			}
		}
		b.ReportMetric(half.Seconds(), "s-half-"+name)
		b.ReportMetric(time.Since(began).Seconds(), "s-all-"+name)
		b.ReportMetric(float64(payees-peers.count(round+1)), "unpaid-"+name)
	}
	up, down := above.Carried(1)
	b.ReportMetric(float64(up)/1000, "kB-up")
	b.ReportMetric(float64(down)/1000, "kB-down")
	b.ReportMetric(float64(peers.calls.Load()), "calls")
}

// lightPeers stand in for many regions, whose third nodes lead.
type lightPeers struct {
	calls atomic.Int64
	mu    sync.Mutex
	paid  map[charter.RegionID]int // exports that have come
}

func (p *lightPeers) count(exports int) (regions int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, paid := range p.paid {
		if paid >= exports {
			regions++
		}
	}
	return regions
}

func (p *lightPeers) listen(t testing.TB, secret *charter.Secret, region charter.RegionID, node charter.NodeID) (port int) {
	config := charter.MutualTLS(func() *charter.Secret { return secret }, func(charter.Key) error { return nil })
	config.NextProtos = []string{linkProtocol}
	listener, err := (&net.ListenConfig{KeepAlive: 10 * time.Minute}).Listen(context.Background(), "tcp4", ":0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			p.calls.Add(1)
			go p.answer(tls.Server(conn, config), region, node)
		}
	}()
	return listener.Addr().(*net.TCPAddr).Port
}

func (p *lightPeers) answer(conn net.Conn, region charter.RegionID, node charter.NodeID) {
	const leader = 3
	defer conn.Close()
	for {
		kind, body, err := readMessage(conn, fromCaller)
		if err != nil {
			return
		}
		if kind == kindHello {
			greeting, _ := parseHello(body)
			reply := answer{standing: elsewhere, leader: leader}
			if node == leader {
				reply.standing, reply.interests = welcome, slices.Repeat([]interest{sendIt}, len(greeting.offers))
			}
			writeMessage(conn, kindAnswer, reply.encode())
			continue
		}
		if piece, err := cargo.Parse(body); err == nil && piece.Parcel != nil && piece.Parcel.Stream.Destination == region {
			p.mu.Lock()
			p.paid[region] = max(p.paid[region], int(piece.Parcel.Records.End))
			p.mu.Unlock()
		}
		writeMessage(conn, kindReceipt, encodeReceipt(cargo.Delivery{Parcels: 1}))
	}
}
