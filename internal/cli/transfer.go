package cli

import (
	"context"
	"fmt"
	"io"
	"time"
)

// stallTimeouts is how many times --timeout a long transfer may stand still: two minutes by
// default, as for a load of cargo. A busy node serves such work after its payments.
const stallTimeouts = 4

// A transfer is a stream to or from a node. It may take as long as it needs, so long as it moves.
type transfer struct {
	io.ReadCloser
	ctx      context.Context
	cancel   context.CancelCauseFunc
	watchdog *time.Timer
	patience time.Duration
}

func (s *session) newTransfer() *transfer {
	t := &transfer{patience: stallTimeouts * s.Timeout}
	t.ctx, t.cancel = context.WithCancelCause(s.ctx)
	t.watchdog = time.AfterFunc(t.patience, func() { t.cancel(fmt.Errorf("the node has been silent for %v", t.patience)) })
	return t
}

// download returns the stream that open does, which fails once its node falls silent.
func (s *session) download(open func(context.Context) (io.ReadCloser, error)) (_ io.ReadCloser, err error) {
	t := s.newTransfer()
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

// upload has send carry a stream to a node, and fails once that falls silent.
func (s *session) upload(stream io.Reader, send func(context.Context, io.Reader) error) error {
	t := s.newTransfer()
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
