package charter

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"slices"
)

// Two branches of a charter can add different regions under one id. A region is founded only once most of the
// founding regions hold its amendment, so at most one of the two ever runs. That one can then displace the other.
// See journal/bugs/rival-regions-under-one-id-cannot-be-mended.md.

// firstJoinerID leaves the ids below it to the founding regions, which are numbered from 1.
const firstJoinerID = 256

// JoinerID returns the id that a region of that name is to have, if an amendment adds it. An id is
// for ever, so it must not depend on the charter: two branches would give their next to different regions.
func (c *Charter) JoinerID(name string) RegionID {
	sum := sha256.Sum256(append(c.Network[:], name...))
	return RegionID(firstJoinerID + binary.BigEndian.Uint64(sum[:])%(math.MaxUint16+1-firstJoinerID))
}

// MayBeDisplaced reports whether a region was added at level 3. Any other may have been founded with no [Charter.IsFoundersMajority].
func (c *Charter) MayBeDisplaced(id RegionID) bool {
	for past := range c.History() {
		if past.Region(id) == nil {
			return past != c && past.NetworkLevel() >= Level3
		}
	}
	return false
}

// IsFoundersMajority reports whether some regions include most of the network's founding regions, or half of them
// with the first. Any two such sets overlap, on whatever branches they are counted.
func (c *Charter) IsFoundersMajority(regions []RegionID) bool {
	founders, among := c.At(0).Regions, 0
	for _, founder := range founders {
		if slices.Contains(regions, founder.ID) {
			among++
		}
	}
	return 2*among > len(founders) || 2*among == len(founders) && slices.Contains(regions, founders[0].ID)
}

// Displaced returns the region, if any, whose id the latest amendment gave to another.
func (c *Charter) Displaced() *Region {
	if next := c.madeBy.Region; next != nil {
		if was := c.previous.Region(next.ID); was != nil && was.Name != next.Name {
			return was
		}
	}
	return nil
}

// displace needs a new generation, so that whatever was sent to the displaced region goes back to its payers.
func (c *Charter) displace(held *Region, next Region) error {
	if !c.previous.MayBeDisplaced(held.ID) || next.Generation != held.Generation+1 || c.madeBy.Fence != 0 {
		return errors.New("a region keeps its name, which is part of every address")
	}
	next.Epoch, next.FirstEpoch, next.Past = held.Epoch, held.Epoch, held.Past
	*held = next
	return nil
}
