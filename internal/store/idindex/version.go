package idindex

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/sys/pagecache"
)

// A Version is the runs of every shard at one moment. They stay readable until it
// is released, even if their files are deleted. It is safe for concurrent use.
type Version struct {
	sizes  *sizes
	shards [][]*run // each newest first
	users  atomic.Int32
}

func newVersion(s *sizes, shards [][]*run) *Version {
	v := &Version{sizes: s, shards: shards}
	v.users.Store(1)
	for r := range v.runs {
		r.users.Add(1)
	}
	return v
}

func (v *Version) runs(yield func(*run) bool) {
	for _, shard := range v.shards {
		for _, r := range shard {
			if !yield(r) {
				return
			}
		}
	}
}

// Release must be called once.
func (v *Version) Release() {
	if v.users.Add(-1) > 0 {
		return
	}
	for r := range v.runs {
		r.release()
	}
}

// Find returns a key's page, or zero if no run holds it.
func (v *Version) Find(key Key) (Page, error) { return v.find(key, (*blockFile).read, nil) }

// FindAside is Find, and waits aside for each block that is not in memory.
func (v *Version) FindAside(key Key, aside pagecache.Aside) (Page, error) {
	return v.find(key, func(f *blockFile, number int, block []byte) ([]byte, error) {
		if err := aside.Fetch(f.file, f.offset(number)); err != nil {
			return nil, err
		}
		return f.read(number, block)
	}, nil)
}

// find reads into block, unless that is nil.
func (v *Version) find(key Key, read reading, block []byte) (Page, error) {
	var doubt error
	wanted := newEntry(key, 0)
	for _, r := range v.shards[v.sizes.shardOf(wanted.head)] {
		if !r.mayHold(wanted) {
			continue
		}
		if block == nil {
			block = make([]byte, v.sizes.blockBytes)
		}
		page, err := r.find(wanted, read, block)
		if err == errUncached {
			doubt = err // The older runs' blocks should be asked for too.
		} else if page != 0 || err != nil {
			return page, err
		}
	}
	return 0, doubt
}

// Files yields each file and its bytes, in the order in which the rows list them.
// The bytes are for ReadAt alone.
func (v *Version) Files(yield func(chunked.File, vfs.File) bool) {
	for r := range v.runs {
		if !yield(r.file, r.blocks.file) {
			return
		}
	}
}
