package httpd

import "encoding/binary"

// A frameHead is what a frameScanner learns of one frame of HTTP/2.
type frameHead struct {
	kind   byte
	length int
	stream uint32
	// increment is the whole payload of a WINDOW_UPDATE.
	increment uint32
}

// incrementBytes is the length of a well-formed WINDOW_UPDATE.
const incrementBytes = 4

// A frameScanner finds the frames in one direction of a connection, wherever its bytes are cut.
type frameScanner struct {
	skip int    // bytes until the next frame
	head []byte // so far
}

// scan calls found for each frame whose head ends in data.
func (s *frameScanner) scan(data []byte, found func(frameHead)) {
	for len(data) > 0 {
		if s.skip > 0 {
			skipped := min(s.skip, len(data))
			s.skip -= skipped
			data = data[skipped:]
			continue
		}
		s.head = append(s.head, data[0])
		data = data[1:]
		if frame, whole := parseHead(s.head); whole {
			s.skip = frameHeaderBytes + frame.length - len(s.head)
			s.head = s.head[:0]
			found(frame)
		}
	}
}

// parseHead reads three bytes of length, a kind, some flags, and 31 bits that name a stream.
func parseHead(head []byte) (frame frameHead, whole bool) {
	const reserved = 1 << 31
	if len(head) < frameHeaderBytes {
		return frameHead{}, false
	}
	frame = frameHead{
		kind:   head[3],
		length: int(binary.BigEndian.Uint32(head) >> 8),
		stream: binary.BigEndian.Uint32(head[5:]) &^ reserved,
	}
	if frame.kind == windowUpdateFrame && frame.length == incrementBytes {
		if len(head) < frameHeaderBytes+incrementBytes {
			return frameHead{}, false
		}
		frame.increment = binary.BigEndian.Uint32(head[frameHeaderBytes:]) &^ reserved
	}
	return frame, true
}
