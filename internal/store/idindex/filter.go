package idindex

// filterBitsPerKey lets about one absent key in a hundred through.
const filterBitsPerKey = 12

// filterBits are set for each key.
const filterBits = 5

// A filter is a Bloom filter that gives each key five bits of one word, so that
// a question costs one miss of the processor's cache.
type filter []uint64

func filterWords(keys int) int { return keys*filterBitsPerKey/64 + 1 }

func (f filter) add(s *sizes, e entry) { f[s.spread(e.head, len(f))] |= filterMask(e) }

func (f filter) mayHold(s *sizes, e entry) bool {
	mask := filterMask(e)
	return f[s.spread(e.head, len(f))]&mask == mask
}

func filterMask(e entry) uint64 {
	t := e.tail
	return 1<<(t&63) | 1<<(t>>6&63) | 1<<(t>>12&63) | 1<<(t>>18&63) | 1<<(t>>24&63)
}
