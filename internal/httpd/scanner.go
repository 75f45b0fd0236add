package httpd

import "encoding/binary"

// A scannedFrame is one frame of HTTP/2.
type scannedFrame struct {
	kind, flags byte
	length      int
	stream      uint32
	// payload is empty for DATA, and lasts only until the next frame.
	payload []byte
}

// reserved is the top bit of a stream's number, and of a window's increment.
const reserved = 1 << 31

// A frameScanner finds the frames in one direction of a connection, wherever its bytes are cut.
type frameScanner struct {
	skip  int    // bytes until the next frame
	frame []byte // so far
}

// scan calls found for each frame that ends in data, and for DATA as soon as its header does.
func (s *frameScanner) scan(data []byte, found func(scannedFrame)) {
	for len(data) > 0 {
		if s.skip > 0 {
			skipped := min(s.skip, len(data))
			s.skip -= skipped
			data = data[skipped:]
			continue
		}
		taken := min(s.missing(), len(data))
		s.frame = append(s.frame, data[:taken]...)
		data = data[taken:]
		if s.missing() == 0 {
			found(s.finish())
		}
	}
}

func (s *frameScanner) missing() int {
	if len(s.frame) < frameHeaderBytes {
		return frameHeaderBytes - len(s.frame)
	}
	frame := parseFrame(s.frame)
	if frame.kind == dataFrame {
		return 0
	}
	return frame.length - len(frame.payload)
}

func (s *frameScanner) finish() scannedFrame {
	const worthKeeping = 1 << 10 // by a connection that may now fall idle
	frame := parseFrame(s.frame)
	s.skip = frame.length - len(frame.payload)
	s.frame = s.frame[:0]
	if cap(s.frame) > worthKeeping {
		s.frame = nil
	}
	return frame
}

// parseFrame reads three bytes of length, a kind, some flags, and 31 bits that name a stream.
func parseFrame(frame []byte) scannedFrame {
	return scannedFrame{
		length:  int(binary.BigEndian.Uint32(frame) >> 8),
		kind:    frame[3],
		flags:   frame[4],
		stream:  binary.BigEndian.Uint32(frame[5:]) &^ reserved,
		payload: frame[frameHeaderBytes:],
	}
}
