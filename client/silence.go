package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"
)

const (
	// silenceLimit leaves time to find another node within two seconds.
	silenceLimit = 1500 * time.Millisecond
	pulseEvery   = 250 * time.Millisecond
)

var errSilent = errors.New("the node has fallen silent")

// watchedStream is stream for a call that may rightly say nothing for minutes, as while cargo
// is applied. Heartbeats on another connection tell such a node from one that has stopped.
// The call ends once the node has given no sign of life for the limit.
func (c *Client) watchedStream(ctx context.Context, r *request, body io.Reader, limit time.Duration) (io.ReadCloser, error) {
	limit += 2 * c.nodes.roundTrip()
	finding := ctx
	if c.once { // No other node would be asked meanwhile.
		var cancel context.CancelFunc
		finding, cancel = context.WithTimeout(ctx, limit)
		defer cancel()
	}
	n, err := c.findNode(finding)
	if err != nil {
		return nil, err
	}
	ctx, end := context.WithCancelCause(ctx)
	w := &watchdog{limit: limit, life: ctx, end: end}
	w.timer = time.AfterFunc(w.limit, func() {
		if ctx.Err() == nil {
			c.nodes.shun(n)
			end(errSilent)
		}
	})
	go w.takePulse(ctx, n)
	w.answer, err = c.open(ctx, n, n.wires.single, r, body)
	if err != nil {
		end(nil)
		return nil, err
	}
	return w, nil
}

func watchedJSON[Content any](ctx context.Context, c *Client, r *request, body io.Reader, limit time.Duration) (Content, error) {
	answer, err := c.watchedStream(ctx, r, body, limit)
	if err != nil {
		return *new(Content), err
	}
	defer answer.Close()
	text, err := io.ReadAll(io.LimitReader(answer, maxResponse))
	if err != nil {
		return *new(Content), unanswered(r.changes, err)
	}
	return decode[Content](text, r.changes)
}

// A watchdog is the answer to a watched call.
type watchdog struct {
	answer io.ReadCloser
	limit  time.Duration
	timer  *time.Timer
	life   context.Context
	end    context.CancelCauseFunc
}

func (w *watchdog) takePulse(ctx context.Context, n *node) {
	defer w.timer.Stop()
	for sleep(ctx, pulseEvery) {
		if _, _, _, _, err := n.wires.exchange(n.wires.request(ctx, http.MethodGet, "/healthz", nil)); err == nil {
			w.timer.Reset(w.limit)
		}
	}
}

// Read counts the answer's bytes as signs of life, since on a thin line they crowd the heartbeats out.
func (w *watchdog) Read(into []byte) (int, error) {
	n, err := w.answer.Read(into)
	if n > 0 {
		w.timer.Reset(w.limit)
	}
	// A server that is hung up on may still end its answer in good form.
	if err == io.EOF && w.life.Err() != nil {
		err = context.Cause(w.life)
	}
	return n, err
}

func (w *watchdog) Close() error {
	defer w.end(nil)
	return w.answer.Close()
}
