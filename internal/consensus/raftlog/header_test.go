package raftlog

import (
	"bytes"
	"slices"
	"testing"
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
