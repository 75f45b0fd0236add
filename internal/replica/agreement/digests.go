package agreement

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/internal/consensus"
)

// A Digest sums up a replica's state at one index of the log.
type Digest struct {
	Index uint64 `json:"i"`
	State uint64 `json:"s"`
}

const (
	// noState is the digest of a store that has stopped. It is compared with nothing.
	noState = 0
	// keptDigests cover some seconds of the busiest log. A replica that is further behind answers nobody.
	keptDigests = 4096
	// A report has the newest few digests, and the newest few of those that every replica makes.
	newestDigests, commonDigests = 6, 2
)

// digests are where a replica's last runs ended, by index.
type digests []Digest

func (d digests) search(index uint64) (place int, found bool) {
	return slices.BinarySearchFunc(d, index, func(held Digest, index uint64) int { return cmp.Compare(held.Index, index) })
}

func (d digests) with(next Digest) digests {
	if d.last() >= next.Index {
		place, _ := d.search(next.Index)
		d = d[:place]
	}
	if len(d) == 2*keptDigests {
		d = slices.Delete(d, 0, keptDigests)
	}
	return append(d, next)
}

func (d digests) last() uint64 {
	if len(d) == 0 {
		return 0
	}
	return d[len(d)-1].Index
}

func (d digests) newest(count int) digests { return d[max(0, len(d)-count):] }

// sample returns a few that a peer is likely to have too, and those that it is known to have.
func (d digests) sample(theirs []Digest) digests {
	sample := slices.Clone(d.newest(newestDigests))
	add := func(index uint64) {
		if place, found := d.search(index); found {
			sample = append(sample, d[place])
		}
	}
	for back := range uint64(commonDigests) {
		add((d.last()/consensus.RunStride - back) * consensus.RunStride)
	}
	for _, other := range theirs {
		add(other.Index)
	}
	return inOrder(sample)
}

func inOrder(unsorted []Digest) digests {
	return slices.Compact(slices.SortedFunc(slices.Values(unsorted), func(a, b Digest) int { return cmp.Compare(a.Index, b.Index) }))
}
