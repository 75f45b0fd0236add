package measure

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

const (
	// SampleEvery is how often a Watch reads each process.
	SampleEvery = 250 * time.Millisecond
	// restPerProcess keeps the sampling of a thousand to about a twentieth of a core.
	restPerProcess = 2 * time.Millisecond
)

// A Watch samples the processor time and memory of processes, which may be
// killed and started again while it runs.
type Watch struct {
	pids []func() []int
	stop chan struct{}

	mu      sync.Mutex
	samples []sample
	seen    map[int]Use // of each pid, when last sampled
}

type sample struct {
	at   record.Time
	uses []Use
	// withheld is how many core-seconds the host has kept from this virtual machine so far.
	withheld float64
}

// A Use is what one process took of the machine.
type Use struct {
	// KernelSeconds are among its CoreSeconds.
	CoreSeconds, KernelSeconds float64
	// PeakRSS is the most memory that it had held by then, in bytes.
	PeakRSS uint64
}

// NewWatch starts watching. Each function returns the ids of processes that are counted as one.
func NewWatch(pids ...func() []int) *Watch {
	w := &Watch{pids: pids, stop: make(chan struct{}), seen: map[int]Use{}}
	go func() {
		for {
			w.sample()
			select {
			case <-time.After(max(SampleEvery, time.Duration(len(pids))*restPerProcess)):
			case <-w.stop:
				return
			}
		}
	}()
	return w
}

// Close stops the sampling.
func (w *Watch) Close() { close(w.stop) }

func (w *Watch) sample() {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := sample{record.Now(), make([]Use, len(w.pids)), withheldSoFar()}
	if len(w.samples) > 0 {
		copy(now.uses, w.samples[len(w.samples)-1].uses)
	}
	for i, pids := range w.pids {
		for _, pid := range pids() {
			w.addUse(&now.uses[i], pid)
		}
	}
	w.samples = append(w.samples, now)
}

// addUse passes over a process that is not running.
func (w *Watch) addUse(use *Use, pid int) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return
	}
	stat, err1 := process.Stat()
	status, err2 := process.NewStatus()
	if errors.Join(err1, err2) == nil {
		now := Use{CoreSeconds: stat.CPUTime(), KernelSeconds: procfs.ProcStat{STime: stat.STime}.CPUTime()}
		use.CoreSeconds += now.CoreSeconds - w.seen[pid].CoreSeconds
		use.KernelSeconds += now.KernelSeconds - w.seen[pid].KernelSeconds
		use.PeakRSS = max(use.PeakRSS, status.VmHWM)
		w.seen[pid] = now
	}
}

// withheldSoFar is zero where the kernel does not say.
func withheldSoFar() float64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := proc.Stat()
	return stat.CPUTotal.Steal
}

// around returns the first samples at or after two times.
func (w *Watch) around(from, until record.Time) (first, last sample) {
	w.sample()
	w.mu.Lock()
	defer w.mu.Unlock()
	near := func(t record.Time) sample {
		i, _ := slices.BinarySearchFunc(w.samples, t, func(s sample, t record.Time) int { return int(s.at - t) })
		return w.samples[min(i, len(w.samples)-1)]
	}
	return near(from), near(until)
}

// Withheld returns the core-seconds that the host kept from the whole machine between two times.
func (w *Watch) Withheld(from, until record.Time) float64 {
	first, last := w.around(from, until)
	return last.withheld - first.withheld
}

// Cores returns how many cores each process kept busy between two times.
func (w *Watch) Cores(from, until record.Time) []float64 {
	return w.rates(from, until, func(u Use) float64 { return u.CoreSeconds })
}

// KernelCores returns how many of those were in the kernel.
func (w *Watch) KernelCores(from, until record.Time) []float64 {
	return w.rates(from, until, func(u Use) float64 { return u.KernelSeconds })
}

func (w *Watch) rates(from, until record.Time, seconds func(Use) float64) []float64 {
	first, last := w.around(from, until)
	cores := make([]float64, len(w.pids))
	for i := range cores {
		if last.at > first.at {
			cores[i] = (seconds(last.uses[i]) - seconds(first.uses[i])) / last.at.Sub(first.at).Seconds()
		}
	}
	return cores
}

// Totals returns what each process has used so far.
func (w *Watch) Totals() []Use {
	w.sample()
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.samples[len(w.samples)-1].uses
}

// Fsync returns the median time to append a page to a file in dir and sync it.
func Fsync(dir string) (time.Duration, error) {
	file, err := os.CreateTemp(dir, "fsync")
	if err != nil {
		return 0, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	times := make([]time.Duration, 51)
	for i := range times {
		start := time.Now()
		if _, err := file.Write(make([]byte, 4096)); err != nil {
			return 0, err
		}
		if err := file.Sync(); err != nil {
			return 0, err
		}
		times[i] = time.Since(start)
	}
	slices.Sort(times)
	return quantile(times, 0.5), nil
}

// DiskBytes returns the size of the files under a directory.
func DiskBytes(dir string) (bytes int64, err error) {
	err = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return err
	})
	return bytes, err
}

// AllowedCores lists the cores that this process may use.
func AllowedCores() (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // On failure the set is empty, and nothing is pinned.
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// Confine keeps every thread of this process, and so all later ones, to cores.
func Confine(cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if failure := unix.SchedSetaffinity(id, &set); failure != unix.ESRCH {
			err = errors.Join(err, failure)
		}
	}
	return err
}
