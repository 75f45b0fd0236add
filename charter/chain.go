package charter

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"iter"
	"slices"
)

// A Hash is the SHA-256 of a charter or an amendment, written in hexadecimal.
type Hash [sha256.Size]byte

func (h Hash) String() string                   { return hex.EncodeToString(h[:]) }
func (h Hash) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, h[:]), nil }
func (h *Hash) UnmarshalText(text []byte) error { return DecodeHex(h[:], text, "a hash") }

// Hash identifies an amendment by its text, whichever trustees have signed it.
func (a Amendment) Hash() Hash { return sha256.Sum256(a.Draft()) }

// Fingerprint is the hash of the founding charter's text, which is the root of
// all trust in a network. No amendment changes it.
func (c *Charter) Fingerprint() Hash {
	if c.previous == nil {
		return sha256.Sum256(c.Draft())
	}
	return c.fingerprint
}

// Hash identifies the charter as it stands, and is what the next amendment names.
//
// It covers what the charter says and not the amendments that led there. So if
// the trustees have signed two amendments of one number, they can bring both
// branches to one hash with further amendments, and no region has to undo any.
func (c *Charter) Hash() Hash {
	if c.previous == nil {
		return c.Fingerprint()
	}
	return c.hash
}

func (c *Charter) hashOfState() Hash {
	state := *c
	state.Regions = slices.SortedFunc(slices.Values(c.Regions), func(a, b Region) int { return cmp.Compare(a.ID, b.ID) })
	text := fmt.Appendf(state.Draft(), "founded %s\nnumber %d\n", c.Fingerprint(), c.Number)
	for _, region := range state.Regions {
		text = fmt.Appendf(text, "region %d epochs %d to %d\n", region.ID, region.FirstEpoch, region.Epoch)
	}
	return sha256.Sum256(text)
}

// At returns the charter as it stood after so many amendments, or as it stands
// if it has had no more.
func (c *Charter) At(number uint64) *Charter {
	for c.Number > number {
		c = c.previous
	}
	return c
}

// CheckSameBranch returns ErrForked unless the longer of two charters once said what the
// shorter says. A rival's being longer counts for nothing: former trustees can sign any number.
func (c *Charter) CheckSameBranch(other *Charter) error {
	common := min(c.Number, other.Number)
	if c.At(common).Hash() != other.At(common).Hash() {
		return fmt.Errorf("%w: the two differ as of amendment %d", ErrForked, common)
	}
	return nil
}

// CheckSameRoute is CheckSameBranch for one who would take on the other's past too. A hash leaves out whose
// keys once served, so former trustees can reach it by amendments of their own. Only a mend that names those excuses them.
func (c *Charter) CheckSameRoute(other *Charter) error {
	if err := c.CheckSameBranch(other); err != nil {
		return err
	}
	var known, unknown []Hash
	for ours := range c.History() {
		known = append(known, ours.madeBy.Hash())
		known = append(known, ours.madeBy.Rivals...)
	}
	for theirs := range other.History() {
		made := theirs.madeBy.Hash()
		if theirs.Number > c.Number || slices.Contains(known, made) {
			known = append(known, theirs.madeBy.Rivals...)
		} else {
			unknown = append(unknown, made)
		}
	}
	if len(unknown) > 0 {
		return fmt.Errorf("%w: it came by the amendments %v, which no mend names", ErrForked, unknown)
	}
	return nil
}

// RivalsWith returns what a mend must name of two branches: each one's amendment, wherever they differ.
func (c *Charter) RivalsWith(other *Charter) (rivals []Hash) {
	for ours := range c.At(other.Number).History() {
		theirs := other.At(ours.Number)
		if ours.madeBy.Hash() != theirs.madeBy.Hash() {
			rivals = append(rivals, ours.madeBy.Hash(), theirs.madeBy.Hash())
		}
	}
	return rivals
}

// MadeBy returns the latest amendment, which is not to be changed. A founding charter's is empty.
func (c *Charter) MadeBy() Amendment { return c.madeBy }

// LastEntry returns what the charter says of a node, or said last if the node
// has been replaced. It returns nil for one that never served in the region.
func (c *Charter) LastEntry(region RegionID, id NodeID) *Node {
	seated := slices.ContainsFunc(c.swaps, func(held heldSwap) bool { return held.Region == region && held.Spare == id })
	for past := range c.Named().History() {
		if entry := past.Region(region); entry != nil && (entry.Node(id) != nil || seated && entry.Spare(id) != nil) {
			return entry.Machine(id)
		}
	}
	return nil
}

// History yields the charter, and then each that came before it.
func (c *Charter) History() iter.Seq[*Charter] {
	return func(yield func(*Charter) bool) {
		past := c
		for past != nil && yield(past) {
			past = past.previous
		}
	}
}
