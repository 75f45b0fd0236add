package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/internal/wire"
)

// A hole is a range of keys that the store cannot read, and its rows as peers had them.
type hole struct {
	pebble.KeyRange
	rows map[string][]byte
}

// rowsAfter yields the hole's rows in order, as some later writes have left them.
func (h hole) rowsAfter(written map[string][]byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		rows := maps.Clone(h.rows)
		for key, value := range written {
			if holds(h.KeyRange, []byte(key)) {
				rows[key] = value
			}
		}
		for _, key := range slices.Sorted(maps.Keys(rows)) {
			if rows[key] != nil && !yield([]byte(key), rows[key]) {
				return
			}
		}
	}
}

func (p *patch) fillHoles(ctx context.Context) error {
	f, err := p.store.freeze(nil)
	if err != nil {
		return err
	}
	defer f.close()
	for _, span := range p.spans {
		if span.Start[0] == pageSpace { // These are a snapshot's, and were deleted when it was loaded.
			p.holes = append(p.holes, hole{span, map[string][]byte{}})
			continue
		}
		if err := p.walk(ctx, f, span); err != nil {
			return err
		}
	}
	return nil
}

// walk reads a span from the store as far as it can, then a little from a peer, and so on.
func (p *patch) walk(ctx context.Context, f *frozenBooks, span pebble.KeyRange) error {
	for from := span.Start; bytes.Compare(from, span.End) < 0; {
		var last, lastValue []byte
		err := f.guard(func() error {
			for key, value := range scan(f.rows, from, span.End) {
				last = append(last[:0], key...)
				lastValue = append(lastValue[:0], value...)
			}
			return nil
		})
		if !isDamage(err) {
			return err
		}
		h := hole{pebble.KeyRange{Start: from}, map[string][]byte{}}
		if last != nil {
			// It goes in the hole, since a scan that includes it would run into the bad block.
			h.Start = last
			h.rows[string(last)] = lastValue
			from = keyAfter(last)
		}
		if from, err = p.fill(ctx, f, h.rows, from, span.End); err != nil {
			return err
		}
		h.End = from
		p.holes = append(p.holes, h)
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

// fill adds some rows from a key on, and returns the key at which to carry on.
func (p *patch) fill(ctx context.Context, f *frozenBooks, rows map[string][]byte, from, to []byte) (next []byte, err error) {
	if bytes.Compare(from, to) >= 0 {
		return to, nil
	}
	if next, err = p.fetchRows(ctx, p.since, rows, from, to); err == nil {
		return next, nil
	}
	// Between two blocks lie keys of no row, which only a node with both sound can read past.
	// Should this skip a row, the digest will show it, unless it is one of usage.
	if from[0] == usageSpace {
		return nil, err
	}
	p.skipped = cmp.Or(p.skipped, err)
	for _, later := range blockStarts(from) {
		if bytes.Compare(later, to) >= 0 {
			return to, nil
		}
		if f.canRead(later, to) {
			return later, nil
		}
		if next, err := p.fetchRows(ctx, p.since, rows, later, to); err == nil {
			return next, nil
		}
	}
	return nil, err
}

// blockStarts returns, in order, where Pebble's index may begin the block after one that ends
// just before a key. It cuts the last key short, and raises the last byte.
func blockStarts(key []byte) (starts [][]byte) {
	for i := len(key) - 1; i >= 0; i-- {
		if key[i] < 0xff {
			starts = append(starts, append(bytes.Clone(key[:i]), key[i]+1, 0))
		}
	}
	return starts
}

func (f *frozenBooks) canRead(from, to []byte) bool {
	cursor := f.rows.takeCursor(from, to)
	defer f.rows.giveBack(cursor)
	return cursor.First() || cursor.Error() == nil
}

// A peer that follows the log is seldom behind for as long as lagPolls of pollPause.
const (
	lagPolls  = 100
	pollPause = 10 * time.Millisecond
)

// fetchRows takes rows from the first peer that can read any and has applied an entry. It returns the key after them.
func (p *patch) fetchRows(ctx context.Context, applied uint64, rows map[string][]byte, from, to []byte) (next []byte, err error) {
	ids := p.ids
	for polls := 0; len(ids) > 0 && polls < lagPolls && ctx.Err() == nil; polls++ {
		if polls > 0 {
			time.Sleep(pollPause)
		}
		var behind []uint64
		for _, id := range ids {
			fetched, err := p.ask(id, from, to)
			switch {
			case err != nil:
			case fetched.index < applied:
				behind = append(behind, id)
			default:
				maps.Copy(rows, fetched.rows)
				p.until = max(p.until, fetched.index)
				return fetched.next, nil
			}
		}
		ids = behind
	}
	return nil, fmt.Errorf("no node in reach is up to date and can read the rows from key %x", from)
}

func (p *patch) ask(id uint64, from, to []byte) (soundRows, error) {
	reply, err := p.peers.Ask(id, soundRequest{from, to}.encode())
	if err != nil {
		return soundRows{}, err
	}
	return readSoundRows(reply, from, to)
}

// page returns a page of the open volume, from a peer if it is bad here. A full page is the same on every replica.
func (p *patch) page(ctx context.Context, f *frozenBooks, number uint64, buffer []byte) ([]byte, error) {
	page, err := f.pages.Read(number, buffer)
	if _, isBad := errors.AsType[volume.Damaged](err); !isBad {
		return page, err
	}
	key := numberKey(pageSpace, number)
	rows := map[string][]byte{}
	if _, err := p.fetchRows(ctx, f.head.position.Index, rows, key, keyAfter(key)); err != nil {
		return nil, err
	}
	page = rows[string(key)]
	if len(page) != pageBytes {
		return nil, fmt.Errorf("page %d is no longer in a peer's open volume", number)
	}
	p.pages[number] = page
	return page, nil
}

func (p *patch) rewritePages(context.Context) error {
	for number, page := range p.pages {
		if err := p.store.disk.shelf.Rewrite(number, (*volume.Page)(page)); err != nil {
			return err
		}
	}
	return nil
}

// A soundRequest asks for a few of a peer's present rows.
type soundRequest struct{ from, to []byte }

// soundBytes are a few blocks, after which the asker can most likely read its own again.
const soundBytes = 32 << 10

func (q soundRequest) encode() []byte {
	return wire.AppendBytes(wire.AppendBytes([]byte{askSound}, q.from), q.to)
}

func readSoundRequest(r *wire.Reader) (q soundRequest) {
	q.from = r.Bytes(r.Len())
	q.to = r.Bytes(r.Len())
	if len(q.from) == 0 || bytes.Compare(q.from, q.to) >= 0 {
		r.Fail("an empty range of keys")
	}
	return q
}

// serveSoundRows gives what comes before a bad block of its own, if anything does.
func (s *Store) serveSoundRows(to []byte, asked soundRequest, pace Pace) ([]byte, error) {
	f, err := s.freeze(nil)
	if err != nil {
		return nil, err
	}
	defer f.close()
	var rows []byte
	var isAll bool
	err = f.guard(func() error {
		for key, value := range f.hotRows(asked.from, asked.to) {
			if rows = wire.AppendBytes(wire.AppendBytes(rows, key), value); len(rows) >= soundBytes {
				return nil
			}
		}
		isAll = true
		return nil
	})
	if err != nil && len(rows) == 0 {
		return nil, err
	}
	to = wire.AppendBool(binary.AppendUvarint(to, f.head.position.Index), isAll)
	return append(to, rows...), pace(len(rows))
}

// soundRows are all that a peer had before the key next, when it had applied an entry.
type soundRows struct {
	index uint64
	rows  map[string][]byte
	next  []byte
}

func readSoundRows(reply, from, to []byte) (soundRows, error) {
	r := wire.NewReader(reply)
	fetched := soundRows{index: r.Uvarint(), rows: map[string][]byte{}, next: from}
	isAll := r.Bool()
	for r.Len() > 0 && r.Err() == nil {
		key, value := r.Bytes(maxFrameBytes), r.Bytes(maxFrameBytes)
		if len(value) == 0 || !holds(pebble.KeyRange{Start: fetched.next, End: to}, key) {
			r.Fail("a row is out of place")
		}
		fetched.rows[string(key)] = value
		fetched.next = keyAfter(key)
	}
	if isAll {
		fetched.next = to
	} else if len(fetched.rows) == 0 {
		r.Fail("a reply has no rows")
	}
	return fetched, r.Close()
}
