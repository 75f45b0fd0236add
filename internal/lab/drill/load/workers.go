package load

import (
	"bufio"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/lab/drill/sky"
)

// Phones and tills need more sockets than one process may open, so they run in workers:
// copies of this program, which read a job and then cues, and write reports.

// workerVariable marks a worker's environment.
const workerVariable = "DRILL_WORKER"

// A job is what a worker is told first. It answers with a report once its tills are live.
type job struct {
	Charter []byte // JSON
	Region  charter.RegionID
	Nodes   []string
	Members int
	Roll    *record.Roll
	Phones  Phones
	Mobile  bool
	Tills   []record.Account
	// Profile, if set, begins the names of the files that its profiles go to.
	Profile string
}

// A cue either starts a Phone, or asks for a report.
type cue struct {
	Phone *errand
	// Last asks for the report only once every phone is done, and every till has the
	// line that it is Owed, or has stopped getting any.
	Last bool
	Owed map[record.Account]uint64
	// Early means that the tills close while others may still pay them.
	Early bool
}

// A worker is the drill's end of one.
type worker struct {
	process *exec.Cmd
	input   io.Closer
	writing sync.Mutex // Several runs may hand sales to the same tills.
	cues    *gob.Encoder
	unsent  *bufio.Writer // under cues
	reports *gob.Decoder
	// spent is the processor time that it has reported.
	spent time.Duration
}

// tell queues a job or a cue, for flush to send.
func (w *worker) tell(message any) error {
	w.writing.Lock()
	defer w.writing.Unlock()
	return w.cues.Encode(message)
}

func (w *worker) flush() error {
	w.writing.Lock()
	defer w.writing.Unlock()
	return w.unsent.Flush()
}

// workers are all that a crowd has started.
type workers struct {
	mu  sync.Mutex
	all []*worker
}

// hire starts a worker for each job, and waits until all are ready.
func (c *Crowd) hire(jobs []job) ([]*worker, error) {
	if c.ProfileDir != "" {
		jobs[0].Profile = filepath.Join(c.ProfileDir, "phones")
		if jobs[0].Tills != nil {
			jobs[0].Profile = filepath.Join(c.ProfileDir, "tills")
		}
	}
	hired := make([]*worker, len(jobs))
	var starting errgroup.Group
	for i, j := range jobs {
		starting.Go(func() (err error) {
			hired[i], err = c.startWorker()
			if err != nil {
				return err
			}
			_, err = c.ask(hired[i], j)
			return err
		})
	}
	return hired, starting.Wait()
}

func (c *Crowd) jobFor(spec Spec) job {
	text, err := json.Marshal(c.charter)
	if err != nil {
		panic(err) // A charter is read from JSON.
	}
	nodes := c.regions[spec.Region].client.Load().Nodes()
	if c.Mobile {
		nodes = sky.ByMobile(nodes)
	}
	return job{Charter: text, Region: spec.Region, Nodes: nodes, Members: c.Members(spec.Region), Roll: c.regions[spec.Region].roll, Phones: *spec.Phones, Mobile: c.Mobile}
}

// startWorker gives a worker one core. Waking a second thread for each answer would cost a
// fifth of all that it spends.
func (c *Crowd) startWorker() (*worker, error) {
	process := exec.Command("/proc/self/exe")
	process.Env = append(os.Environ(), workerVariable+"=1", "GOMAXPROCS=1", "GOGC=200")
	process.Stderr = os.Stderr
	input, err1 := process.StdinPipe()
	output, err2 := process.StdoutPipe()
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	if err := startWithSlack(process); err != nil {
		return nil, err
	}
	w := &worker{process: process, input: input, unsent: bufio.NewWriter(input), reports: gob.NewDecoder(bufio.NewReader(output))}
	w.cues = gob.NewEncoder(w.unsent)
	c.workers.mu.Lock()
	defer c.workers.mu.Unlock()
	c.workers.all = append(c.workers.all, w)
	return w, nil
}

// startWithSlack lets the kernel end a process's sleeps a little late. Go's monitor thread
// would otherwise wake every 20 µs, which on a virtual machine is a quarter of a worker's cost.
// The setting is inherited from the thread that starts it.
func startWithSlack(process *exec.Cmd) error {
	const slack = 500 * time.Microsecond
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) // Without it a worker only costs more.
	defer unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0)            // Zero restores the default.
	return process.Start()
}

// ask sends a job or a cue, and adds the report that answers it to the record.
func (c *Crowd) ask(w *worker, message any) (*record.Record, error) {
	report := new(record.Record)
	if err := errors.Join(w.tell(message), w.flush(), report.Decode(w.reports), w.reports.Decode(&w.spent)); err != nil {
		return report, fmt.Errorf("a process that plays phones or tills has failed: %w", err)
	}
	c.recorder.Merge(report)
	return report, nil
}

// askAll returns the workers' reports. A worker that fails is an incident.
func (c *Crowd) askAll(asked []*worker, message cue) []*record.Record {
	reports := make([]*record.Record, len(asked))
	inParallel(len(asked), len(asked), func(i int) {
		var err error
		reports[i], err = c.ask(asked[i], message)
		if err != nil {
			c.recorder.AddIncident(err.Error())
		}
	})
	return reports
}

// PIDs returns the ids of this process and of its workers.
func (c *Crowd) PIDs() []int {
	c.workers.mu.Lock()
	defer c.workers.mu.Unlock()
	pids := []int{os.Getpid()}
	for _, w := range c.workers.all {
		pids = append(pids, w.process.Process.Pid)
	}
	return pids
}

// PhonesSpent returns the processor time that the phones of finished runs took.
func (c *Crowd) PhonesSpent() time.Duration { return time.Duration(c.phonesSpent.Load()) }

// dismiss ends every worker. Each exits when its input does, even if the drill has died.
func (w *workers) dismiss() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, one := range w.all {
		one.input.Close()
		_ = one.process.Process.Kill() // It may be in the middle of a long wait.
		_ = one.process.Wait()
	}
	w.all = nil
}
