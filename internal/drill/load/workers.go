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
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/drill/record"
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
	Phones  Phones
	// Patience bounds a scan, a payment and a home screen, each.
	Patience time.Duration
	Tills    []record.Account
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
	cues    *gob.Encoder
	reports *gob.Decoder
	// spent is the processor time that it has reported.
	spent time.Duration
}

// workers are all that a crowd has started.
type workers struct {
	mu  sync.Mutex
	all []*worker
}

// hire starts a worker for each job, and waits until all are ready.
func (c *Crowd) hire(jobs []job) ([]*worker, error) {
	// Each may take twice its share, since the collector's work comes in bursts.
	cores := min(max(2, 2*runtime.GOMAXPROCS(0)/len(jobs)), runtime.GOMAXPROCS(0))
	hired := make([]*worker, len(jobs))
	var starting errgroup.Group
	for i, j := range jobs {
		starting.Go(func() (err error) {
			hired[i], err = c.startWorker(cores)
			if err != nil {
				return err
			}
			_, err = c.ask(hired[i], j)
			return err
		})
	}
	return hired, starting.Wait()
}

func (c *Crowd) jobFor(spec Spec, patience time.Duration) job {
	text, err := json.Marshal(c.charter)
	if err != nil {
		panic(err) // A charter is read from JSON.
	}
	return job{
		Charter: text, Region: spec.Region, Nodes: c.regions[spec.Region].client.Load().Nodes(),
		Members: c.Members(spec.Region), Phones: *spec.Phones, Patience: patience,
	}
}

func (c *Crowd) startWorker(cores int) (*worker, error) {
	process := exec.Command("/proc/self/exe")
	process.Env = append(os.Environ(), workerVariable+"=1", fmt.Sprint("GOMAXPROCS=", cores), "GOGC=200")
	process.Stderr = os.Stderr
	input, err1 := process.StdinPipe()
	output, err2 := process.StdoutPipe()
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	if err := process.Start(); err != nil {
		return nil, err
	}
	w := &worker{process: process, input: input, cues: gob.NewEncoder(input), reports: gob.NewDecoder(bufio.NewReader(output))}
	c.workers.mu.Lock()
	defer c.workers.mu.Unlock()
	c.workers.all = append(c.workers.all, w)
	return w, nil
}

// ask sends a job or a cue, and adds the report that answers it to the record.
func (c *Crowd) ask(w *worker, message any) (*record.Record, error) {
	report := new(record.Record)
	if err := errors.Join(w.cues.Encode(message), report.Decode(w.reports), w.reports.Decode(&w.spent)); err != nil {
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
