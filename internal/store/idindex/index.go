package idindex

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errClosed = errors.New("the id index is closed")

// A Config says where an index lives.
type Config struct {
	FS   vfs.FS
	Dir  string // for its files alone; it must exist
	Rows Rows
	// Shape is used only if the rows are empty.
	Shape Shape
	// SummaryBytes bounds the memory of the bases' summaries. It changes no answer.
	SummaryBytes int
	// Damaged is told, from any goroutine, each time that a block had to be rebuilt.
	Damaged func(Damage)
}

// An Index belongs to one goroutine, the writer. Others may call Salt, Recent and
// Pin, but never while the writer is in Begin, Add or Close.
type Index struct {
	Config
	sizes   *sizes
	salt    Salt
	journal journal

	waiting []table  // by shard
	merging []*merge // by shard; nil where none is under way
	current *Version
	retired []string // the files that adopted merges have replaced

	expected map[Key]Page
	block    []byte
	reads    atomic.Uint64

	merges chan *merge
	worker sync.WaitGroup
	closed atomic.Bool
}

// Len returns how many keys have been added.
func (x *Index) Len() uint64 { return x.journal.added }

// Begin gives an empty index its salt. It comes just before the first Add.
func (x *Index) Begin(salt Salt) {
	x.salt = salt
	x.Rows.Replace(rowKey(headerRow, 0), nil, append([]byte{byte(x.Shape)}, salt[:]...))
}

// Salt returns the salt, which is zero until Begin.
func (x *Index) Salt() *Salt { return &x.salt }

// Find returns a key's page, or zero if the key is new.
func (x *Index) Find(key Key) (Page, error) {
	if page, known := x.expected[key]; known {
		return page, nil
	}
	if page := x.Recent(key); page != 0 {
		return page, nil
	}
	return x.current.find(key, x.counted((*blockFile).read), x.block)
}

func (x *Index) counted(read reading) reading {
	return func(f *blockFile, number int, block []byte) ([]byte, error) {
		x.reads.Add(1)
		return read(f, number, block)
	}
}

// Recent is Find for the keys that are in no run yet. It reads no file.
func (x *Index) Recent(key Key) Page {
	shard := x.sizes.shardOf(key.head())
	page := x.waiting[shard].find(key)
	if m := x.merging[shard]; page == 0 && m != nil {
		return m.fresh.find(key)
	}
	return page
}

// Pin returns the runs, which hold all the keys that Recent does not.
func (x *Index) Pin() *Version {
	x.current.users.Add(1)
	return x.current
}

// Add takes a new key. After an error the index is good only for closing.
func (x *Index) Add(key Key, page Page) error {
	delete(x.expected, key)
	j := &x.journal
	j.last = newEntry(key, page).append(j.last)
	j.added++
	x.waiting[x.sizes.shardOf(key.head())].add(j.last[len(j.last)-entryBytes:])
	if j.added%x.sizes.rowKeys == 0 {
		x.Save()
	}
	if j.added%x.sizes.stepKeys != 0 {
		return nil
	}
	step := j.added/x.sizes.stepKeys - 1
	if step >= x.sizes.lag {
		if err := x.adopt(step - x.sizes.lag); err != nil {
			return err
		}
	}
	x.merges <- x.beginMerge(step)
	return nil
}

func (x *Index) beginMerge(step uint64) *merge {
	shard := step % x.sizes.shards()
	x.merging[shard] = newMerge(x.sizes, step, x.waiting[shard], x.current.shards[shard])
	x.waiting[shard] = table{cells: make([]entry, len(x.waiting[shard].cells))}
	return x.merging[shard]
}

// adopt puts the run that a step made in the place of its inputs.
func (x *Index) adopt(step uint64) error {
	shard := step % x.sizes.shards()
	m := x.merging[shard]
	<-m.done
	if m.err != nil {
		m.run, m.err = x.carryOut(m) // Hours may have passed, and the disk may have been repaired.
	}
	if m.err != nil {
		return m.err
	}
	before := x.current
	shards := slices.Clone(before.shards)
	shards[shard] = append([]*run{m.run}, shards[shard][len(m.inputs):]...)
	x.Rows.Replace(rowKey(shardRow, shard), listRuns(before.shards[shard]), listRuns(shards[shard]))
	x.current = newVersion(x.sizes, shards)
	before.Release()
	x.merging[shard] = nil
	for _, r := range m.inputs {
		x.retired = append(x.retired, r.file.Name)
		if r.summary.Load() != nil {
			x.retired = append(x.retired, r.file.Name+summarySuffix)
		}
	}
	if round := x.sizes.shards(); step+1 >= round {
		x.trimJournal(step + 1 - round) // Every shard has had a turn since.
	}
	return nil
}

// Due returns a channel that is closed when the next step need not wait for a merge.
// A writer that waits for it between commits seldom waits inside Add.
func (x *Index) Due() <-chan struct{} {
	next := x.journal.added / x.sizes.stepKeys
	if next < x.sizes.lag {
		return nil
	}
	return x.merging[(next-x.sizes.lag)%x.sizes.shards()].done
}

// TakeReads returns how many blocks Find and Expect have read since the last call.
func (x *Index) TakeReads() uint64 { return x.reads.Swap(0) }

// Retired returns the names of the files that the rows have ceased to list since
// the last call. They may be removed once those rows are durable.
func (x *Index) Retired() []string {
	names := x.retired
	x.retired = nil
	return names
}

// Close stops the merges. Pinned versions stay good.
func (x *Index) Close() {
	if x.closed.Swap(true) {
		return
	}
	close(x.merges)
	x.worker.Wait()
	for _, m := range x.merging {
		if m != nil && m.run != nil {
			m.run.blocks.file.Close()
		}
	}
	x.current.Release()
}
