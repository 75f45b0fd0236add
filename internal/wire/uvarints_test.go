package wire

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestVarintsOfEveryLengthAreWrittenAsTheStandardLibraryWritesThem(t *testing.T) {
	defer func(can bool) { canPutEight = can }(canPutEight)
	t.Run("as it is", agreeOnVarints)
	canPutEight = false
	t.Run("without AVX-512", agreeOnVarints)
}

func agreeOnVarints(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for shift := range 64 {
		edges := []uint64{1<<shift - 1, 1 << shift, 1<<shift + 1, random.Uint64() >> shift, ^uint64(0) >> shift}
		for range 500 {
			numbers, want := make([]uint64, random.IntN(10)), []byte("before")
			for i := range numbers {
				numbers[i] = edges[random.IntN(len(edges))] >> (random.IntN(2) * random.IntN(65))
				want = binary.AppendUvarint(want, numbers[i])
			}
			to := append(make([]byte, 0, random.IntN(3*eightBytes)), "before"...)
			if got := AppendUvarints(to, numbers...); !bytes.Equal(got, want) {
				t.Fatalf("%v gives %x, and not %x", numbers, got, want)
			}
		}
	}
}
