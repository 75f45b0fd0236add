package store

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// To rewrite an account's row at each stride would cost an import more than to write its line, and
// more still once the rows are too many to be cached. So eight strides make a bundle, and the row hears only
// of that. The last line of each stride has a mark, which leads back to the strides before it in the bundle.
//
// A bundle that was begun before level 4 is finished in the row.
const bundleLines = stride * fanout

// A mark lies before the last line of a stride, as part of its record.
type mark struct {
	// before is the entry of the bundle's earlier strides, and leads to the last line of those. It is zero for the first.
	before indexEntry
	own    indexEntry
}

func (m mark) append(to []byte) []byte {
	return m.own.append(m.before.append(append(to, markTag)))
}

// readMark follows the tag. A stride's own place is where its mark is, and is written as zero.
func readMark(r *wire.Reader, at place) mark {
	m := mark{before: readIndexEntry(r), own: readIndexEntry(r)}
	m.own.last = at
	return m
}

// marksStride reports whether the stride that a chain's next line ends is to be marked.
func (b *books) marksStride(c *chain) bool {
	return c.bundle.last != 0 || c.count%bundleLines < stride && b.ledger.Level() >= charter.GateMarkedLines
}

// markFor returns the mark of the chain's next line.
func (c *chain) markFor(time charter.Time) mark {
	return mark{c.bundle, indexEntry{earliest: min(c.earliest, time), latest: max(c.latest, time)}}
}

// bundleStride follows a marked line. If that fills the bundle, the chain gives it up.
func (c *chain) bundleStride() (bundle indexEntry, full bool) {
	bundle = c.indexEntry
	if c.bundle.last != 0 {
		bundle.cover(c.bundle)
	}
	if c.bundle = bundle; c.count%bundleLines != 0 {
		return indexEntry{}, false
	}
	c.bundle = indexEntry{}
	return bundle, true
}
