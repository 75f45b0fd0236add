package transfer

import (
	"context"
	"fmt"
	"io"

	"kestrelsound.coop/islandline/charter"
)

// mostBreaks lets each node break off once. One that has met corruption says busy from then on.
const mostBreaks = charter.RegionSize

// An Opener asks a region for a stream.
type Opener = func(context.Context) (io.ReadCloser, error)

// A Downloader is [Streams.Download].
type Downloader func(Opener) (io.ReadCloser, error)

// Resume runs work again when it fails because its node broke off, so the work must be safe to repeat.
// It returns why the last download could not be opened, if that is so, and then the work's own error.
func (m *Streams) Resume(work func(Downloader) error) (unanswered, err error) {
	for breaks := 0; ; breaks++ {
		var stream watched
		err = work(func(open Opener) (io.ReadCloser, error) {
			if stream.ReadCloser, unanswered = m.Download(open); unanswered != nil {
				return nil, unanswered
			}
			return &stream, nil
		})
		if err == nil || stream.failure == nil || breaks == mostBreaks || m.Ctx.Err() != nil {
			return unanswered, err
		}
		fmt.Fprintf(m.Stderr, "The node broke off: %v. Asking again.\n", stream.failure)
	}
}

// A watched stream tells its own failures from those of whatever it is copied to.
type watched struct {
	io.ReadCloser
	failure error
}

func (w *watched) Read(into []byte) (int, error) {
	n, err := w.ReadCloser.Read(into)
	if err != nil && err != io.EOF {
		w.failure = err
	}
	return n, err
}

// Close hears the node's next word first. A corrupt file is found at both ends at once, and the reader may be the quicker.
func (w *watched) Close() error {
	if w.failure == nil {
		_, _ = w.Read(make([]byte, 1))
	}
	return w.ReadCloser.Close()
}
