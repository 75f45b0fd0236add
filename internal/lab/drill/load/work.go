package load

import (
	"bufio"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/phone"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// linger is how long a worker that has finished keeps its phones' connections, for the
// nodes to close. They close idle ones after a minute.
const linger = 70 * time.Second

// A collection stops a worker's timers for some milliseconds. The ballast is never touched, and
// so takes no memory, but it leaves room for the garbage of some 10,000 phones between two.
const ballastBytes = 128 << 20

// A shift is a worker's own view of its job.
type shift struct {
	job
	// Crowd has the members' keys and the worker's record, and no clients.
	*Crowd
	site     *phone.Site
	phones   sync.WaitGroup
	counters []*counter
	// charters maps the hash of each charter seen to what a CharterRead says of it.
	charters sync.Map
}

// WorkIfAsked never returns in a process that a crowd started to play phones or tills.
// A program that may do so must call it first.
func WorkIfAsked() {
	if os.Getenv(workerVariable) == "" {
		return
	}
	signal.Ignore(os.Interrupt) // The drill has it too, and ends its workers in good order.
	// A blocking read would hold on to the worker's core, until the runtime noticed.
	_ = syscall.SetNonblock(syscall.Stdin, true)
	input := os.NewFile(uintptr(syscall.Stdin), "cues")
	if err := work(gob.NewDecoder(input), bufio.NewWriter(os.Stdout)); !errors.Is(err, io.EOF) {
		fmt.Fprintln(os.Stderr, "drill worker:", err)
		os.Exit(2)
	}
	os.Exit(0)
}

func work(cues *gob.Decoder, output *bufio.Writer) error {
	ctx := context.Background()
	ballast := make([]byte, ballastBytes)
	s, err := newShift(cues)
	if err != nil {
		return err
	}
	if err := s.install(ctx); err != nil {
		return err
	}
	if err := s.openTills(ctx); err != nil {
		return err
	}
	if err := s.startProfile(); err != nil {
		return err
	}
	reports := gob.NewEncoder(output)
	for next := (cue{}); ; {
		if next.Phone != nil {
			e := *next.Phone
			s.phones.Add(1)
			time.AfterFunc(e.Due.Sub(record.Now()), func() {
				defer s.phones.Done()
				s.visit(ctx, e)
			})
		} else if err := errors.Join(s.report(ctx, next, reports), output.Flush()); err != nil {
			return err
		}
		if next.Last {
			runtime.KeepAlive(ballast)
			ballast = nil
			debug.FreeOSMemory()
			time.AfterFunc(linger, func() { os.Exit(0) })
		}
		next = cue{}
		if err := cues.Decode(&next); err != nil {
			return err
		}
	}
}

func newShift(cues *gob.Decoder) (*shift, error) {
	s := new(shift)
	if err := cues.Decode(&s.job); err != nil {
		return nil, err
	}
	network := new(charter.Charter)
	if err := json.Unmarshal(s.Charter, network); err != nil {
		return nil, err
	}
	s.Crowd = NewCrowd(network, new(record.Recorder))
	s.regions[s.Region] = &community{secrets: make([]atomic.Pointer[charter.Secret], 1+s.job.Members), roll: s.Roll}
	s.site = phone.NewSite(network, s.Region, s.Nodes)
	return s, nil
}

// install keeps trying, since the last load may have left the region in a jam.
func (s *shift) install(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, openingPatience)
	defer cancel()
	for {
		err := s.site.Install(ctx)
		if err == nil || !sleep(ctx, time.Second) {
			return err
		}
	}
}

// report sends what has been recorded since the last one, and the processor time used so far.
func (s *shift) report(ctx context.Context, asked cue, reports *gob.Encoder) error {
	if asked.Last {
		s.phones.Wait()
		if err := s.endProfile(); err != nil {
			return err
		}
	}
	inParallel(len(s.counters), len(s.counters), func(i int) { s.counters[i].report(ctx, asked) })
	var usage syscall.Rusage
	return errors.Join(
		syscall.Getrusage(syscall.RUSAGE_SELF, &usage),
		s.recorder.Take().Encode(reports),
		reports.Encode(time.Duration(usage.Utime.Nano()+usage.Stime.Nano())),
	)
}
