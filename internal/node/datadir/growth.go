package datadir

import (
	"encoding/json"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	day = 24 * time.Hour
	// The store's growth is judged over a week, which evens out market days.
	growthWindow = 8 * day
	// Beyond horizonDays a forecast means nothing.
	horizonDays = 100 * 365
	growthFile  = "growth.json"
)

// Growth is the store's size on each of the last few days. It is kept in a file,
// so that a restart does not silence a warning.
type Growth struct {
	path     string
	mu       sync.Mutex
	readings []reading // oldest first
}

type reading struct {
	At    time.Time `json:"at"`
	Bytes uint64    `json:"bytes"`
}

func readingOf(storeBytes uint64) reading { return reading{time.Now().Round(0), storeBytes} }

// LoadGrowth returns what earlier runs have recorded.
func (d Dir) LoadGrowth() *Growth {
	g := &Growth{path: d.file(growthFile)}
	g.load(g.path)
	return g
}

// Record takes the store's present size, and saves it if a reading is due.
func (g *Growth) Record(storeBytes uint64) {
	if save := g.note(readingOf(storeBytes)); save != nil {
		_ = os.WriteFile(g.path, save, 0o600) // On a full disk, other alarms speak.
	}
}

// DaysLeft says how long a store of this size will take to reach the floor. It returns zero
// if that is not in sight, or has happened.
func (g *Growth) DaysLeft(space Space, storeBytes uint64) float64 {
	if space.Free <= space.Floor {
		return 0
	}
	return g.daysToUse(space.Free-space.Floor, readingOf(storeBytes))
}

// load starts afresh if the file is missing or damaged.
func (g *Growth) load(path string) {
	text, _ := os.ReadFile(path)
	if json.Unmarshal(text, &g.readings) != nil {
		g.readings = nil
	}
}

// note takes a reading if one is due, and then returns what to save. Those that a
// jump of the clock has put out of range are dropped.
func (g *Growth) note(now reading) (save []byte) {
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
func (g *Growth) daysToUse(room uint64, now reading) float64 {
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
