package server

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"kestrelsound.coop/islandline/internal/consensus"
)

// processor describes the cores that this process may use. Go's own count follows its
// affinity and its cgroup, but rounds a quota up, and to two at least.
func processor() consensus.Processor {
	cores := min(runtime.NumCPU(), runtime.GOMAXPROCS(0))
	return consensus.Processor{Cores: min(float64(cores), cgroupQuota(os.DirFS("/"))), Used: processorTime}
}

func processorTime() time.Duration {
	var used unix.Timespec
	unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // Every Linux has this clock.
	return time.Duration(used.Nano())
}

// cgroupQuota returns the least quota, in cores, of this process's version 2 cgroup and
// those above it. It is infinite if there is none.
func cgroupQuota(root fs.FS) float64 {
	least := math.Inf(1)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		group, found := strings.CutPrefix(strings.TrimSpace(line), "0::/")
		if !found {
			continue
		}
		for dir := path.Join("sys/fs/cgroup", group); strings.HasPrefix(dir, "sys/fs/cgroup"); dir = path.Dir(dir) {
			limit, _ := fs.ReadFile(root, dir+"/cpu.max")
			var quota, period float64
			if _, err := fmt.Sscan(string(limit), &quota, &period); err == nil {
				least = min(least, quota/period)
			}
		}
	}
	return least
}
