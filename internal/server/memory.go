package server

import (
	"cmp"
	"os"
	"runtime/debug"

	"kestrelsound.coop/islandline/internal/home"
)

// heapPercent of a node's memory is Go's. The rest is for the store's caches and the program.
const heapPercent = 65

// budgetMemory trades memory for fewer collections, each of which shows in the
// slowest payments. GOGC and GOMEMLIMIT override it.
func budgetMemory(config home.Config) {
	if os.Getenv("GOGC") == "" && !config.Small {
		debug.SetGCPercent(400)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryMiB(config) << 20 * heapPercent / 100)
	}
}

func memoryMiB(config home.Config) int64 { return cmp.Or(config.MemoryMiB, 2048) }
