package idindex

import "math/bits"

// A Shape is the sizes of an index. It is fixed by the first key, and is part of
// the format.
type Shape uint8

const (
	// Full is for every real region.
	Full Shape = iota + 1
	// Tiny does all that Full does within a hundred keys, for tests.
	Tiny
)

type sizes struct {
	shardBits int
	// stepKeys are added between one step and the next.
	stepKeys uint64
	// lag is how many steps a merge has to finish in. It is less than a round of
	// the shards, so that no shard has two merges at once.
	lag uint64
	// baseLevel is the level of the base. A run of level n holds 2^n turns' keys.
	baseLevel int
	// rowKeys fill a row of the journal. They divide stepKeys.
	rowKeys uint64
	// blockBytes is what one look-up reads.
	blockBytes int
	// stripeBlocks end with parityBlocks, which are as long as a sector of the disk.
	stripeBlocks, parityBlocks int
}

// With Full, a million keys are in tables and 32 million under filters, on average.
// A key is written four times before it reaches the base, and again for every 64
// million that follow it.
var shapes = map[Shape]*sizes{
	Full: {shardBits: 6, stepKeys: 1 << 14, lag: 32, baseLevel: 6, rowKeys: 64, blockBytes: 1024, stripeBlocks: 1024, parityBlocks: 4},
	Tiny: {shardBits: 1, stepKeys: 12, lag: 1, baseLevel: 2, rowKeys: 4, blockBytes: 80, stripeBlocks: 6, parityBlocks: 2},
}

func (s *sizes) shards() uint64 { return 1 << s.shardBits }

func (s *sizes) shardOf(head uint64) uint64 { return head >> (64 - s.shardBits) }

// spread places a key among n things in its shard, keeping the order of keys.
func (s *sizes) spread(head uint64, n int) int {
	place, _ := bits.Mul64(head<<s.shardBits, uint64(n))
	return int(place)
}

// level returns that of the run which a step makes. The step is shard number
// step mod shards, and each shard's counter starts at its own number.
func (s *sizes) level(step uint64) int {
	counter := step%s.shards() + step/s.shards() + 1
	return min(bits.TrailingZeros64(counter), s.baseLevel)
}
