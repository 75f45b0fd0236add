package cargo

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"kestrelsound.coop/islandline/certificate"
)

const (
	magic     = "ISLC"
	version   = 2
	headBytes = 18
	// versionWithCancels is only for a parcel whose label names cancels. So older programs read all other cargo.
	versionWithCancels = 3

	kindParcel = 1
	kindNotice = 2

	// MaxFrameBytes bounds a frame. The largest notice fits, with its signatures.
	MaxFrameBytes = certificate.MaxNoticeBytes + 1<<10
)

var (
	// ErrDamaged means that bytes are not the frame or parcel that was written.
	ErrDamaged = errors.New("damaged cargo")
	// ErrNewerFormat means that a sound frame needs a later version to read it.
	ErrNewerFormat = errors.New("cargo in a newer format")
	// ErrOlderFormat means that an earlier version wrote a sound frame.
	ErrOlderFormat = errors.New("cargo in an older format")
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Piece is one sound frame. It holds either a parcel or a notice, which
// share the frame's memory and have not been verified.
type Piece struct {
	Frame  []byte
	Parcel *Parcel
	Notice []byte
}

// FrameNotice returns an amendment or a statement as a frame.
func FrameNotice(notice []byte) []byte {
	frame := make([]byte, headBytes, headBytes+len(notice))
	return finishFrame(append(frame, notice...), version, kindNotice)
}

// finishFrame fills in the head for which room was left before a body.
func finishFrame(frame []byte, version, kind byte) []byte {
	body := frame[headBytes:]
	head := append(frame[:0], magic...)
	head = append(head, version, kind)
	head = binary.BigEndian.AppendUint32(head, uint32(len(body)))
	head = binary.BigEndian.AppendUint32(head, crc32.Checksum(body, castagnoli))
	binary.BigEndian.PutUint32(frame[len(head):], crc32.Checksum(head, castagnoli))
	return frame
}

// frameBytes returns the length of the frame that data begins with, if its head
// is sound. The head's layout is the same in every version.
func frameBytes(data []byte) (length int, sound bool) {
	if len(data) < headBytes || string(data[:len(magic)]) != magic ||
		binary.BigEndian.Uint32(data[14:]) != crc32.Checksum(data[:14], castagnoli) {
		return 0, false
	}
	body := binary.BigEndian.Uint32(data[6:])
	if body > MaxFrameBytes-headBytes {
		return 0, false
	}
	return headBytes + int(body), true
}

// Parse reads exactly one frame.
func Parse(frame []byte) (Piece, error) {
	if length, sound := frameBytes(frame); !sound || length != len(frame) {
		return Piece{}, fmt.Errorf("%w: not one whole frame", ErrDamaged)
	}
	body := frame[headBytes:]
	if binary.BigEndian.Uint32(frame[10:]) != crc32.Checksum(body, castagnoli) {
		return Piece{}, fmt.Errorf("%w: the checksum differs", ErrDamaged)
	}
	switch frameVersion, kind := frame[4], frame[5]; {
	case frameVersion == version && kind == kindNotice && len(body) > 0:
		return Piece{Frame: frame, Notice: body}, nil
	case (frameVersion == version || frameVersion == versionWithCancels) && kind == kindParcel:
		parcel, err := parseParcel(body, frameVersion == versionWithCancels)
		if err != nil {
			return Piece{}, err
		}
		return Piece{Frame: frame, Parcel: parcel}, nil
	case frameVersion > version:
		return Piece{}, ErrNewerFormat
	case frameVersion < version:
		return Piece{}, ErrOlderFormat
	default:
		return Piece{}, fmt.Errorf("%w: no such kind of frame", ErrDamaged)
	}
}
