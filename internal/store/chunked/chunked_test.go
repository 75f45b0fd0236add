package chunked

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/wire"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// written returns a file of random bytes as it lies on the disk after a power cut.
func written(length int) (f File, body, whole []byte) {
	body = make([]byte, length)
	rand.NewChaCha8([32]byte{}).Read(body)
	fs := vfs.NewCrashableMem()
	w := must(Create(fs, "/", "file"))
	for piece := range slices.Chunk(slices.Clone(body), 300_000) {
		must(w.Write(piece))
	}
	f = must(w.Finish())
	return f, body, must(io.ReadAll(must(fs.CrashClone(vfs.CrashCloneCfg{}).Open("/file"))))
}

func TestEachChunkCanBeCheckedAlone(t *testing.T) {
	for _, length := range []int{0, 1, ChunkBytes - 1, ChunkBytes, ChunkBytes + 1, 3 * ChunkBytes} {
		f, body, whole := written(length)
		if err := f.Check(bytes.NewReader(whole)); err != nil || f.BodyBytes() != int64(length) {
			t.Fatalf("a body of %d bytes is said to have %d (%v)", length, f.BodyBytes(), err)
		}
		var want [][hashBytes]byte
		for chunk := range slices.Chunk(body, ChunkBytes) {
			want = append(want, sha256.Sum256(chunk))
		}
		if !slices.Equal(must(f.Hashes(bytes.NewReader(whole))), want) {
			t.Errorf("a body of %d bytes has the wrong hashes", length)
		}
		if must(Describe(f.Name, f.Size, bytes.NewReader(whole))) != f || ReadFile(wire.NewReader(f.Append(nil))) != f {
			t.Errorf("a body of %d bytes is described wrongly", length)
		}
	}
}

func TestAnyFlippedBitOrMissingByteIsNoticed(t *testing.T) {
	f, _, whole := written(100)
	for bit := range 8 * len(whole) {
		damaged := slices.Clone(whole)
		damaged[bit/8] ^= 1 << (bit % 8)
		if err := f.Check(bytes.NewReader(damaged)); !errors.Is(err, ErrDamaged) {
			t.Fatalf("with bit %d flipped: %v", bit, err)
		}
		if _, err := Describe(f.Name, f.Size, bytes.NewReader(damaged)); bit/8 >= 100 && !errors.Is(err, ErrDamaged) {
			t.Fatalf("with bit %d of the hashes flipped: %v", bit, err)
		}
		if err := f.Check(bytes.NewReader(whole[:bit/8])); !errors.Is(err, ErrDamaged) {
			t.Fatalf("cut to %d bytes: %v", bit/8, err)
		}
	}
}

func TestANameCannotLeadOutOfItsDirectory(t *testing.T) {
	for _, name := range []string{"", "..", "../log", "a/b"} {
		r := wire.NewReader(File{Name: name, Size: 100}.Append(nil))
		if ReadFile(r); r.Err() == nil {
			t.Errorf("%q was taken", name)
		}
	}
}
