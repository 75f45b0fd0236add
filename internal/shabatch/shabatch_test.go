package shabatch

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"
)

// agrees hashes the pieces of data that have the given lengths, in one batch.
func agrees(t *testing.T, data, lengths []byte) {
	var batch Batch
	got, want := make([][sha256.Size]byte, len(lengths)), make([][sha256.Size]byte, len(lengths))
	for i, length := range lengths {
		message := data[:min(int(length), len(data))]
		data, want[i] = data[len(message):], sha256.Sum256(message)
		batch.Add(&got[i], message)
	}
	batch.Flush()
	for i := range got {
		if got[i] != want[i] {
			t.Fatalf("message %d of lengths %v: got %x, want %x", i, lengths, got[i], want[i])
		}
	}
}

func TestEveryLengthInAnyCompanyHashesAsTheStandardLibraryDoes(t *testing.T) {
	data := make([]byte, 1<<16)
	rand.NewChaCha8([32]byte{}).Read(data)
	for length := range 256 {
		agrees(t, data, []byte{byte(length)})
		agrees(t, data[length:], data[256*length:][:length])
	}
}

func FuzzAgreesWithTheStandardLibrary(f *testing.F) {
	f.Add(make([]byte, 400), []byte{0, 55, 56, 65, 119, 120})
	f.Fuzz(agrees)
}
