package api

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/httpd"
)

const (
	jsonType    = "application/json"
	problemType = "application/problem+json"
	binaryType  = "application/octet-stream"

	smallBody = httpd.SmallBody
)

// readBody returns a body of at most limit bytes.
func (s *Server) readBody(w http.ResponseWriter, r *http.Request, limit int64) (body []byte, err error) {
	size := r.ContentLength
	if size > limit {
		return nil, refuse(client.CodeTooLarge, "the body may have at most %d bytes", limit)
	} else if size < 0 {
		size = limit
	}
	if size > smallBody {
		defer s.arriving.Leave(s.arriving.Enter(httpd.HostOf(r.Context()), size, func() { interrupt(w) }))
	}
	if r.ContentLength >= 0 && size <= smallBody { // A larger one is given memory only as it comes.
		body = make([]byte, size)
		_, err = io.ReadFull(r.Body, body)
	} else {
		body, err = io.ReadAll(http.MaxBytesReader(w, r.Body, limit))
	}
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return nil, refuse(client.CodeTooLarge, "the body may have at most %d bytes", limit)
	} else if err != nil {
		return nil, errCutShort
	}
	return body, nil
}

// holding returns the context in which a request waits for the region. It counts a large
// body until release, and ends early if the room is needed.
func (s *Server) holding(ctx context.Context, body []byte) (_ context.Context, release func()) {
	ctx, cancel := context.WithTimeout(ctx, regionTimeout)
	if len(body) <= smallBody {
		return ctx, cancel
	}
	permit := s.arriving.Enter(httpd.HostOf(ctx), int64(len(body)), cancel)
	return ctx, func() {
		s.arriving.Leave(permit)
		cancel()
	}
}

// interrupt fails whatever a request is waiting on its client for.
func interrupt(w http.ResponseWriter) {
	longAgo := time.Unix(1, 0)
	controller := http.NewResponseController(w)
	controller.SetReadDeadline(longAgo)
	controller.SetWriteDeadline(longAgo)
}

var jsonHeader, binaryHeader = []string{jsonType}, []string{binaryType}

func writeJSON(w http.ResponseWriter, content any) error {
	w.Header()["Content-Type"] = jsonHeader
	json.NewEncoder(w).Encode(content) // It fails only if the client has gone.
	return nil
}

// A streamWriter sends each write at once, and gives the client a fresh allowance of time for it.
type streamWriter struct {
	http.ResponseWriter
	begun bool
}

func (w *streamWriter) Write(data []byte) (int, error) {
	w.begun = true
	controller := http.NewResponseController(w.ResponseWriter)
	controller.SetWriteDeadline(time.Now().Add(httpd.Stall))
	n, err := w.ResponseWriter.Write(data)
	if err != nil {
		return n, err
	}
	return n, controller.Flush()
}

// A streamReader does the same for each read. It also puts off the deadline for
// the answer, which HTTP/2 would enforce while the body is still coming.
type streamReader struct {
	body io.Reader
	w    http.ResponseWriter
}

func (r streamReader) Read(into []byte) (int, error) {
	controller := http.NewResponseController(r.w)
	controller.SetReadDeadline(time.Now().Add(httpd.Stall))
	controller.SetWriteDeadline(time.Time{})
	defer controller.SetReadDeadline(time.Time{})
	return r.body.Read(into)
}

// upload returns the body of an officer's request that streams. It fails once she has left office.
func (s *Server) upload(ctx context.Context, w http.ResponseWriter, r *http.Request) io.Reader {
	return readerFunc(func(into []byte) (int, error) {
		n, err := streamReader{r.Body, w}.Read(into)
		if err := s.stillInOffice(ctx); err != nil {
			return 0, err
		}
		return n, err
	})
}

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(into []byte) (int, error) { return read(into) }

type writerFunc func([]byte) (int, error)

func (write writerFunc) Write(data []byte) (int, error) { return write(data) }

// stream sends what write writes. If that fails part of the way, it breaks the
// connection, so that the client cannot take the part for the whole.
func (s *Server) stream(ctx context.Context, w http.ResponseWriter, write func(io.Writer) error) error {
	w.Header()["Content-Type"] = binaryHeader
	w.Header().Set("Cache-Control", "no-store")
	out := &streamWriter{ResponseWriter: w}
	err := write(writerFunc(func(data []byte) (int, error) {
		if err := s.stillInOffice(ctx); err != nil {
			return 0, err
		}
		return out.Write(data)
	}))
	if err != nil && out.begun {
		s.log.Warn("a stream to a client was cut short", "error", err)
		panic(http.ErrAbortHandler)
	}
	return err
}
