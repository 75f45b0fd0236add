package logqueue

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// A reader takes nothing until it is resumed.
type reader struct {
	resumed chan struct{}
	lines   []string
}

func (r *reader) Write(text []byte) (int, error) {
	<-r.resumed
	r.lines = append(r.lines, string(text))
	return len(text), nil
}

func TestAStalledReaderCostsOneShortWaitAndIsToldWhatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &reader{resumed: make(chan struct{})}
		w := New(r, func(lines uint64) { fmt.Fprint(r, "dropped ", lines) })
		defer close(w.queue)
		began := time.Now()
		var written []string
		for i := range 1 + queuedLines + 7 {
			written = append(written, fmt.Sprint(i))
			fmt.Fprint(w, i)
		}
		if w.Flush(); time.Since(began) != writeTimeout+flushTimeout {
			t.Errorf("the writes and a flush took %v", time.Since(began))
		}
		close(r.resumed)
		synctest.Wait()
		fmt.Fprint(w, "at once")
		if want := append(written[:1+queuedLines], "dropped 7", "at once"); !slices.Equal(r.lines, want) {
			t.Errorf("it read %d lines, ending with %q", len(r.lines), r.lines[len(r.lines)-3:])
		}
	})
}
