package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"sync"
	"unicode"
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
	s.forgetReported()
	return nil
}

func (s *session) forgetReported() {
	for _, saved := range s.unreported {
		_ = saved.discard() // One that stays is only sent again, and gets the same answer.
	}
	s.unreported = nil
}

func (s *session) forgetRefused() {
	if s.untold {
		return
	}
	for _, saved := range s.refused {
		_ = saved.discard() // One that stays is only refused again.
	}
	s.refused = nil
}

func (s *session) print(value any, words string) error {
	if s.JSON {
		return json.NewEncoder(s.stdout).Encode(value)
	}
	_, err := fmt.Fprintln(s.stdout, harmless(strings.TrimSuffix(words, "\n")))
	return err
}

// directionMarks are part of ordinary Hebrew and Arabic text. Unlike overrides, they can do no more than a letter of those scripts.
const directionMarks = "\u200e\u200f\u061c"

// oneLine makes a stranger's text safe to print within a line. A memo from another
// region is kept as it came, and could otherwise drive a terminal or forge a line.
func oneLine(text string) string {
	return strings.Map(func(r rune) rune {
		if strings.ContainsRune(directionMarks, r) {
			return r
		}
		if unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp) {
			return unicode.ReplacementChar
		}
		return r
	}, text)
}

// harmless is oneLine for each line of a text. All words go through it, since any may
// quote a node, a drive or another region.
func harmless(text string) string {
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		lines[i] = oneLine(line)
	}
	return strings.Join(lines, "\n")
}
