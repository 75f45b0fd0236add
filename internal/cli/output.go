package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"sync"

	"kestrelsound.coop/islandline/internal/office/describe"
)

// A checkedWriter remembers the first write that failed. Standard output is one, so
// that no command can succeed whose output was lost, whether or not it looked.
type checkedWriter struct {
	to io.Writer

	mu     sync.Mutex
	failed error
}

// Write writes nothing after a failure, so that output has no gap in its middle.
func (w *checkedWriter) Write(text []byte) (written int, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.failed == nil {
		written, w.failed = w.to.Write(text)
	}
	return written, w.failed
}

func (w *checkedWriter) err() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.failed
}

// report prints a result: the value with --json, and otherwise the words. Once it
// has, the orders that were applied so far have been told of, and leave the outbox.
func (s *session) report(value any, format string, args ...any) error {
	if err := s.print(value, fmt.Sprintf(format, args...)); err != nil {
		return err
	}
	s.outbox.ForgetReported()
	return nil
}

func (s *session) print(value any, words string) error {
	if s.JSON {
		return json.NewEncoder(s.stdout).Encode(value)
	}
	_, err := fmt.Fprintln(s.stdout, describe.Harmless(strings.TrimSuffix(words, "\n")))
	return err
}

// fields is a result that has no type of its own.
type fields map[string]any
