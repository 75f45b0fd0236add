package node_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

const floor = 1 << 30

// disks are what a region's nodes are told of their free room.
type disks struct {
	*testing.T
	region *nodetest.Region
	free   [6]atomic.Uint64
}

func pretendDisks(t *testing.T, region *nodetest.Region) *disks {
	return pretendDisksWithFloor(t, region, floor)
}

func pretendDisksWithFloor(t *testing.T, region *nodetest.Region, floorBytes uint64) *disks {
	d := &disks{T: t, region: region}
	region.StopAll()
	for id, config := range region.Configs {
		d.free[id].Store(100 * floor)
		config.FloorBytes = floorBytes
		config.DiskUsage = func(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{AvailBytes: d.free[id].Load()}, nil }
		region.Configs[id] = config
	}
	region.StartAll()
	return d
}

// leave gives some nodes so many bytes, and waits until all act on the room that the region then has.
func (d *disks) leave(bytes uint64, want consensus.Room, ids ...charter.NodeID) {
	d.Helper()
	for _, id := range ids {
		d.free[id].Store(bytes)
	}
	for _, n := range d.region.Nodes {
		nodetest.Eventually(d, "the news of the disks", func(context.Context) bool {
			own, region := n.Rooms()
			return region == want && (own == consensus.Ample) == (d.free[n.ID()].Load() >= floor*3/2)
		})
	}
}

func warns(n *node.Node, code, words string) bool {
	return slices.ContainsFunc(n.Status().Alarms, func(alarm node.Alarm) bool {
		return alarm.Code == code && strings.Contains(alarm.Text, words)
	})
}

func TestAFullRegionTurnsAwayOnlyMembersNewOrdersAndResumesByItself(t *testing.T) {
	region := village(t)
	disks := pretendDisks(t, region)
	disks.leave(floor-1, consensus.Ample, 1, 2)
	paid := pay(region, 1, 2, 300)
	region.Submit(paid)
	if !warns(region.Nodes[1], "disk_full", "floor") || len(region.Nodes[3].Status().Alarms) > 0 {
		t.Errorf("with two disks full, the alarms are %v and %v", region.Nodes[1].Status().Alarms, region.Nodes[3].Status().Alarms)
	}
	stolen := region.Network.Secret("stolen").Key()
	region.Do(3, order.AddKey{Key: stolen}, region.Member(3))

	disks.leave(floor-1, consensus.Full, 3)
	region.StopAll()
	region.StartAll()
	disks.leave(floor-1, consensus.Full)
	waiting := pay(region, 1, 2, 5)
	for _, through := range region.Nodes {
		answers := nodetest.Patient(through).Submit(nodetest.Patience(t), waiting, paid)
		if answers[0].Err != ingress.ErrDiskFull || !answers[1].Replayed || answers[1].Receipt.Balance != 700 {
			t.Errorf("node %d answers a new order and a retry with %+v", through.ID(), answers)
		}
		wantBalance(t, through, 1, 700)
	}
	region.Do(3, order.RevokeKey{Key: stolen}, region.Member(3))
	region.Do(charter.Treasury, order.Freeze{Account: 3, Frozen: true}, region.Network.Regions[1].Registrars[0])

	disks.leave(100*floor, consensus.Ample, 2)
	if answer := region.Submit(waiting); answer.Err != nil || answer.Replayed {
		t.Errorf("with room again, the order got %+v", answer)
	}
}

func TestImportsStopBeforePaymentsAndOutcomesDo(t *testing.T) {
	home := village(t)
	away := nodetest.Found(t, home.Network, 2)
	away.Populate(1, 1000)
	home.Do(1, order.Pay{To: charter.Address{Region: 2, Account: 99}, Amount: 20}, home.Member(1))
	carry(t, home, away, certificate.Exports)
	away.Do(1, order.Pay{To: charter.Address{Region: 1, Account: 1}, Amount: 100}, away.Member(1))
	disks := pretendDisks(t, home)

	disks.leave(floor, consensus.Low, 1, 2, 3)
	if _, err := home.Nodes[5].Import(nodetest.Patience(t), cut(t, away, home, certificate.Exports)); !errors.Is(err, ingress.ErrDiskFull) {
		t.Errorf("the import got %v", err)
	}
	if !warns(home.Nodes[5], "disk_filling", "imports") || home.Nodes[1].HasSpareRoom() || !home.Nodes[5].HasSpareRoom() {
		t.Errorf("the alarms are %v", home.Nodes[5].Status().Alarms)
	}
	carry(t, away, home, certificate.Controls)
	home.Submit(pay(home, 1, 2, 1))
	wantBalance(t, home.Any().Node, 1, 999)

	disks.leave(100*floor, consensus.Ample, 1)
	carry(t, away, home, certificate.Exports)
	wantBalance(t, home.Any().Node, 1, 1099)
}

func TestANodeWarnsLongBeforeItsDiskIsLow(t *testing.T) {
	region := village(t)
	region.StopAll()
	// The store was empty a day ago, and there is room for it to grow as much ten times more.
	config := region.Configs[1]
	config.FloorBytes = 1
	var free atomic.Uint64
	free.Store(floor)
	config.DiskUsage = func(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{AvailBytes: free.Load()}, nil }
	region.Configs[1] = config
	if err := config.PretendEmptyADayAgo(); err != nil {
		t.Fatal(err)
	}
	region.StartAll()
	free.Store(10 * region.Nodes[1].Store.DiskUsage())
	if !warns(region.Nodes[1], "disk_filling", "days") {
		t.Errorf("the status is %+v", region.Nodes[1].Status())
	}
}

func TestASnapshotThatWouldFillTheDiskWaitsForRoom(t *testing.T) {
	region, _ := agedVillage(t)
	region.Stop(1)
	config := region.Configs[1]
	var roomy atomic.Bool
	config.FloorBytes = floor
	config.DiskUsage = func(dir string) (vfs.DiskUsage, error) {
		incoming, _ := os.ReadDir(filepath.Join(dir, "store", "copy"))
		switch {
		case roomy.Load():
			return vfs.DiskUsage{AvailBytes: 100 * floor}, nil
		case len(incoming) > 0: // The first of the snapshot's tables takes all the room.
			return vfs.DiskUsage{}, nil
		}
		return vfs.DiskUsage{AvailBytes: 2 * floor}, nil
	}
	region.Configs[1] = config
	if err := os.RemoveAll(config.DataDir); err != nil {
		t.Fatal(err)
	}
	cramped := region.Start(1)
	nodetest.Eventually(t, "the alarm", func(context.Context) bool { return warns(cramped, "disk_full", "copy of the ledger") })
	roomy.Store(true)
	wantBalance(t, cramped, 1, 200)
}

func TestOldVolumesTakeNoneOfTheRoomThatMembersNeed(t *testing.T) {
	region := withTinyVolumes(village(t))
	d := pretendDisks(t, region)
	region.Submit(pay(region, 1, 2, 300))
	awaitSeal(t, region)
	bare := region.Nodes[1]
	give := func() error {
		file, err := region.Nodes[2].Store.OpenVolume(1)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		return bare.ReceiveVolume(1, file)
	}

	d.leave(floor*5/4, consensus.Ample, 1)
	allow := region.LoseVolumes(1)
	if err := give(); !errors.Is(err, node.ErrNoRoom) || !warns(bare, "disk_filling", "volumes that it lacks") {
		t.Errorf("a refill got %v, and the alarms are %v", err, bare.Status().Alarms)
	}
	d.leave(floor*3/2, consensus.Ample, 1)
	if err := give(); err != nil {
		t.Errorf("with room, a refill got %v", err)
	}
	allow()
	d.leave(2*floor, consensus.Ample, 1)
	nodetest.Eventually(t, "the rest to be fetched", func(context.Context) bool { return !bare.Incomplete() })
}
