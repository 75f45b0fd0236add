package idindex

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kestrelsound.coop/islandline/internal/sys/prefetch"
)

// A table is the keys that a shard has gained since its last step. It is not one of Go's maps,
// because a key says where its cell is, so the cells of a whole batch can be fetched at once.
type table struct {
	cells []entry // a power of two, probed in order; page zero is empty
	count int
	sum   uint64 // of a hash of each entry
}

// home needs no hash, since a key is one, and a salted one.
func (t *table) home(e entry) int { return int(e.tail^uint32(e.head)) & (len(t.cells) - 1) }

// cellOf returns the cell that holds an entry's key, or the empty one that would.
func (t *table) cellOf(e entry) *entry {
	for i := t.home(e); ; i = (i + 1) & (len(t.cells) - 1) {
		if cell := &t.cells[i]; cell.page == 0 || cell.head == e.head && cell.tail == e.tail {
			return cell
		}
	}
}

// find returns zero if the key is not here.
func (t *table) find(key Key) Page {
	if t.count == 0 {
		return 0
	}
	return t.cellOf(newEntry(key, 0)).page
}

func (t *table) fetch(key Key) {
	if t.count > 0 {
		prefetch.Elements(t.cells, []uint32{uint32(t.home(newEntry(key, 0)))})
	}
}

func (t *table) add(stored []byte) {
	if 4*t.count >= 3*len(t.cells) {
		t.grow()
	}
	added := readEntry(stored)
	cell := t.cellOf(added)
	if cell.page == 0 {
		t.count++
	}
	*cell = added
	t.sum += xxhash.Sum64(stored)
}

func (t *table) grow() {
	entries := t.entries()
	t.cells = make([]entry, max(2*len(t.cells), 8))
	for _, e := range entries {
		*t.cellOf(e) = e
	}
}

func (t *table) entries() []entry {
	entries := make([]entry, 0, t.count)
	for _, cell := range t.cells {
		if cell.page != 0 {
			entries = append(entries, cell)
		}
	}
	return entries
}

// sorted returns the entries as they are stored.
func (t *table) sorted() []byte {
	entries := t.entries()
	slices.SortFunc(entries, func(a, b entry) int {
		if a.head != b.head {
			return cmp.Compare(a.head, b.head)
		}
		return cmp.Compare(a.tail, b.tail)
	})
	stored := make([]byte, 0, len(entries)*entryBytes)
	for _, e := range entries {
		stored = e.append(stored)
	}
	return stored
}
