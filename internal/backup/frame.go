package backup

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
)

// What a node sends a follower, and what that keeps of the log, is made of frames:
//
//	frame = length:4 kind:1 CRC-32C of the content:4 CRC-32C of those nine bytes:4 content
//
// So a follower can check every byte without a key, and find the next frame after damage.
const (
	frameHeaderBytes = 13
	// maxFrameBytes is many times the largest entry.
	maxFrameBytes = 32 << 20

	runFrame     = 'R' // a run of entries
	verdictFrame = 'V' // a verdict, in JSON, which ends every answer
	beginFrame   = 'B' // the name of a file that follows
	dataFrame    = 'D' // some of that file
	endFrame     = 'E' // that file is whole
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errBadFrame = errors.New("what the node sent is damaged or out of place")
)

func writeFrame(to io.Writer, kind byte, content []byte) error {
	_, err := to.Write(closeFrame(kind, append(openFrame(len(content)), content...)))
	return err
}

// openFrame returns a blank header, with room to append so much content.
func openFrame(room int) []byte { return make([]byte, frameHeaderBytes, frameHeaderBytes+room) }

// closeFrame fills the header in.
func closeFrame(kind byte, frame []byte) []byte {
	content := frame[frameHeaderBytes:]
	binary.BigEndian.PutUint32(frame, uint32(len(content)))
	frame[4] = kind
	binary.BigEndian.PutUint32(frame[5:], crc32.Checksum(content, castagnoli))
	binary.BigEndian.PutUint32(frame[9:], crc32.Checksum(frame[:9], castagnoli))
	return frame
}

// contentBytes returns the length that a sound header gives.
func contentBytes(header []byte) (length int, sound bool) {
	if len(header) < frameHeaderBytes || crc32.Checksum(header[:9], castagnoli) != binary.BigEndian.Uint32(header[9:]) {
		return 0, false
	}
	given := binary.BigEndian.Uint32(header)
	return int(given), given <= maxFrameBytes
}

// parseFrame returns the frame that data begins with, if that is whole and sound.
func parseFrame(data []byte) (kind byte, content []byte, sound bool) {
	length, sound := contentBytes(data)
	if !sound || len(data) < frameHeaderBytes+length {
		return 0, nil, false
	}
	content = data[frameHeaderBytes:][:length]
	return data[4], content, crc32.Checksum(content, castagnoli) == binary.BigEndian.Uint32(data[5:])
}

func readFrame(from io.Reader) (kind byte, content []byte, err error) {
	frame := make([]byte, frameHeaderBytes)
	if _, err = io.ReadFull(from, frame); err == nil {
		if length, sound := contentBytes(frame); sound {
			frame = append(frame, make([]byte, length)...)
			_, err = io.ReadFull(from, frame[frameHeaderBytes:])
		}
	}
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	kind, content, sound := parseFrame(frame)
	if err == nil && !sound {
		err = errBadFrame
	}
	return kind, content, err
}
