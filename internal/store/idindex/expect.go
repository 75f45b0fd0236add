package idindex

import (
	"cmp"

	"golang.org/x/sync/errgroup"
)

// shareKeys are worth a goroutine: they take some 100 µs, and waking one takes 10.
const shareKeys = 64

// Expect looks up the keys that Find will be asked for next, on as many cores as
// are free. The disk is given all its reads at once, so that a cold batch takes about
// as long as a cold key.
func (x *Index) Expect(keys []Key) error {
	clear(x.expected)
	pages := make([]Page, len(keys))
	var others errgroup.Group
	own := 0
	for ; len(keys)-own >= 2*shareKeys; own += shareKeys {
		first, end := own, own+shareKeys
		others.Go(func() error { return x.findAll(keys[first:end], pages[first:end], make([]byte, x.sizes.blockBytes)) })
	}
	ownErr := x.findAll(keys[own:], pages[own:], x.block)
	if err := cmp.Or(others.Wait(), ownErr); err != nil {
		return err
	}
	for i, key := range keys {
		x.expected[key] = pages[i]
	}
	return nil
}

// findAll first takes what is in memory, which asks the disk for the rest, and then waits.
func (x *Index) findAll(keys []Key, pages []Page, block []byte) (err error) {
	for _, key := range keys {
		x.fetch(key)
	}
	var uncached []int
	for i, key := range keys {
		if pages[i] = x.Recent(key); pages[i] != 0 {
			continue
		}
		if pages[i], err = x.current.find(key, x.counted((*blockFile).readCached), block); err != nil {
			uncached = append(uncached, i)
		}
	}
	for _, i := range uncached {
		if pages[i], err = x.current.find(keys[i], (*blockFile).read, block); err != nil {
			return err
		}
	}
	return nil
}

// fetch brings what Recent will read into the processor's cache.
func (x *Index) fetch(key Key) {
	shard := x.sizes.shardOf(key.head())
	x.waiting[shard].fetch(key)
	if m := x.merging[shard]; m != nil {
		m.fresh.fetch(key)
	}
}
