package idindex

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"kestrelsound.coop/islandline/internal/store/chunked"
)

// A merge is one step of a shard: it makes one run of a table and some runs.
type merge struct {
	fresh  table
	inputs []*run
	wanted listing // with only the name of its file

	done chan struct{}
	run  *run // these two are set before done is closed
	err  error
}

// newMerge names the file after all that goes into it. So a file of that name is the
// right one, whether it is left from before a restart or came from another node.
func newMerge(s *sizes, step uint64, fresh table, runs []*run) *merge {
	m := &merge{fresh: fresh, done: make(chan struct{})}
	m.wanted = listing{level: s.level(step), keys: fresh.count}
	recipe := binary.BigEndian.AppendUint64(nil, fresh.sum)
	for _, r := range runs {
		if r.level <= m.wanted.level {
			m.inputs = append(m.inputs, r)
			m.wanted.keys += r.keys
			recipe = append(recipe, r.file.Hash[:]...)
		}
	}
	hash := sha256.Sum256(recipe)
	m.wanted.file.Name = fmt.Sprintf("%02d-%d-%x.ids", step%s.shards(), step/s.shards(), hash[:8])
	return m
}

// work carries out merges, in order, until the index is closed. Between them it summarizes
// some bases, which it releases.
func (x *Index) work(merges <-chan *merge, bases []*run) {
	for rested := restBefore(bases); ; {
		select {
		case m, open := <-merges:
			if !open {
				for _, r := range bases {
					r.release()
				}
				return
			}
			m.run, m.err = x.carryOut(m)
			close(m.done)
		case <-rested:
			x.summarize(bases[0])
			bases[0].release()
			bases = bases[1:]
			rested = restBefore(bases)
		}
	}
}

// restBefore returns a channel that never delivers if there are no bases.
func restBefore(bases []*run) <-chan time.Time {
	if len(bases) == 0 {
		return nil
	}
	return time.After(summaryRest)
}

func (x *Index) carryOut(m *merge) (*run, error) {
	if x.closed.Load() {
		return nil, errClosed
	}
	made := m.wanted
	var err error
	made.file, err = x.describe(made.file.Name)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, chunked.ErrDamaged) {
		made.file, err = x.write(m)
	}
	if err != nil {
		return nil, err
	}
	r, err := x.openRun(made)
	if err == nil {
		x.summarize(r)
	}
	return r, err
}

// describe finds the file of a merge that had finished before a restart.
func (x *Index) describe(name string) (chunked.File, error) {
	file, err := x.FS.Open(x.path(name))
	if err != nil {
		return chunked.File{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return chunked.File{}, err
	}
	if err := chunked.SyncDir(x.FS, x.Dir); err != nil { // The process may have died before it did this.
		return chunked.File{}, err
	}
	return chunked.Describe(name, info.Size(), file)
}

func (x *Index) write(m *merge) (chunked.File, error) {
	name := m.wanted.file.Name
	file, err := chunked.Create(x.FS, x.Dir, name)
	if err != nil {
		return chunked.File{}, err
	}
	if err := x.interleave(m, newRunWriter(file, newLayout(x.sizes, name), m.wanted.level, m.wanted.keys)); err != nil {
		file.Abandon()
		return chunked.File{}, err
	}
	return file.Finish()
}

// interleave writes the entries of all a merge's inputs, in order. There are few
// inputs, so the least is found by looking at each.
func (x *Index) interleave(m *merge, to *runWriter) error {
	sources := []*source{{left: m.fresh.count, entries: m.fresh.sorted()}}
	for _, r := range m.inputs {
		sources = append(sources, &source{left: r.keys, blocks: blockReader{from: &r.blocks}})
	}
	sources = slices.DeleteFunc(sources, func(s *source) bool { return s.left == 0 })
	for _, s := range sources {
		if err := s.advance(); err != nil {
			return err
		}
	}
	for len(sources) > 0 {
		least := 0
		for i := 1; i < len(sources); i++ {
			if sources[i].first.before(sources[least].first) {
				least = i
			}
		}
		if err := to.add(sources[least].first); err != nil {
			return err
		}
		if sources[least].left == 0 {
			sources = slices.Delete(sources, least, least+1)
		} else if err := sources[least].advance(); err != nil {
			return err
		}
		if x.closed.Load() {
			return errClosed
		}
	}
	return to.finish()
}

// A source is one input of a merge.
type source struct {
	first   entry
	left    int    // how many come after first
	entries []byte // those of them that have been read
	blocks  blockReader
}

func (s *source) advance() error {
	for len(s.entries) == 0 {
		payload, err := s.blocks.next()
		if err != nil {
			return err
		}
		s.entries = entriesOf(payload)
	}
	s.first = readEntry(s.entries)
	s.entries = s.entries[entryBytes:]
	s.left--
	return nil
}
