package store

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/internal/wire"
)

// SaveRoom has Install need little more room than the copy takes, if the store is empty. The open volume's pages then
// move from the parts to its file, one part at a time. The price is that they are fetched again if Install is cut short.
func (c *Copy) SaveRoom() { c.savesRoom = true }

// unpackedFile holds those pages until they go on the shelf.
const unpackedFile = "open-volume"

func (c *Copy) unpackPages() (err error) {
	file, err := c.store.config.FS.Create(c.store.path(copyDir, unpackedFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	var left []part
	for _, p := range c.taken {
		rest, err := c.store.takePages(p, file)
		if err != nil {
			return err
		}
		left = append(left, rest...)
	}
	c.taken = left
	return file.Sync()
}

// takePages writes a part's pages, and returns the part that replaces it, if it has other rows.
func (s *Store) takePages(p part, to io.Writer) ([]part, error) {
	if p.first[0] > pageSpace || p.end[0] < pageSpace {
		return []part{p}, nil
	}
	rows, err := s.readRows(p.path)
	if err != nil {
		return nil, err
	}
	var pages, others []byte
	for r := wire.NewReader(rows); r.Len() > 0; {
		if key, value := r.Bytes(maxFrameBytes), r.Bytes(maxFrameBytes); key[0] == pageSpace {
			pages = append(pages, value...)
		} else {
			others = wire.AppendBytes(wire.AppendBytes(others, key), value)
		}
	}
	if err := s.config.FS.Remove(p.path); err != nil {
		return nil, err
	}
	if _, err := to.Write(pages); err != nil || others == nil {
		return nil, err
	}
	rest, err := s.writePart(others)
	return []part{rest}, err
}

// placePages is placeVolumes for the open one.
func (c *Copy) placePages() {
	s := c.store
	must(s.config.FS.Rename(s.path(copyDir, unpackedFile), s.path(volumesDir, volume.OpenName(c.labels))))
	must(chunked.SyncDir(s.config.FS, s.path(volumesDir)))
}
