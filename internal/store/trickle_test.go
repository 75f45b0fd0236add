package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A sink is a file system whose files take anything at once, and keep nothing.
type sink struct{ vfs.FS }

type sinkFile struct{ vfs.File }

func (sink) Create(string, vfs.DiskWriteCategory) (vfs.File, error) { return sinkFile{}, nil }
func (sinkFile) Write(data []byte) (int, error)                     { return len(data), nil }

func tricklingDisk() *disk {
	return &disk{stopped: make(chan struct{}), trickle: trickle{least: Full.sizes().trickle}}
}

// writeTable writes as Pebble does, and returns how long the fake clock ran.
func writeTable(on *disk, mib int) time.Duration {
	table := check(files{sink{}, on}.Create("1.sst", vfs.WriteCategoryUnspecified))
	block, start := make([]byte, 4<<10), time.Now()
	for range mib << 20 / len(block) {
		check(table.Write(block))
	}
	return time.Since(start)
}

func TestFlushesAreSpreadOverMostOfTheTimeBetweenThemAtAnyRate(t *testing.T) {
	for _, every := range []time.Duration{time.Second, time.Second / 4, time.Second / 16} {
		synctest.Test(t, func(t *testing.T) {
			disk := tricklingDisk()
			var took time.Duration
			for range 80 {
				took = writeTable(disk, 32)
				time.Sleep(every - took)
			}
			if took < every/2 || took >= every {
				t.Errorf("with a flush every %v, the last took %v", every, took)
			}
			time.Sleep(time.Minute)
			if took := writeTable(disk, 32); took < time.Second {
				t.Errorf("after a rest, one took %v", took)
			}
		})
	}
}

func TestNoTableWaitsOnceTheStoreHasStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := tricklingDisk()
		disk.stop(ErrClosed)
		if took := writeTable(disk, 32); took != 0 {
			t.Errorf("it waited %v", took)
		}
	})
}

func TestTablesStopTricklingBeforeApplyWouldWaitForThem(t *testing.T) {
	config := configOn(vfs.NewMem())
	config.Memory = Full
	s := check(Open(config))
	defer s.Close()
	unfinished := make(chan struct{})
	defer close(unfinished)
	waitsWith := func(flushes int) bool {
		for len(s.flushes.running) < flushes {
			s.flushes.running = append(s.flushes.running, flush{done: unfinished})
		}
		must(s.keepUp())
		s.disk.trickle.book(1 << 40) // The next turn is a second or so away.
		return s.disk.trickle.book(1) > 0
	}
	if !waitsWith(1) {
		t.Error("tables did not trickle during one flush")
	}
	if waitsWith(Full.sizes().backlog - 1) {
		t.Error("they still did with the backlog nearly full")
	}
}
