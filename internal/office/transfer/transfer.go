// Package transfer carries long streams, such as backups, and gives up only on one that has stalled.
package transfer

import (
	"context"
	"fmt"
	"io"
	"time"

	"kestrelsound.coop/islandline/internal/office"
)

// Streams gives each transfer the office's timeout.
type Streams struct {
	*office.Office
}

// NewStreams reads nothing yet.
func NewStreams(o *office.Office) *Streams {
	return &Streams{Office: o}
}

// StallTimeouts is how many times --timeout a long transfer may stand still: two minutes by
// default, as for a load of cargo. A busy node serves such work after its payments.
const StallTimeouts = 4

// A transfer is a stream to or from a node. It may take as long as it needs, so long as it moves.
type transfer struct {
	io.ReadCloser
	ctx      context.Context
	cancel   context.CancelCauseFunc
	watchdog *time.Timer
	patience time.Duration
}

func (m *Streams) newTransfer() *transfer {
	t := &transfer{patience: StallTimeouts * m.Timeout}
	t.ctx, t.cancel = context.WithCancelCause(m.Ctx)
	t.watchdog = time.AfterFunc(t.patience, func() { t.cancel(fmt.Errorf("the node has been silent for %v", t.patience)) })
	return t
}

// Download returns the stream that open does, which fails once its node falls silent.
func (m *Streams) Download(open func(context.Context) (io.ReadCloser, error)) (_ io.ReadCloser, err error) {
	t := m.newTransfer()
	t.ReadCloser, err = open(t.ctx)
	if err != nil {
		defer t.stop()
		return nil, t.explain(err)
	}
	t.watchdog.Stop()
	return incoming{t}, nil
}

// An incoming transfer is watched only while it is read. The time between is the drive's, however slow.
type incoming struct{ *transfer }

func (in incoming) Read(into []byte) (int, error) {
	defer in.watchdog.Stop()
	return in.transfer.Read(into)
}

// Upload has send carry a stream to a node, and fails once that falls silent.
func (m *Streams) Upload(stream io.Reader, send func(context.Context, io.Reader) error) error {
	t := m.newTransfer()
	defer t.stop()
	t.ReadCloser = io.NopCloser(stream)
	return t.explain(send(t.ctx, t))
}

func (t *transfer) Read(into []byte) (int, error) {
	t.watchdog.Reset(t.patience)
	n, err := t.ReadCloser.Read(into)
	return n, t.explain(err)
}

func (t *transfer) Close() error {
	defer t.stop()
	return t.ReadCloser.Close()
}

func (t *transfer) stop() {
	t.watchdog.Stop()
	t.cancel(nil)
}

func (t *transfer) explain(err error) error {
	if err != nil && err != io.EOF && t.ctx.Err() != nil {
		return context.Cause(t.ctx)
	}
	return err
}
