package idindex

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Open loads the index that some durable rows describe, and removes every file that
// they have no use for. It reads the journal, the filters and the summaries, all of
// which are bounded whatever the number of keys.
func Open(config Config) (*Index, error) {
	x := &Index{Config: config, expected: map[Key]Page{}}
	for _, row := range x.rowsOf(headerRow) {
		x.Shape = Shape(row[0])
		copy(x.salt[:], row[1:])
	}
	if x.sizes = shapes[x.Shape]; x.sizes == nil {
		return nil, fmt.Errorf("%w: its shape is %d", errRows, x.Shape)
	}
	x.waiting = make([]table, x.sizes.shards())
	x.merging = make([]*merge, x.sizes.shards())
	x.merges = make(chan *merge, x.sizes.lag)
	x.block = make([]byte, x.sizes.blockBytes)

	err := x.openRuns()
	if err == nil {
		err = x.replay()
	}
	if err == nil {
		err = x.removeStrays()
	}
	if err != nil {
		x.Close()
		return nil, err
	}
	bases := x.holdUnsummarized()
	x.worker.Go(func() { x.work(x.merges, bases) })
	return x, nil
}

// openRuns makes a version of what it has opened even if it fails, for Close.
func (x *Index) openRuns() error {
	shards := make([][]*run, x.sizes.shards())
	defer func() { x.current = newVersion(x.sizes, shards) }()
	for shard, row := range x.rowsOf(shardRow) {
		listings, err := readListings(row)
		if err != nil {
			return err
		}
		for _, listed := range listings {
			r, err := x.openRun(listed)
			if err != nil {
				return err
			}
			shards[shard] = append(shards[shard], r)
		}
	}
	return nil
}

func (x *Index) path(name string) string { return x.FS.PathJoin(x.Dir, name) }

func (x *Index) openRun(listed listing) (*run, error) {
	file, err := x.FS.Open(x.path(listed.file.Name), vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	r := &run{listing: listed}
	r.blocks = blockFile{layout: newLayout(x.sizes, listed.file.Name), File: listed.file, file: file, damaged: x.Damaged}
	if err := r.loadFilter(); err != nil {
		file.Close()
		return nil, err
	}
	x.loadSummary(r)
	return r, nil
}

// replay adds the journal's entries again, and begins again the merges that had
// not been adopted.
func (x *Index) replay() error {
	var first uint64
	var entries []byte
	for number, row := range x.rowsOf(journalRow) {
		if entries == nil {
			first = number * x.sizes.rowKeys
		}
		if number*x.sizes.rowKeys != first+uint64(len(entries)/entryBytes) || len(row)%entryBytes != 0 {
			return fmt.Errorf("%w: row %d of the journal is out of place", errRows, number)
		}
		entries = append(entries, row...)
	}
	j := &x.journal
	j.added = first
	steps := (first + uint64(len(entries)/entryBytes)) / x.sizes.stepKeys
	for stored := range slices.Chunk(entries, entryBytes) {
		x.waiting[x.sizes.shardOf(Key(stored).head())].add(stored)
		j.added++
		if j.added%x.sizes.stepKeys != 0 {
			continue
		}
		if step := j.added/x.sizes.stepKeys - 1; step+x.sizes.lag >= steps {
			x.merges <- x.beginMerge(step)
		} else {
			x.waiting[step%x.sizes.shards()] = table{} // They are in a run.
		}
	}
	j.saved = int(j.added%x.sizes.rowKeys) * entryBytes
	j.last = slices.Clone(entries[len(entries)-j.saved:])
	return nil
}

// removeStrays removes retired files, unfinished ones, and those of merges that the
// rows have not reached.
func (x *Index) removeStrays() error {
	needed := map[string]bool{}
	for r := range x.current.runs {
		needed[r.file.Name] = true
	}
	for _, m := range x.merging {
		if m != nil {
			needed[m.wanted.file.Name] = true
		}
	}
	names, err := x.FS.List(x.Dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if needed[strings.TrimSuffix(name, summarySuffix)] {
			continue
		}
		if err := x.FS.Remove(x.path(name)); err != nil {
			return err
		}
	}
	return nil
}
