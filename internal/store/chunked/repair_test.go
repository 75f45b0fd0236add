package chunked

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A counted source offers each of some copies of a file in turn, unchecked.
type counted struct {
	File
	copies  [][]byte
	fetched []int
}

func (c *counted) source(piece int, pass func([]byte) bool) ([]byte, error) {
	offset, length := c.Span(piece)
	for _, whole := range c.copies {
		if data := slices.Clone(whole[offset:][:length]); pass(data) {
			c.fetched = append(c.fetched, piece)
			return data, nil
		}
	}
	return nil, io.ErrUnexpectedEOF
}

func (c *counted) repair(fs vfs.FS, steps int) (err error) {
	r := must(BeginRepair(fs, "/file", c.File))
	defer r.Close()
	for ; err == nil && steps > 0 && !r.Done(); steps-- {
		_, err = r.Step(c.source)
	}
	return errors.Join(err, SyncDir(fs, "/"))
}

func contentOf(fs vfs.FS) []byte { return must(io.ReadAll(must(fs.Open("/file")))) }

func spoiled(whole []byte, offsets ...int) []byte {
	whole = slices.Clone(whole)
	for _, offset := range offsets {
		whole[offset] ^= 1
	}
	return whole
}

func TestARepairResumesAfterAnyStepWithWhateverReachedTheDisk(t *testing.T) {
	f, _, whole := written(3*ChunkBytes + 100)
	for steps := range f.Pieces() {
		for _, survives := range []int{0, 99, 100} {
			fs, from := vfs.NewCrashableMem(), &counted{File: f, copies: [][]byte{whole}}
			must(0, from.repair(fs, steps))
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survives, RNG: rand.New(rand.NewPCG(1, 0))})
			must(0, from.repair(fs, f.Pieces()))
			if !bytes.Equal(contentOf(fs.CrashClone(vfs.CrashCloneCfg{})), whole) {
				t.Fatalf("resumed after %d steps, the file is wrong or not durable", steps)
			}
			if survives == 100 && len(from.fetched) != f.Pieces() {
				t.Errorf("resumed after %d steps, it fetched %v", steps, from.fetched)
			}
		}
	}
}

func TestRotIsMendedFromCopiesThatHaveAllRottedElsewhere(t *testing.T) {
	f, _, whole := written(3*ChunkBytes + 100)
	first, third, trailer := 5, 2*ChunkBytes+5, len(whole)-40
	fs := vfs.NewMem()
	must(must(fs.Create("/file", vfs.WriteCategoryUnspecified)).Write(spoiled(whole, first, third, trailer)))

	from := &counted{File: f, copies: [][]byte{spoiled(whole, first, trailer)}}
	if err := from.repair(fs, f.Pieces()); err == nil || len(from.fetched) > 0 {
		t.Fatalf("it took %v from a copy with the same rot (%v)", from.fetched, err)
	}
	from.copies = append(from.copies, spoiled(whole, third))
	if err := from.repair(fs, f.Pieces()); err != nil || !bytes.Equal(contentOf(fs), whole) || !slices.Equal(from.fetched, []int{0, 1, 3}) {
		t.Errorf("it fetched %v (%v)", from.fetched, err)
	}
}
