package client

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"
)

// A server that is hung up on may end its answer in good form, before the transport notices.
func TestAStreamThatWasGivenUpOnNeverEndsAsIfItWereWhole(t *testing.T) {
	for _, givenUpFor := range []error{nil, errSilent} {
		life, end := context.WithCancelCause(t.Context())
		w := &watchdog{answer: io.NopCloser(strings.NewReader("half")), limit: time.Hour, life: life, end: end}
		w.timer = time.NewTimer(w.limit)
		if givenUpFor != nil {
			end(givenUpFor)
		}
		if _, err := io.ReadAll(w); !errors.Is(err, givenUpFor) {
			t.Errorf("it ended with %v, want %v", err, givenUpFor)
		}
		w.Close()
	}
}
