package courier

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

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
	for _, loss := range []float64{0, 0.01} {
		for _, limit := range []int64{0, satelliteBits} {
			b.Run(fmt.Sprintf("loss=%v,cap=%d", loss, limit), func(b *testing.B) { drainOverSatellite(b, loss, limit) })
		}
	}
}

func drainOverSatellite(b *testing.B, loss float64, limit int64) {
	const backlog = 300_000 // Long memos make that 20 MB, without the wait for millions of orders.
	launchSatellite(b, loss)
	islands := archipelago(b, 2, 2, Config{BitsPerSecond: limit, Via: make(map[string]string)})
	for _, i := range islands {
		for _, node := range i.Network.Charter.Region(i.ID).Nodes {
			port := firstLinkPort + 10*int(i.ID) + int(node.ID)
			i.config.Listen, i.config.Via[node.Link] = fmt.Sprint("198.18.0.1:", port), fmt.Sprint("198.18.0.2:", port)
			i.couriers[node.ID].Close()
			i.openCourier(node.ID)
		}
	}
	home, away := islands[0], islands[1]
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
	b.ReportMetric(100*float64(8*taken.Bytes)/b.Elapsed().Seconds()/satelliteBits, "%-of-link")
	b.ReportMetric(float64(taken.Bytes)/1e6, "MB")
	b.ReportMetric(float64(taken.Duplicates), "duplicates")
}

// launchSatellite makes every packet for 198.18.0.2 come back from there, so
// that a call to that address reaches 198.18.0.1 by way of the sky.
func launchSatellite(b *testing.B, loss float64) {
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
	go orbit(sky, loss)
}

type packet struct {
	data    []byte
	arrives time.Time
}

// orbit is the satellite. Each direction has its own queue and rate.
func orbit(sky *os.File, loss float64) {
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
		busyUntil[beam] = now.Add(queued + time.Duration(8*n)*time.Second/satelliteBits)
		if rand.Float64() >= loss {
			beams[beam] <- packet{data[:n], busyUntil[beam].Add(satelliteDelay)}
		}
	}
}
