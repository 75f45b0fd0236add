package node

import (
	"context"
	"encoding/json"
	"os"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
)

const (
	day = 24 * time.Hour
	// The store's growth is judged over a week, which evens out market days.
	growthWindow = 8 * day
	// warningDays is how long a disk may take to arrive by boat.
	warningDays = 30
	// Beyond horizonDays a forecast means nothing.
	horizonDays = 100 * 365
	growthFile  = "growth.json"
)

// growth is the store's size on each of the last few days. It is kept in a file,
// so that a restart does not silence a warning.
type growth struct {
	mu       sync.Mutex
	readings []reading // oldest first
}

type reading struct {
	At    time.Time `json:"at"`
	Bytes uint64    `json:"bytes"`
}

// load starts afresh if the file is missing or damaged.
func (g *growth) load(path string) {
	text, _ := os.ReadFile(path)
	if json.Unmarshal(text, &g.readings) != nil {
		g.readings = nil
	}
}

// note takes a reading if one is due, and then returns what to save. Those that a
// jump of the clock has put out of range are dropped.
func (g *growth) note(now reading) (save []byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.readings = slices.DeleteFunc(g.readings, func(r reading) bool {
		return r.At.After(now.At) || now.At.Sub(r.At) > growthWindow
	})
	if n := len(g.readings); n > 0 && now.At.Sub(g.readings[n-1].At) < day {
		return nil
	}
	g.readings = append(g.readings, now)
	save, _ = json.Marshal(g.readings)
	return save
}

// daysToUse says how long so much room will last, or returns zero for no end in
// sight. Growth over less than a day counts as that of a whole day, so a busy
// minute raises no alarm unless it has itself taken a large share of the room.
func (g *growth) daysToUse(room uint64, now reading) float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.readings) == 0 || now.Bytes <= g.readings[0].Bytes {
		return 0
	}
	oldest := g.readings[0]
	watchedDays := max(now.At.Sub(oldest.At), day).Hours() / 24
	days := float64(room) / float64(now.Bytes-oldest.Bytes) * watchedDays
	if days > horizonDays {
		return 0
	}
	return days
}

func (n *Node) storeSize() reading { return reading{time.Now().Round(0), n.Store.DiskUsage()} }

// noteGrowth waits until the node is ready, since catching up is not growth.
func (n *Node) noteGrowth(context.Context) {
	if !n.runner.Status().Ready {
		return
	}
	if save := n.growth.note(n.storeSize()); save != nil {
		_ = os.WriteFile(n.config.path(growthFile), save, 0o600) // On a full disk, other alarms speak.
	}
}

func (n *Node) disk(logBytes int64) Disk {
	disk := n.config.measureDisk()
	size := n.storeSize()
	disk.Used = size.Bytes + uint64(logBytes)
	if disk.Free > disk.Floor {
		disk.DaysLeft = n.growth.daysToUse(disk.Free-disk.Floor, size)
	}
	return disk
}

func (n *Node) diskAlarms(disk Disk, raise func(code, format string, args ...any)) {
	switch region := n.regionRoom(); {
	case region >= consensus.Full:
		raise("disk_full", "fewer than three nodes have room on their disks, so members' new orders must wait")
	case region == consensus.Low:
		raise("disk_filling", "fewer than three nodes have room to spare on their disks, so imports must wait")
	}
	switch own := disk.room(); {
	case own >= consensus.Full:
		raise("disk_full", "%d MiB of disk is free, and the floor is %d MiB", disk.Free>>20, disk.Floor>>20)
	case own == consensus.Low:
		raise("disk_filling", "%d MiB of disk is free, and the floor is %d MiB", disk.Free>>20, disk.Floor>>20)
	case disk.DaysLeft > 0 && disk.DaysLeft < warningDays:
		raise("disk_filling", "at the recent rate the disk will be full in %.1f days", disk.DaysLeft)
	}
	if disk.room() == consensus.Exhausted && n.runner.Need().Index > 0 {
		raise("disk_full", "catching up needs more room for a copy of the ledger, and will go on when there is")
	}
	if rotten := n.Store.Rotten(); len(rotten) > 0 {
		raise("store_damaged", "%s has rotted, and is mended as soon as a node in reach has a sound copy of the bad part", rotten[0].Name)
	}
	if damage := n.Store.Damage(); damage != nil {
		raise("store_damaged", "the store is mended as soon as the nodes in reach can read the bad part, and kept until it is safe to fetch another: %v", damage.Err)
	}
}
