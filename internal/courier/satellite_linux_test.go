package courier

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/store"
)

const (
	satelliteBits  = 2_000_000
	satelliteDelay = 300 * time.Millisecond // each way
	satelliteQueue = 600 * time.Millisecond
	firstLinkPort  = 7000 // plus ten for each region, plus the node
)

// BenchmarkSatellite drains a backlog over real TCP, whose packets are slowed,
// delayed and dropped as a satellite's are. It needs a network of its own:
//
//	sudo unshare --net go test ./internal/courier -run NONE -bench Satellite -benchtime 1x -timeout 1h
func BenchmarkSatellite(b *testing.B) {
	for _, loss := range []float64{0, 0.01, 0.03} {
		for _, limit := range []int64{0, satelliteBits, 2 * satelliteBits} {
			b.Run(fmt.Sprintf("loss=%v,cap=%d", loss, limit), func(b *testing.B) { drainOverSatellite(b, loss, limit) })
		}
	}
}

func drainOverSatellite(b *testing.B, loss float64, limit int64) {
	const backlog = 300_000 // Long memos make that 20 MB, without the wait for millions of orders.
	uplink := launchSatellite(b, loss)
	home, away := pairBySatellite(b, limit)
	home.export(away.ID, backlog, func() string { return randomMemo() + randomMemo() + randomMemo() + randomMemo() })

	b.ResetTimer()
	window(true, home, away)
	away.await("the first credit", func(view *store.View) bool { return view.Balance(1) > purse })
	b.ReportMetric(b.Elapsed().Seconds(), "s-to-first-credit")
	for balance := charter.Amount(purse); balance < purse+backlog; {
		before := balance
		away.await("more credits", func(view *store.View) bool { balance = view.Balance(1); return balance > before })
	}
	taken := away.taken()
	share := func(bytes uint64) float64 { return 100 * float64(8*bytes) / b.Elapsed().Seconds() / satelliteBits }
	b.ReportMetric(share(taken.Bytes), "%-of-link")
	b.ReportMetric(share(uplink.headers.Load()), "%-headers")
	b.ReportMetric(share(uplink.payload.Load()-taken.Bytes), "%-tls-and-resent")
	b.ReportMetric(100*time.Duration(uplink.idleLater.Load()).Seconds()/b.Elapsed().Seconds(), "%-idle-after-start")
	b.ReportMetric(float64(taken.Bytes)/1e6, "MB")
	b.ReportMetric(float64(taken.Duplicates), "duplicates")
}

// BenchmarkBrokenLine drains three full parcels over a line that keeps being cut,
// at one peer's share of a terminal that 39 are using. Run it as the one above.
func BenchmarkBrokenLine(b *testing.B) {
	const backlog, share, longest = 3 * certificate.MaxRecords, satelliteBits / 39, 3 * time.Minute
	for _, period := range []time.Duration{4 * time.Second, 8 * time.Second, time.Hour} {
		b.Run(fmt.Sprint("every=", period), func(b *testing.B) {
			launchSatellite(b, 0)
			home, away := pairBySatellite(b, share)
			home.export(away.ID, backlog, randomMemo)
			b.ResetTimer()
			cutEvery(period, home, away)
			window(true, home, away)
			for away.balance() < purse+backlog && b.Elapsed() < longest {
				<-time.After(100 * time.Millisecond)
			}
			b.ReportMetric(float64(away.balance()-purse)/b.Elapsed().Seconds(), "credits/s")
		})
	}
}

func pairBySatellite(b *testing.B, limit int64) (home, away *island) {
	islands := archipelago(b, 2, 2, Config{BitsPerSecond: limit, Via: make(map[string]string)})
	for _, i := range islands {
		for _, node := range i.Network.Charter.Region(i.ID).Nodes {
			port := firstLinkPort + 10*int(i.ID) + int(node.ID)
			i.config.Listen, i.config.Via[node.Link] = fmt.Sprint("198.18.0.1:", port), fmt.Sprint("198.18.0.2:", port)
			i.couriers[node.ID].Close()
			i.openCourier(node.ID)
		}
	}
	return islands[0], islands[1]
}

// launchSatellite makes every packet for 198.18.0.2 come back from there, so
// that a call to that address reaches 198.18.0.1 by way of the sky.
func launchSatellite(b *testing.B, loss float64) *usage {
	interfaces, err := net.Interfaces()
	if err != nil || slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&(net.FlagUp|net.FlagLoopback) == net.FlagUp }) {
		b.Skip("run this under unshare --net")
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	check(b, err)
	request, err := unix.NewIfreq("sky")
	check(b, err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	check(b, unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	sky := os.NewFile(uintptr(fd), "sky")
	b.Cleanup(func() { sky.Close() })
	check(b, exec.Command("sh", "-ec", "ip link set lo up; ip address add 198.18.0.1/24 dev sky; ip link set sky up").Run())
	uplink := new(usage)
	go orbit(sky, loss, uplink)
	return uplink
}

// A usage says where the time of the beam that carries the backlog goes.
type usage struct {
	headers, payload atomic.Uint64
	idleLater        atomic.Int64 // once slow start is over
}

func (u *usage) add(data []byte, idle time.Duration) {
	const slowStartBytes = 512 << 10
	header := 20 + 4*int(data[32]>>4)
	u.headers.Add(uint64(header))
	if u.payload.Add(uint64(len(data)-header)) > slowStartBytes {
		u.idleLater.Add(int64(idle))
	}
}

type packet struct {
	data    []byte
	arrives time.Time
}

// orbit is the satellite. Each direction has its own queue and rate.
func orbit(sky *os.File, loss float64, uplink *usage) {
	var beams [2]chan packet
	var busyUntil [2]time.Time
	for i := range beams {
		beams[i] = make(chan packet, 1<<14)
		defer close(beams[i])
		go func() {
			for p := range beams[i] {
				<-time.After(time.Until(p.arrives))
				sky.Write(p.data)
			}
		}()
	}
	for {
		data := make([]byte, 1500)
		n, err := sky.Read(data)
		if err != nil {
			return
		} else if data[0] != 0x45 {
			continue // Not plain IPv4.
		}
		data[15], data[19] = data[19], data[15] // Swapping addresses keeps the checksums.
		beam, now := 0, time.Now()
		from, to := binary.BigEndian.Uint16(data[20:]), binary.BigEndian.Uint16(data[22:])
		if from/10 == firstLinkPort/10+2 || to/10 == firstLinkPort/10+1 {
			beam = 1
		}
		queued := max(0, busyUntil[beam].Sub(now))
		if queued > satelliteQueue {
			continue
		}
		if beam == 0 {
			uplink.add(data[:n], max(0, now.Sub(busyUntil[beam])))
		}
		busyUntil[beam] = now.Add(queued + time.Duration(8*n)*time.Second/satelliteBits)
		if rand.Float64() >= loss {
			beams[beam] <- packet{data[:n], busyUntil[beam].Add(satelliteDelay)}
		}
	}
}
