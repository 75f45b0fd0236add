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

func TestTwoStatementsForkOnlyIfTheLaterHasForgottenSomething(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*certificate.Statement, *certificate.Pair)
		forks  bool
	}{
		"the same":              {func(*certificate.Statement, *certificate.Pair) {}, false},
		"another of its number": {func(s *certificate.Statement, _ *certificate.Pair) { s.Made++ }, true},
		"more received":         {func(s *certificate.Statement, p *certificate.Pair) { s.Number++; p.ExportsReceived.Add(span(1, 9)) }, false},
		"less written":          {func(s *certificate.Statement, p *certificate.Pair) { s.Number++; p.ControlsMade-- }, true},
		"a new generation": {func(s *certificate.Statement, p *certificate.Pair) {
			s.Number++
			*p = certificate.Pair{Peer: 2, Generation: 1}
		}, false},
		"others received": {func(s *certificate.Statement, p *certificate.Pair) {
			s.Number++
			p.ExportsReceived = everyFourth(3)
		}, true},
		"too many gaps to list": {func(s *certificate.Statement, p *certificate.Pair) {
			s.Number++
			s.Pairs = append(s.Pairs, make([]certificate.Pair, 1<<13)...)
			s.Pairs[0].ExportsReceived = everyFourth(2)
		}, false},
	} {
		earlier, later := sampleStatement(), sampleStatement()
		c.change(later, &later.Pairs[0])
		if later.ForksFrom(earlier) != c.forks || earlier.ForksFrom(later) != c.forks {
			t.Errorf("%s: want a fork to be %t", name, c.forks)
		}
	}
}

func everyFourth(count uint64) (set certificate.Intervals) {
	for i := range count {
		set.Add(span(4*i, 4*i+1))
	}
	return set
}
