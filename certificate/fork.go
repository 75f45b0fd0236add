package certificate

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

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
// stream, and a size at which the two slices prove different histories. Evidence stays
// good when its keys are made void.
func (f Fork) Verify(c *charter.Charter) (Stream, uint64, error) {
	var verifier Verifier
	held, offered := new(Slice), new(Slice)
	if err := cmp.Or(verifier.Slice(c, f.Held, held), verifier.Slice(c, f.Offered, offered)); err != nil {
		return Stream{}, 0, err
	}
	if size, forked := held.ForksFrom(offered); forked {
		return held.Stream(), size, nil
	}
	return Stream{}, 0, ErrNoFork
}

// ForksFrom returns a size at which two slices of one stream prove different
// roots or outages, if there is one. A root commits to all before it, so the last size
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
	if s.Checkpoint().ForksFrom(other.Checkpoint().Checkpoint) {
		return min(s.Checkpoint().Size, other.Checkpoint().Size), true
	}
	return 0, false
}

// ForksFrom reports whether one region cannot have made two statements in one
// history: they share a number, or the later has forgotten records that the
// earlier had written or received.
func (s *Statement) ForksFrom(other *Statement) bool {
	if s.Network != other.Network || s.Region != other.Region {
		return false
	}
	switch cmp.Or(cmp.Compare(s.Epoch, other.Epoch), cmp.Compare(s.Number, other.Number)) {
	case 0:
		return !bytes.Equal(s.Text(), other.Text())
	case -1:
		return other.ForksFrom(s)
	}
	for i := range other.Pairs {
		was := &other.Pairs[i]
		if is := s.Pair(was.Peer); is != nil && is.Generation == was.Generation && is.forgets(was, MostListed(s.peers())) {
			return true
		}
	}
	return false
}

func (p *Pair) forgets(was *Pair, mostListed int) bool {
	return p.ExportsMade < was.ExportsMade || p.ControlsMade < was.ControlsMade ||
		lacks(&p.ExportsReceived, &was.ExportsReceived, mostListed) || lacks(&p.ControlsReceived, &was.ControlsReceived, mostListed)
}

// lacks reports whether a list of intervals denies an index of an earlier list.
// A full list may have left out whatever lies in its last gap.
func lacks(listed, earlier *Intervals, mostListed int) bool {
	known := listed.Clone()
	if listed.Len() >= mostListed {
		all := slices.Collect(listed.All())
		known.Add(Interval{all[len(all)-2].End, all[len(all)-1].First})
	}
	for in := range earlier.All() {
		if !known.Covers(in) {
			return true
		}
	}
	return false
}
