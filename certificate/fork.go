package certificate

import (
	"errors"

	"kestrelsound.coop/islandline/charter"
)

// A Fork is evidence that a source signed two histories of one stream, as a
// region does that is restored from an old backup. It is two slices.
type Fork struct {
	Held, Offered []byte
}

// ErrNoFork means that two good slices do not contradict each other.
var ErrNoFork = errors.New("certificate: the slices agree wherever they can be compared")

// Verify checks the evidence with nothing but the charter. It returns the
// stream, and a size at which the two slices prove different roots.
func (f Fork) Verify(c *charter.Charter) (Stream, uint64, error) {
	held, err := Verify(c, f.Held)
	if err != nil {
		return Stream{}, 0, err
	}
	offered, err := Verify(c, f.Offered)
	if err != nil {
		return Stream{}, 0, err
	}
	if size, forked := held.ForksFrom(offered); forked {
		return held.Stream(), size, nil
	}
	return Stream{}, 0, ErrNoFork
}

// ForksFrom returns a size at which two slices of one stream prove different
// roots, if there is one. A root commits to all before it, so the last size
// that both can reach speaks for their whole overlap.
func (s *Slice) ForksFrom(other *Slice) (size uint64, forked bool) {
	if s.Stream() != other.Stream() {
		return 0, false
	}
	for _, size := range []uint64{min(s.Records().End, other.Records().End), s.Checkpoint().Size, other.Checkpoint().Size} {
		if root, proved := s.RootAt(size); proved && other.Contradicts(Head{size, root}) {
			return size, true
		}
	}
	return 0, false
}
