package wire_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"kestrelsound.coop/islandline/internal/wire"
	"pgregory.net/rapid"
)

func TestVarintsOfEveryLengthAreWrittenAsTheStandardLibraryWritesThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for shift := range 64 {
		numbers := []uint64{1<<shift - 1, 1 << shift, 1<<shift + 1, random.Uint64() >> shift, ^uint64(0) >> shift}
		want := []byte("before")
		for _, number := range numbers {
			want = binary.AppendUvarint(want, number)
		}
		if got := wire.AppendUvarints([]byte("before"), numbers...); !bytes.Equal(got, want) {
			t.Errorf("%v gives %x, and not %x", numbers, got, want)
		}
	}
}

func TestAReaderTakesOnlyTheShortestFormOfAVarint(t *testing.T) {
	edges := rapid.SampledFrom([]byte{0, 1, 0x7f, 0x80, 0x81, 0xff})
	rapid.Check(t, func(t *rapid.T) {
		raw := rapid.SliceOfN(rapid.OneOf(edges, rapid.Byte()), 12, 12).Draw(t, "raw")
		for continued := range raw {
			for length := range len(raw) + 1 {
				want, width := binary.Uvarint(raw[:length])
				sound := width == len(binary.AppendUvarint(nil, want))
				r := wire.NewReader(raw[:length])
				if got := r.Uvarint(); sound != (r.Err() == nil) || sound && (got != want || r.Len() != length-width) {
					t.Fatalf("%x was read as %d, leaving %d bytes (%v)", raw[:length], got, r.Len(), r.Err())
				}
			}
			raw[continued] |= 0x80
		}
	})
}
