package idindex

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A base's file has no filter, since filters of all keys would grow with history. But without
// one each new random id costs a read, and after a power cut the page cache hides none of them.
// So a replica keeps a summary of each base: the best Bloom filter that a fixed amount of memory allows.
//
// A summary is no part of the state. It lies beside its base only to spare a start from reading that,
// as its words, little-endian, and then an XXH64 of the base's hash and those bytes.
// If it is missing or wrong it is made again.

const summarySuffix = ".summary"

// summaryRest follows the making of each summary that a start found missing. It leaves the disk
// mostly to the log.
const summaryRest = 500 * time.Millisecond

// A summary is a filter that sets fewer bits for a key when it has fewer to spare.
type summary struct {
	words filter
	bits  int
}

// newSummary returns an empty one, or nil unless the run is a base and has a bit for each key.
// With less than that, two new keys in three would pass.
func (x *Index) newSummary(r *run) *summary {
	words := x.summaryWords(r)
	if words == 0 {
		return nil
	}
	best := math.Ln2 * float64(64*words) / float64(max(r.keys, 1))
	return &summary{make(filter, words), min(int(math.Round(best)), filterBits)}
}

func (x *Index) summaryWords(r *run) int {
	words := min(filterWords(r.keys), x.SummaryBytes/8>>x.sizes.shardBits)
	if r.level != x.sizes.baseLevel || 64*words < r.keys {
		return 0
	}
	return words
}

func (s *summary) mask(e entry) (mask uint64) {
	for i := range s.bits {
		mask |= 1 << (e.tail >> (6 * i) & 63)
	}
	return mask
}

func (s *summary) mayHold(of *sizes, e entry) bool {
	mask := s.mask(e)
	return s.words[of.spread(e.head, len(s.words))]&mask == mask
}

// loadSummary gives a run the summary that lies beside it, if that is sound.
func (x *Index) loadSummary(r *run) {
	s := x.newSummary(r)
	if s == nil {
		return
	}
	file, err := x.FS.Open(x.path(r.file.Name + summarySuffix))
	if err != nil {
		return
	}
	defer file.Close()
	raw := make([]byte, 8*len(s.words)+8)
	if _, err := io.ReadFull(file, raw); err != nil {
		return
	}
	body, sum := raw[:len(raw)-8], raw[len(raw)-8:]
	if binary.LittleEndian.Uint64(sum) != summarySum(r, body) {
		return
	}
	for i := range s.words {
		s.words[i] = binary.LittleEndian.Uint64(body[8*i:])
	}
	r.summary.Store(s)
}

func summarySum(r *run, body []byte) uint64 {
	hash := xxhash.New()
	hash.Write(r.file.Hash[:])
	hash.Write(body)
	return hash.Sum64()
}

func (x *Index) lacksSummary(r *run) bool { return x.summaryWords(r) > 0 && r.summary.Load() == nil }

// summarize reads a base that lacks a summary, and makes one. A failure costs only time, and
// damage is met again by whoever needs that block.
func (x *Index) summarize(r *run) {
	if !x.lacksSummary(r) {
		return
	}
	s := x.newSummary(r)
	for keys := (&source{left: r.keys, blocks: blockReader{from: &r.blocks}}); keys.left > 0; {
		if keys.advance() != nil || x.closed.Load() {
			return
		}
		s.words[x.sizes.spread(keys.first.head, len(s.words))] |= s.mask(keys.first)
	}
	r.summary.Store(s)
	_ = x.saveSummary(r, s)
}

func (x *Index) saveSummary(r *run, s *summary) error {
	raw := make([]byte, 0, 8*len(s.words)+8)
	for _, word := range s.words {
		raw = binary.LittleEndian.AppendUint64(raw, word)
	}
	file, err := x.FS.Create(x.path(r.file.Name+summarySuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(binary.LittleEndian.AppendUint64(raw, summarySum(r, raw)))
	return errors.Join(err, file.Sync(), file.Close())
}

// holdUnsummarized returns the bases that lack a summary, as after a copy from a peer. Each must be released.
func (x *Index) holdUnsummarized() []*run {
	lacking := slices.DeleteFunc(slices.Collect(x.current.runs), func(r *run) bool { return !x.lacksSummary(r) })
	for _, r := range lacking {
		r.users.Add(1)
	}
	return lacking
}
