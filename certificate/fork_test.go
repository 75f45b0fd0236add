package certificate_test

import (
	"errors"
	"testing"

	"kestrelsound.coop/islandline/certificate"
)

func TestARestoredSourceIsCaughtWhereverTwoSlicesMeet(t *testing.T) {
	original, restored := payments(30), payments(10)
	for range 30 {
		restored.Export(everyExport[0])
	}
	for name, test := range map[string]struct {
		held, offered []byte
		size          uint64 // zero if they cannot be shown to differ
	}{
		"overlapping":         {original.Slice(5, 15), restored.Slice(12, 20), 15},
		"touching":            {original.Slice(5, 15), restored.Slice(15, 20), 15},
		"across a checkpoint": {original.Slice(0, 1), restored.Slice(25, 35), 30},
		"equal sizes":         {original.Slice(0, 1), restored.SliceUnder(restored.Checkpoint(30), 3, 4), 30},
		"before the backup":   {original.Slice(0, 9), restored.Slice(5, 10), 0},
		"apart":               {original.Slice(11, 15), restored.Slice(16, 20), 0},
		"one history":         {original.Slice(5, 25), original.SliceUnder(original.Checkpoint(20), 12, 20), 0},
		"two streams":         {original.Slice(0, 5), controlSource().Slice(0, 5), 0},
	} {
		for _, fork := range []certificate.Fork{{Held: test.held, Offered: test.offered}, {Held: test.offered, Offered: test.held}} {
			if _, size, err := fork.Verify(network.Charter); size != test.size || errors.Is(err, certificate.ErrNoFork) != (test.size == 0) {
				t.Errorf("%s: size %d (%v)", name, size, err)
			}
		}
	}
}

func TestACourierCannotFrameASource(t *testing.T) {
	original, invented := payments(7), exportSource()
	forged := original.Checkpoint(7)
	forged.Head = invented.Head()
	fork := certificate.Fork{Held: original.Slice(0, 7), Offered: invented.SliceUnder(forged, 0, 7)}
	if _, _, err := fork.Verify(network.Charter); !errors.Is(err, certificate.ErrNoQuorum) {
		t.Error(err)
	}
}
