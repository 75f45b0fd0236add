package store

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"kestrelsound.coop/islandline/internal/store/idindex"
)

// Memory chooses the size of the caches. It changes no answer.
type Memory uint8

const (
	// Full suits a node with a machine to itself.
	Full Memory = iota
	// Small suits hundreds of nodes on one machine.
	Small
	// Tiny suits a simulation. Apply waits for each flush that it starts, so
	// what survives a crash follows from the entries alone.
	Tiny
)

type sizes struct {
	// flushBytes of commits start a flush, which bounds the replay after a crash.
	flushBytes int
	// scatter is the most by which a flush comes early, by chance. Replicas write
	// the same bytes, and on slow disks five flushes at once stall every commit.
	scatter int
	// backlog is how many flushes may be unfinished before Apply waits.
	backlog int
	// trickle is the slowest pace at which tables are written, in bytes a second.
	// Without one they are not paced.
	trickle float64
	// memtable has room to spare, so that Pebble rarely flushes unasked.
	memtable uint64
	// cache holds the memtables, and blocks in what they leave. Each counts whole, however little it holds.
	// A flood keeps six: the open one, a spare, those that are being flushed, and those that views pin.
	cache int64
	// cachedRows is how many places the books' rowCache has.
	cachedRows int
	// ids is the shape of a new store's id index. It is part of the state, so the
	// replicas of a region must all be Tiny, or none.
	ids idindex.Shape
	// idSummaries is the memory for filters of the oldest ids. Full's lets one new id in a hundred
	// through among 120 million, one in five among 350, and is not used beyond a billion.
	idSummaries int
	// flushReads of the id files start a flush too, since a replay must make them again, with a cold
	// cache. Full's take half a second of a disk that does 4,000 a second. Without any, none is counted.
	flushReads uint64
	// hashingRest is the pause after each step of hashing the state for a seal. Without
	// one, Apply does that itself.
	hashingRest time.Duration
	// file is the largest of Pebble's tables.
	file int64
	// part is how many bytes of rows a peer that copies the store is sent at a time.
	part int
}

func (m Memory) sizes() sizes {
	return [...]sizes{
		Full:  {flushBytes: 32 << 20, scatter: 16 << 20, backlog: 4, trickle: 24 << 20, memtable: 32 << 20, cache: 256 << 20, cachedRows: 1 << 16, ids: idindex.Full, idSummaries: 128 << 20, flushReads: 2048, hashingRest: 8 * time.Millisecond, file: 32 << 20, part: 4 << 20},
		Small: {flushBytes: 2 << 20, backlog: 2, memtable: 4 << 20, cache: 12 << 20, cachedRows: 1 << 11, ids: idindex.Full, idSummaries: 4 << 20, flushReads: 2048, hashingRest: time.Millisecond, file: 8 << 20, part: 1 << 20},
		Tiny:  {flushBytes: 64 << 10, backlog: 0, memtable: 4 << 20, cache: 1 << 20, cachedRows: 1 << 5, ids: idindex.Tiny, file: 64 << 10, part: 8 << 10},
	}[m]
}

func (m Memory) options() *pebble.Options {
	sizes := m.sizes()
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatTableFormatV6,
		DisableWAL:         true,
		CacheSize:          sizes.cache,
		MemTableSize:       sizes.memtable,
		// A stall inside Pebble would hold the ledger's lock, and for ever on
		// a failed disk. The store does its own waiting, in keepUp.
		MemTableStopWritesThreshold: 1 << 20,
		L0StopWritesThreshold:       math.MaxInt32,
		L0CompactionThreshold:       8,
		// Files that each overlap only the next are never deep enough to be compacted. But each is a sublevel, which every cursor pays for.
		L0CompactionFileThreshold: 40,
		// Sales and cancels are scattered, so every eighth flush rewrites all of the level below, though it brings little.
		// Pebble would let that level reach 64 MiB as the rows grow. See journal/age-on-machines.md.
		LBaseMaxBytes:     4 << 20,
		DisableTableStats: m == Tiny, // They are gathered in the background.
	}
	options.Experimental.SpanPolicyFunc = splitBySpace
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.Experimental.FileCacheShards = 2
	// Signatures, hashes and varints do not compress.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		// Pebble adds idle neighbours to a compaction, up to 25 times this size.
		options.TargetFileSizes[level] = min(sizes.file, 1<<20<<level)
	}
	options.TargetFileSizes[0] = sizes.file
	return options
}

// splitBySpace keeps each space of keys in files of its own. Pages and slices
// are numbered upwards, so their files overlap nothing and need no rewriting.
func splitBySpace(start []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	return pebble.SpanPolicy{}, []byte{spaceEnd(start)}, nil
}

// withholdCompactions allows none until the first flush after allow, and then one
// at a time. Pebble would begin one while it opens, and if the opening then failed,
// free the caches under it.
func withholdCompactions(options *pebble.Options) (allow func(bool)) {
	var least atomic.Int32
	options.CompactionConcurrencyRange = func() (int, int) { return int(least.Load()), 1 }
	// Neither backlog nor garbage may raise the number above the least.
	options.Experimental.L0CompactionConcurrency = math.MaxInt32
	options.Experimental.CompactionDebtConcurrency = math.MaxInt64
	options.Experimental.CompactionGarbageFractionForMaxConcurrency = func() float64 { return 0 }
	return func(allowed bool) {
		if allowed {
			least.Store(1)
		} else {
			least.Store(0)
		}
	}
}
