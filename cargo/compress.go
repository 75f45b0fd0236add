package cargo

import (
	"errors"
	"sync"

	"github.com/klauspost/compress/zstd"

	"kestrelsound.coop/islandline/certificate"
)

const (
	asItIs    = 0
	zstandard = 1
	withMarks = 2 // Either of those follows the marks.
)

var encoder = sync.OnceValue(func() *zstd.Encoder {
	// Numbers in a slice are already packed to the bit. Memos are what shrinks.
	return must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithEncoderCRC(false),
		zstd.WithWindowSize(certificate.MaxSliceBytes), zstd.WithEncoderConcurrency(4)))
})

// The decoder stops at the size of the largest slice, whatever a frame claims.
var decoder = sync.OnceValue(func() *zstd.Decoder {
	return must(zstd.NewReader(nil, zstd.WithDecoderMaxMemory(certificate.MaxSliceBytes)))
})

// compress returns the shorter of a slice's two forms.
func compress(slice []byte) []byte {
	message := append(make([]byte, 0, 1+len(slice)), zstandard)
	if message = encoder().EncodeAll(slice, message); len(message) <= len(slice) {
		return message
	}
	return append(append(message[:0], asItIs), slice...)
}

func expand(message []byte) ([]byte, error) {
	switch {
	case len(message) > 0 && message[0] == asItIs:
		return message[1:], nil
	case len(message) > 0 && message[0] == zstandard:
		return decoder().DecodeAll(message[1:], nil)
	default:
		return nil, errors.New("unknown compression")
	}
}
