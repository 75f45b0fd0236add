package cargo

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"testing"
	"testing/iotest"
)

var (
	first  = FrameNotice([]byte("the first notice"))
	second = FrameNotice([]byte("a second, with ISLC inside it"))
	third  = FrameNotice([]byte("the third notice, which is the longest of them all"))
)

func readAll(t *testing.T, from io.Reader) (frames [][]byte, reader *Reader) {
	t.Helper()
	for reader = NewReader(from); ; {
		piece, err := reader.Next()
		if err == io.EOF {
			return frames, reader
		} else if err != nil {
			t.Fatal(err)
		}
		frames = append(frames, piece.Frame)
	}
}

func expectFrames(t *testing.T, stream []byte, damaged uint64, want ...[]byte) {
	t.Helper()
	for _, from := range []io.Reader{bytes.NewReader(stream), iotest.OneByteReader(bytes.NewReader(stream))} {
		frames, reader := readAll(t, from)
		if skipped := reader.Skipped(); !slices.EqualFunc(frames, want, bytes.Equal) || skipped.Damaged != damaged || skipped.Bytes != uint64(len(stream)) {
			t.Fatalf("%q gave %q and %+v", stream, frames, skipped)
		}
	}
}

func TestAFlippedBitCostsOneFrame(t *testing.T) {
	expectFrames(t, slices.Concat(first, second, third), 0, first, second, third)
	for bit := range 8 * len(second) {
		flipped := slices.Clone(second)
		flipped[bit/8] ^= 1 << (bit % 8)
		expectFrames(t, slices.Concat(first, flipped, third), 1, first, third)
	}
}

func TestAFrameCutAtAnyByteCostsOnlyItself(t *testing.T) {
	for cut := 1; cut < len(third); cut++ {
		expectFrames(t, slices.Concat(first, third[:cut]), 1, first)
		expectFrames(t, slices.Concat(third[:cut], first), 1, first)
		expectFrames(t, slices.Concat(third[cut:], first, second), 1, first, second)
	}
}

func TestFramesSurviveBetweenLongRunsOfGarbage(t *testing.T) {
	garbage := bytes.Repeat([]byte("ISL\x00ISLC"), 30_000)
	expectFrames(t, slices.Concat(garbage, first, garbage, second, garbage), 3, first, second)
}

// headClaiming returns a sound head that no body matches.
func headClaiming(frameVersion byte, bodyBytes uint32) []byte {
	head := binary.BigEndian.AppendUint32(append([]byte(magic), frameVersion, kindNotice), bodyBytes)
	head = append(head, 0, 0, 0, 0)
	return binary.BigEndian.AppendUint32(head, crc32.Checksum(head, castagnoli))
}

func TestAnOversizedFrameIsNeverBuffered(t *testing.T) {
	stream := slices.Concat(headClaiming(version, 1<<31), make([]byte, 8<<20), first)
	frames, reader := readAll(t, bytes.NewReader(stream))
	if len(frames) != 1 || cap(reader.window) > 4*readBytes {
		t.Fatalf("%d frames, with a window of %d", len(frames), cap(reader.window))
	}
}

func TestHeadsInsideHeadsCostLinearWork(t *testing.T) {
	stream := bytes.Repeat(headClaiming(version, 1<<20), 500_000)
	if _, reader := readAll(t, bytes.NewReader(stream)); reader.wasted > 6*uint64(len(stream)) {
		t.Fatalf("%d bytes had %d checksummed", len(stream), reader.wasted)
	}
}

func TestANewerFormatIsCountedAndNeverMisread(t *testing.T) {
	frames, reader := readAll(t, bytes.NewReader(slices.Concat(headClaiming(versionWithCancels+1, 0), first)))
	if skipped := reader.Skipped(); len(frames) != 1 || skipped.TooNew != 1 || skipped.Damaged != 0 {
		t.Fatalf("%d frames and %+v", len(frames), skipped)
	}
}

func TestAFailingSourceGivesItsFramesAndThenItsError(t *testing.T) {
	pulled := errors.New("the drive was pulled")
	reader := NewReader(io.MultiReader(bytes.NewReader(slices.Concat(first, second[:20])), iotest.ErrReader(pulled)))
	if piece, err := reader.Next(); err != nil || !bytes.Equal(piece.Frame, first) {
		t.Fatal(err)
	}
	if _, err := reader.Next(); err != pulled {
		t.Fatal(err)
	}
}

func FuzzReader(f *testing.F) {
	f.Add(slices.Concat(first, third[:30], sealed(trickle(1, ""))))
	f.Add(slices.Concat(headClaiming(version, 40), headClaiming(versionWithCancels+1, 0), second))
	f.Fuzz(func(t *testing.T, stream []byte) {
		frames, reader := readAll(t, bytes.NewReader(stream))
		rest := stream
		for _, frame := range frames {
			var found bool
			if _, rest, found = bytes.Cut(rest, frame); !found {
				t.Fatalf("%q is not in the stream, or is out of order", frame)
			}
		}
		if whole := bytes.Equal(slices.Concat(frames...), stream); whole != (reader.Skipped().Skipped() == 0) {
			t.Fatalf("whole: %v, but counted %+v", whole, reader.Skipped())
		}
	})
}
