package courier

import (
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
)

const (
	// A node that has been on for less than briefLife may be one that loses its power with each
	// window, and never sees the cut. It saves the frame that is coming at every saveEvery.
	briefLife = 5 * time.Minute
	saveEvery = time.Second
)

// An inbox reads one peer's messages, and keeps the beginning of a frame that is cut off.
// Its file is only a hint, so no failure to read or write that matters. The zero value has none.
type inbox struct {
	begun []byte

	path       string
	briefUntil time.Time
	saved      bool
}

func (c *Courier) inboxDir() string { return filepath.Join(c.config.Dir, "begun") }

func (c *Courier) openInbox(from charter.RegionID) inbox {
	in := inbox{path: filepath.Join(c.inboxDir(), strconv.Itoa(int(from))), briefUntil: c.openedAt.Add(briefLife)}
	if begun, err := os.ReadFile(in.path); err == nil && len(begun) < cargo.MaxFrameBytes {
		in.begun, in.saved = begun, true
	}
	return in
}

// next reads a message, and gives the rest of a frame its beginning.
func (in *inbox) next(from io.Reader) (kind byte, body []byte, err error) {
	if kind, body, err = readHead(from, fromCaller); err != nil {
		return 0, nil, err
	}
	have, isBegun := 0, kind == kindRest
	if isBegun {
		kind, body, have = kindFrame, append(in.begun, body...), len(in.begun)
	}
	for savedAt := time.Now(); have < len(body) && err == nil; {
		var n int
		n, err = io.ReadAtLeast(from, body[have:], 1)
		have += n
		due := err != nil || time.Since(savedAt) >= saveEvery && savedAt.Before(in.briefUntil)
		if due && kind == kindFrame && have > 0 && have < min(len(body), cargo.MaxFrameBytes) {
			in.keep(body[:have:have])
			savedAt, isBegun = time.Now(), true
		}
	}
	if isBegun && (err == nil || have >= cargo.MaxFrameBytes) {
		in.clear()
	}
	return kind, body, err
}

// keep writes over the file in place, so that a power cut leaves what it had of the same frame.
func (in *inbox) keep(begun []byte) {
	in.begun = begun
	if in.path == "" || os.MkdirAll(filepath.Dir(in.path), 0o700) != nil {
		return
	}
	file, err := os.OpenFile(in.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return
	}
	defer file.Close()
	in.saved = true
	if _, err := file.Write(begun); err == nil && file.Truncate(int64(len(begun))) == nil {
		_ = file.Sync()
	}
}

func (in *inbox) clear() {
	if in.saved {
		_ = os.Remove(in.path)
	}
	in.begun, in.saved = nil, false
}
