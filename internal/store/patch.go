package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"kestrelsound.coop/islandline/internal/store/volume"
)

// Damage is repaired where it lies, while the store goes on applying. Replicas do not share
// Pebble's tables, and are seldom at the same entry, so a patch goes by keys:
//
//  1. It finds the bad tables, and from then on notes every write to the keys that they span.
//  2. It reads through each span, and asks peers for the holes that it cannot read: holes.go.
//  3. Once the store has come as far as those peers had, their rows and the noted writes
//     are its own rows. The digest must say so, and vouch for any page of the open volume that a peer served.
//  4. It rewrites each span, and swaps that in by one edit of Pebble's manifest.
//
// No row changes its value, so a crash at any step leaves the same ledger.
type patch struct {
	store *Store
	books *books // an install replaces them, and so ends the patch
	peers Peers
	ids   []uint64
	pace  *rate.Limiter

	spans []pebble.KeyRange // in order and apart
	holes []hole            // likewise, and each within a span
	pages map[uint64][]byte // to go in place of bad ones
	// skipped is why keys were first passed over, in the hope that they have no rows.
	skipped error
	// since is the entry after which writes are noted, and until the latest at which a peer served rows.
	since, until uint64
	// written is guarded by the store's lock. A nil value is a deletion.
	written map[string][]byte
}

// catchUpWait is ample for a store that follows the log to come as far as a peer has.
const catchUpWait = 10 * time.Second

// patchTries allows for the cache, which hides a bad block only until the patch's own reading evicts it.
const patchTries = 4

// Patch repairs the store's Damage with what some peers can read, and then forgets it. It reads
// the rows twice, at so many bytes a second, and writes no more than room at a time.
// After an error the store works as before. Only one may run at once.
func (s *Store) Patch(ctx context.Context, peers Peers, ids []uint64, bytesPerSecond int, room uint64) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.users.Done()
	pace := rate.NewLimiter(rate.Limit(bytesPerSecond), scrubBurstBytes)
	for tries := 1; ; tries++ {
		p := &patch{store: s, peers: peers, ids: ids, pace: pace, pages: map[uint64][]byte{}}
		if err := p.run(ctx, room); !isDamage(err) || tries == patchTries {
			return err
		}
	}
}

func (p *patch) run(ctx context.Context, room uint64) error {
	s := p.store
	if err := p.findSpans(ctx, room); err != nil {
		return err
	}
	if err := s.change(p.begin); err != nil {
		return err
	}
	defer s.change(func() { p.books.patch = nil })
	for _, step := range []func(context.Context) error{p.fillHoles, p.catchUp, p.checkDigest, p.rewritePages, p.replaceSpans} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	s.disk.damage.Store(nil)
	return nil
}

// findSpans finds the keys of the bad tables.
func (p *patch) findSpans(ctx context.Context, room uint64) error {
	levels, err := p.store.disk.db.SSTables()
	if err != nil {
		return err
	}
	var spans []pebble.KeyRange
	for _, table := range slices.Concat(levels...) {
		err := p.store.checkTable(ctx, fmt.Sprintf("%s.sst", table.BackingSSTNum), p.pace)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case err == nil || errors.Is(err, fs.ErrNotExist):
		case isDamage(diagnose(err)):
			spans = append(spans, pebble.KeyRange{Start: bytes.Clone(table.Smallest.UserKey), End: keyAfter(table.Largest.UserKey)})
		default:
			return err
		}
	}
	p.spans = joinOverlapping(spans)
	for _, span := range p.spans {
		if need := bytesWithin(span, levels); need > room {
			return fmt.Errorf("rewriting a bad table may take %d bytes of the disk, and %d can be spared", need, room)
		}
	}
	return nil
}

func joinOverlapping(spans []pebble.KeyRange) (joined []pebble.KeyRange) {
	slices.SortFunc(spans, func(a, b pebble.KeyRange) int { return bytes.Compare(a.Start, b.Start) })
	for _, span := range spans {
		last := len(joined) - 1
		if last < 0 || bytes.Compare(joined[last].End, span.Start) < 0 {
			joined = append(joined, span)
		} else if bytes.Compare(joined[last].End, span.End) < 0 {
			joined[last].End = span.End
		}
	}
	return joined
}

// bytesWithin is an upper bound, which reads no table.
func bytesWithin(span pebble.KeyRange, levels [][]pebble.SSTableInfo) (total uint64) {
	for _, table := range slices.Concat(levels...) {
		if bytes.Compare(table.Smallest.UserKey, span.End) < 0 && bytes.Compare(span.Start, table.Largest.UserKey) <= 0 {
			total += table.Size
		}
	}
	return total
}

func keyAfter(key []byte) []byte { return append(bytes.Clone(key), 0) }

func holds(span pebble.KeyRange, key []byte) bool {
	return bytes.Compare(span.Start, key) <= 0 && bytes.Compare(key, span.End) < 0
}

// begin runs under the store's lock. The head is noted at once, since a peer's would not do.
func (p *patch) begin() {
	p.books = p.store.books
	p.books.patch = p
	p.since = p.books.head.position.Index
	p.written = map[string][]byte{string(headKey): p.books.head.append(nil)}
}

// note is told of each batch before it is committed.
func (p *patch) note(batch *pebble.Batch) {
	for writes := batch.Reader(); ; {
		kind, key, value, found, err := writes.Next()
		must(err)
		if !found {
			return
		}
		if !slices.ContainsFunc(p.spans, func(span pebble.KeyRange) bool { return holds(span, key) }) {
			continue
		}
		p.written[string(key)] = nil
		if kind == pebble.InternalKeyKindSet {
			p.written[string(key)] = bytes.Clone(value)
		}
	}
}

func (p *patch) catchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpWait)
	defer cancel()
	for p.store.Applied().Index < p.until {
		select {
		case <-time.After(pollPause):
		case <-ctx.Done():
			return fmt.Errorf("waiting to apply entry %d, as a peer has: %w", p.until, ctx.Err())
		}
	}
	return nil
}

// repaired yields a range's rows, with the holes filled. What it yields lasts one step.
func (p *patch) repaired(own rows, written map[string][]byte, span pebble.KeyRange) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		from := span.Start
		var pieces []iter.Seq2[[]byte, []byte]
		readTo := func(end []byte) {
			if bytes.Compare(from, end) < 0 {
				pieces = append(pieces, scan(own, from, end))
			}
		}
		for _, h := range p.holes {
			if holds(span, h.Start) {
				readTo(h.Start)
				pieces = append(pieces, h.rowsAfter(written))
				from = h.End
			}
		}
		readTo(span.End)
		for _, piece := range pieces {
			for key, value := range piece {
				if !yield(key, value) {
					return
				}
			}
		}
	}
}

func (p *patch) checkDigest(ctx context.Context) error {
	var written map[string][]byte
	f, err := p.store.freeze(func(*books) { written = maps.Clone(p.written) })
	if err != nil {
		return err
	}
	defer f.close()
	return f.guard(func() error {
		var digest Digest
		for key, value := range p.repaired(f.rows, written, pebble.KeyRange{Start: headKey, End: []byte{spacesEnd}}) {
			digest += digestOf(key, value)
			if err := p.pace.WaitN(ctx, min(len(key)+len(value), scrubBurstBytes)); err != nil {
				return err
			}
		}
		buffer := make([]byte, pageBytes)
		for number := volume.Last(f.labels).End; number < f.head.history.number; number++ {
			page, err := p.page(ctx, f, number, buffer)
			if err != nil {
				return err
			}
			digest += digestOf(numberKey(pageSpace, number), page)
			if err := p.pace.WaitN(ctx, pageBytes); err != nil {
				return err
			}
		}
		if digest != f.head.rows {
			return errors.Join(errors.New("the rows that can be read, here and on the nodes in reach, do not add up to the digest"), p.skipped)
		}
		return nil
	})
}

func (p *patch) replaceSpans(ctx context.Context) error {
	for _, span := range p.spans {
		// So that little is left to flush under the lock.
		if err := errors.Join(p.store.Flush(), ctx.Err()); err != nil {
			return err
		}
		var err error
		if stopped := p.store.change(func() { err = p.replace(span) }); stopped != nil {
			return stopped
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// replace runs under the store's lock.
func (p *patch) replace(span pebble.KeyRange) error {
	s, db := p.store, p.store.disk.db
	if s.books != p.books {
		return errors.New("a copy of another node's store has been installed meanwhile")
	}
	// The span's rows are durable at once, so all the others must be, as of the same commit.
	flushed, err := db.AsyncFlush()
	must(err)
	select {
	case <-flushed:
	case <-s.disk.stopped:
	}
	if err := s.Err(); err != nil {
		return err
	}
	tables := tableWriter{store: s, dir: s.path(incomingDir, "patch")} // A volume may be arriving beside it.
	defer s.config.FS.RemoveAll(tables.dir)                            // Open removes whatever this leaves.
	if err := errors.Join(p.write(span, &tables), tables.finish()); err != nil {
		return err
	}
	if len(tables.paths) == 0 {
		err = db.Excise(context.Background(), span)
	} else {
		_, err = db.IngestAndExcise(context.Background(), tables.paths, nil, nil, span)
	}
	return errors.Join(err, s.disk.failure())
}

func (p *patch) write(span pebble.KeyRange, tables *tableWriter) error {
	if err := p.store.config.FS.MkdirAll(tables.dir, 0o700); err != nil {
		return err
	}
	own, err := freezeRows(p.store.disk.db)
	if err != nil {
		return err
	}
	defer own.close()
	reading := frozenBooks{store: p.store}
	return reading.guard(func() error {
		for key, value := range p.repaired(own, p.written, span) {
			if err := tables.add(key, value); err != nil {
				return err
			}
		}
		return nil
	})
}
