package consensus

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/time/rate"

	"kestrelsound.coop/islandline/internal/consensus/transport"
)

// A snapshot has a connection to itself. It carries the offer, the state in
// chunks, and an empty frame; an empty frame back means that it was restored.
const (
	chunkBytes = 128 << 10
	// snapshotBytesPerSecond leaves the sender's cores and network to its clients.
	snapshotBytesPerSecond = 100 << 20
	chunkTimeout           = 30 * time.Second
	restoreTimeout         = 5 * time.Minute
	transferRetry          = time.Second
)

func (r *Runner) transfer(t Transfer) {
	err := r.sendSnapshot(t)
	if err != nil && r.ctx.Err() == nil {
		r.config.Logger.Warn("a snapshot was not delivered", "to", t.To, "error", err)
		select {
		case <-time.After(transferRetry):
		case <-r.ctx.Done():
		}
	}
	r.step(func(c *Core) { c.Transferred(t, err == nil) })
}

func (r *Runner) sendSnapshot(t Transfer) error {
	conn, err := r.transport.Dial(r.ctx, t.To, forSnapshot)
	if err != nil {
		return err
	}
	defer conn.Close()
	r.machineMu.Lock()
	offer, snapshot, err := r.applier.Snapshot(t)
	r.machineMu.Unlock()
	if err != nil {
		return err
	}
	chunks := bufio.NewWriterSize(chunkWriter{r.ctx, conn, rate.NewLimiter(snapshotBytesPerSecond, 4*chunkBytes)}, chunkBytes)
	if err = conn.WriteFrame(offer); err == nil {
		_, err = snapshot.WriteTo(chunks)
	}
	if err := errors.Join(err, snapshot.Close(), chunks.Flush()); err != nil {
		return err
	}
	conn.SetTimeout(restoreTimeout)
	if err = conn.WriteFrame(nil); err == nil {
		_, err = conn.ReadFrame()
	}
	return err
}

func (r *Runner) receiveSnapshot(from NodeID, conn *transport.Conn) error {
	conn.SetTimeout(chunkTimeout)
	offer, err := conn.ReadFrame()
	if err != nil {
		return err
	}
	if err := r.disk.CheckOffer(offer); err != nil {
		return err
	}
	chunks := &chunkReader{conn: conn}
	r.machineMu.Lock()
	err = r.applier.Restore(offer, chunks)
	r.machineMu.Unlock()
	if err != nil {
		return err
	}
	r.step(func(c *Core) { err = c.Restored(from, offer) })
	if err != nil {
		return err
	}
	// The Machine may have left the end unread. If it left much, it had no need
	// of the snapshot, and the sender learns that from raft.
	if _, err := io.CopyN(io.Discard, chunks, chunkBytes); err != io.EOF {
		return err
	}
	conn.SetTimeout(chunkTimeout)
	return conn.WriteFrame(nil)
}

type chunkWriter struct {
	ctx  context.Context
	conn *transport.Conn
	pace *rate.Limiter
}

func (w chunkWriter) Write(data []byte) (written int, err error) {
	for written < len(data) {
		chunk := data[written:min(written+chunkBytes, len(data))]
		if err := w.pace.WaitN(w.ctx, len(chunk)); err != nil {
			return written, err
		}
		w.conn.SetTimeout(chunkTimeout)
		if err := w.conn.WriteFrame(chunk); err != nil {
			return written, err
		}
		written += len(chunk)
	}
	return written, nil
}

// A chunkReader gives io.EOF only at the true end of a snapshot.
type chunkReader struct {
	conn  *transport.Conn
	chunk []byte
	err   error
}

func (r *chunkReader) Read(into []byte) (int, error) {
	if len(r.chunk) == 0 && r.err == nil {
		r.conn.SetTimeout(chunkTimeout)
		if chunk, err := r.conn.ReadFrame(); err != nil {
			r.err = fmt.Errorf("the snapshot was cut short: %v", err)
		} else if r.chunk = chunk; len(chunk) == 0 {
			r.err = io.EOF
		}
	}
	if len(r.chunk) == 0 {
		return 0, r.err
	}
	n := copy(into, r.chunk)
	r.chunk = r.chunk[n:]
	return n, nil
}
