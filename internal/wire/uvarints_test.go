package wire_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"kestrelsound.coop/islandline/internal/wire"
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
