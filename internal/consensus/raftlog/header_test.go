package raftlog

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

// The checksum is linear, so what holds for one header holds for all.
func TestAnyOneBadByteOfAHeaderIsPutRight(t *testing.T) {
	sound := written(t)[:segmentHeaderBytes]
	for at := range sound {
		for flips := 1; flips < 256; flips++ {
			header := slices.Clone(sound)
			header[at] ^= byte(flips)
			if !repairHeader(header) || !bytes.Equal(header, sound) {
				t.Fatalf("with %08b flipped in byte %d, %x became %x", flips, at, sound, header)
			}
		}
	}
}

func TestAHeaderWithTwoBadBytesIsNotGuessedAt(t *testing.T) {
	sound := written(t)
	for second := range segmentHeaderBytes {
		for first := range second {
			contents := slices.Clone(sound)
			contents[first] ^= 1
			contents[second] ^= 1
			l, err := openOn(t, contents)
			check(t, err)
			if !l.Damaged() {
				t.Fatalf("with bytes %d and %d bad the log is taken for sound", first, second)
			}
		}
	}
}

func TestARuinedFirstSectorIsForgivenOnlyIfItCannotHaveHeldTheNewestWrite(t *testing.T) {
	for name, test := range map[string]struct {
		sizes   []int // The first fills the first segment.
		damaged bool
	}{
		"a spare":                    {sizes: []int{3000}},
		"one short write":            {sizes: []int{3000, 10}, damaged: true},
		"one long write":             {sizes: []int{3000, 5000}, damaged: true},
		"a write in the next sector": {sizes: []int{3000, 5000, 10}},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			roomy := options(fs, 1)
			roomy.SegmentBytes = 16 << 10
			l, err := Open(roomy)
			check(t, err)
			for i, size := range test.sizes {
				check(t, l.Write(&Write{Entries: []*pb.Entry{entry(uint64(i+1), 1, strings.Repeat("x", size))}}))
				check(t, l.Tidy())
			}
			newest, _ := l.Stamps()
			check(t, l.Close())
			file, err := fs.OpenReadWrite("/log/0000000002.log", vfs.WriteCategoryUnspecified)
			check(t, err)
			_, err = file.WriteAt(make([]byte, sectorBytes), 0)
			check(t, errors.Join(err, file.Close()))

			l, err = Open(options(fs, 2))
			check(t, err)
			if found, _ := l.Stamps(); l.Damaged() != test.damaged || !test.damaged && found != newest {
				t.Errorf("it ends at %v, and had ended at %v (damaged: %t)", found, newest, l.Damaged())
			}
		})
	}
}
