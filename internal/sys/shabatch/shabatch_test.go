package shabatch

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"
)

// agrees hashes the pieces of data that have the given lengths, in one batch.
func agrees(t *testing.T, data, lengths []byte) {
	var batch Batch
	got, want := make([][sha256.Size]byte, len(lengths)), make([][sha256.Size]byte, len(lengths))
	for i, length := range lengths {
		message := data[:min(int(length), len(data))]
		data, want[i] = data[len(message):], sha256.Sum256(message)
		if (i+len(data))%2 == 0 || len(message) > MaxDraft {
			batch.Add(&got[i], message)
			continue
		}
		draft := batch.Draft(len(message))
		*draft = Draft(bytes.Repeat([]byte{0xff}, len(draft)))
		copy(draft[:], message)
		batch.AddDraft(&got[i], len(message))
	}
	batch.Flush()
	for i := range got {
		if got[i] != want[i] {
			t.Fatalf("message %d of lengths %v: got %x, want %x", i, lengths, got[i], want[i])
		}
	}
}

// onEachProcessor runs a test with all that this processor can do, and then with less.
func onEachProcessor(t *testing.T, test func(*testing.T)) {
	two, sixteen := canHashTwo, canHashSixteen
	defer func() { canHashTwo, canHashSixteen = two, sixteen }()
	t.Run("as it is", test)
	canHashSixteen = false
	t.Run("without AVX-512", test)
	canHashTwo = false
	t.Run("without SHA", test)
}

func TestEveryLengthInAnyCompanyHashesAsTheStandardLibraryDoes(t *testing.T) {
	data := make([]byte, 1<<16)
	rand.NewChaCha8([32]byte{}).Read(data)
	onEachProcessor(t, func(t *testing.T) {
		for length := range 256 {
			agrees(t, data, []byte{byte(length)})
			agrees(t, data, bytes.Repeat([]byte{byte(length)}, 2*queueLength+1))
			agrees(t, data[length:], data[256*length:][:length])
		}
	})
}

func TestAnyNumberOfPairsHashAsTheStandardLibraryDoes(t *testing.T) {
	hashes := make([][sha256.Size]byte, 200)
	for i := range hashes {
		hashes[i] = sha256.Sum256([]byte{byte(i)})
	}
	onEachProcessor(t, func(t *testing.T) {
		for count := range len(hashes) / 2 {
			prefix, sums := byte(3*count), make([][sha256.Size]byte, count+1)
			Pairs(new(Batch), sums[:count], prefix, hashes)
			for i, got := range sums[:count] {
				if want := sha256.Sum256(slices.Concat([]byte{prefix}, hashes[2*i][:], hashes[2*i+1][:])); got != want {
					t.Fatalf("pair %d of %d: got %x, want %x", i, count, got, want)
				}
			}
			if sums[count] != [sha256.Size]byte{} {
				t.Fatalf("%d pairs wrote one sum more", count)
			}
		}
	})
}

func FuzzAgreesWithTheStandardLibrary(f *testing.F) {
	f.Add(make([]byte, 400), []byte{0, 55, 56, 65, 119, 120})
	f.Fuzz(agrees)
}
