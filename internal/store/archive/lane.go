package archive

import (
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// patience is the longest that a reader waits for a directory. A dead file server never answers at all.
	patience = 3 * time.Second
	// tendingPatience is for each call that makes or checks a copy. It lets syncBytes go at under half a MiB a second.
	tendingPatience = 20 * time.Second
	syncBytes       = 8 << 20
	// callsAtOnce keep one disk busy, and bound the threads that a dead one holds.
	callsAtOnce = 8
)

var errSilent = errors.New("it does not answer")

// A lane carries calls to one directory, any of which may hang. No call goes there by another way.
type lane struct {
	patience time.Duration
	calls    chan struct{}
	overdue  atomic.Int32 // calls that were given up, and have yet to return
}

func newLane(patience time.Duration) *lane {
	return &lane{patience: patience, calls: make(chan struct{}, callsAtOnce)}
}

func (l *lane) isStalled() bool { return l.overdue.Load() > 0 }

// ask gives up on a call that takes too long, and then fails at once until that has returned.
// The call may outlive ask, so it must share no buffer with its caller.
func ask[Answer any](l *lane, call func() (Answer, error)) (none Answer, _ error) {
	if l.isStalled() {
		return none, errSilent
	}
	deadline := time.After(l.patience)
	select {
	case l.calls <- struct{}{}:
	case <-deadline:
		return none, errSilent
	}
	var answer Answer
	var err error
	done := make(chan struct{})
	go func() {
		answer, err = call()
		<-l.calls
		close(done)
	}()
	select {
	case <-done:
		return answer, err
	case <-deadline:
	}
	l.overdue.Add(1)
	go func() {
		<-done
		l.overdue.Add(-1)
	}()
	return none, errSilent
}

// do is ask for a call with no answer.
func (l *lane) do(call func() error) error {
	_, err := ask(l, func() (any, error) { return nil, call() })
	return err
}

// A laneFile makes each of its calls through a lane.
type laneFile struct {
	lane     *lane
	file     vfs.File
	unsynced int
}

func (l *lane) open(call func() (vfs.File, error)) (*laneFile, error) {
	file, err := ask(l, call)
	if err != nil {
		return nil, err
	}
	return &laneFile{lane: l, file: file}, nil
}

func (f *laneFile) ReadAt(into []byte, offset int64) (int, error) {
	data, err := ask(f.lane, func() ([]byte, error) {
		data := make([]byte, len(into))
		n, err := f.file.ReadAt(data, offset)
		if n == len(data) && err == io.EOF {
			err = nil
		}
		return data[:n], err
	})
	return copy(into, data), err
}

// Write syncs as it goes, since a slow drive would take too long over a whole volume.
func (f *laneFile) Write(data []byte) (int, error) {
	data = slices.Clone(data)
	n, err := ask(f.lane, func() (int, error) { return f.file.Write(data) })
	if f.unsynced += n; err == nil && f.unsynced >= syncBytes {
		err = f.Sync()
	}
	return n, err
}

func (f *laneFile) Sync() error {
	f.unsynced = 0
	return f.lane.do(f.file.Sync)
}

// Close leaves the file of a stalled lane to the garbage collector.
func (f *laneFile) Close() error { return f.lane.do(f.file.Close) }
