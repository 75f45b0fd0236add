package localnet

import (
	"bytes"
	"io"
	"time"
)

// A delayLine writes bytes late and in order, as a long wire does. The delay does not
// limit how much is on the way.
type delayLine struct {
	to io.Writer
	// last is closed once all that was delayed has been written. It may be nil.
	last chan struct{}
}

func (l *delayLine) write(data []byte, delay time.Duration) error {
	if delay == 0 {
		l.flush()
		_, err := l.to.Write(data)
		return err
	}
	data = bytes.Clone(data)
	before := l.last
	written := make(chan struct{})
	l.last = written
	time.AfterFunc(delay, func() {
		defer close(written)
		if before != nil {
			<-before
		}
		l.to.Write(data) // If that end is broken, its reader closes both.
	})
	return nil
}

func (l *delayLine) flush() {
	if l.last != nil {
		<-l.last
		l.last = nil
	}
}
