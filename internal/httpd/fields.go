package httpd

import (
	"errors"

	"golang.org/x/net/http2/hpack"
)

// From RFC 9113.
const (
	endHeaders  = 0x04
	padded      = 0x08
	hasPriority = 0x20

	priorityBytes    = 5
	headerTableBytes = 4 << 10
)

var (
	errManyFields = errors.New("the request has too many fields")
	errTrailer    = errors.New("the request promises a trailer")
	errPadding    = errors.New("the frame is shorter than its padding")
)

// A fieldChecker reads the heads of an HTTP/2 connection before net/http does, for what would swell
// there. The names that a request promises for its trailer become a map of thirty times their size.
type fieldChecker struct {
	decoder *hpack.Decoder
	fields  int // of the head so far
	refusal error
}

func newFieldChecker() *fieldChecker {
	c := &fieldChecker{}
	c.decoder = hpack.NewDecoder(headerTableBytes, c.checkField)
	c.decoder.SetMaxStringLength(2 * maxHeadBytes)
	return c
}

// check takes each HEADERS and CONTINUATION frame. After an error the connection must end.
func (c *fieldChecker) check(frame scannedFrame) error {
	fragment, err := fragmentOf(frame)
	if err != nil {
		return err
	}
	if _, err := c.decoder.Write(fragment); err != nil {
		return err
	}
	if c.refusal != nil || frame.flags&endHeaders == 0 {
		return c.refusal
	}
	c.fields = 0
	return c.decoder.Close()
}

func (c *fieldChecker) checkField(field hpack.HeaderField) {
	if !field.IsPseudo() {
		c.fields++
	}
	switch {
	case field.Name == "trailer":
		c.refusal = errTrailer
	case c.fields > maxFields:
		c.refusal = errManyFields
	}
}

// fragmentOf returns the part of a frame that holds fields.
func fragmentOf(frame scannedFrame) ([]byte, error) {
	start, end := 0, len(frame.payload)
	if frame.kind == headersFrame && frame.flags&padded != 0 && end > 0 {
		start++
		end -= int(frame.payload[0])
	}
	if frame.kind == headersFrame && frame.flags&hasPriority != 0 {
		start += priorityBytes
	}
	if start > end {
		return nil, errPadding
	}
	return frame.payload[start:end], nil
}
