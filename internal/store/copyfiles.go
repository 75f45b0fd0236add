package store

import (
	"errors"
	"slices"

	"kestrelsound.coop/islandline/internal/store/chunked"
)

const (
	// downloadsAtOnce keep each of the busyDonors reading while another piece is on its way.
	downloadsAtOnce = 2 * busyDonors
	// piecesInStep are fetched of each, so that the quick seldom wait for the slow.
	piecesInStep = 4
)

// A wantedFile is one that a copy needs, and whose download has yet to begin.
type wantedFile func() (*Download, error)

// wantIDFiles follows the last of the rows. It deletes the files that only older snapshots named.
func (c *Copy) wantIDFiles() error {
	s, dir := c.store, c.store.path(copyDir, idsDir)
	if err := makeDir(s.config.FS, dir); err != nil {
		return err
	}
	spares := append([]string{s.path(idsDir)}, s.sparesIn(idsDir)...)
	names := map[string]bool{}
	for _, p := range c.taken {
		c.idFiles = append(c.idFiles, p.idFiles...)
	}
	c.total = c.bytes
	for _, file := range c.idFiles {
		names[file.Name] = true
		names[file.Name+chunked.Unfinished] = true
		c.total += uint64(file.Size)
		c.wanted = append(c.wanted, func() (*Download, error) { return s.download(file, dir, spares, c.donors) })
	}
	held, err := s.config.FS.List(dir)
	for _, name := range held {
		if !names[name] {
			err = errors.Join(err, s.config.FS.Remove(s.config.FS.PathJoin(dir, name)))
		}
	}
	return err
}

// Lacks returns the numbers of the closed volumes that are new to the store, and that it would
// lack were the copy installed now. The copy must be Done.
func (c *Copy) Lacks() (numbers []uint64) {
	for _, label := range c.labels[c.sharedVolumes():] {
		if !slices.Contains(c.volumes, label.File()) {
			numbers = append(numbers, label.Number)
		}
	}
	return numbers
}

// sharedVolumes counts the store's closed volumes that the copy names too. That is all of
// them, unless the store is of another history.
func (c *Copy) sharedVolumes() (count int) {
	own := c.store.Volumes()
	for count < min(len(own), len(c.labels)) && own[count] == c.labels[count] {
		count++
	}
	return count
}

// Volumes returns the closed volumes that the copy names. It must be Done.
func (c *Copy) Volumes() Held {
	named := Held{}
	for _, label := range c.labels {
		named[label.Root] = true
	}
	return named
}

// Include adds a volume that it Lacks to the copy, which is then no longer Done.
func (c *Copy) Include(number uint64, holders []uint64) {
	file := c.labels[number-1].File()
	c.volumes = append(c.volumes, file)
	c.total += uint64(file.Size)
	c.wanted = append(c.wanted, func() (*Download, error) {
		return c.store.downloadVolume(file, newDonors(c.donors.peers, holders))
	})
}

func (c *Copy) stepFiles() error {
	for len(c.wanted) > 0 && len(c.downloads) < downloadsAtOnce {
		d, err := c.wanted[0]()
		if err != nil {
			return err
		}
		c.wanted = c.wanted[1:]
		if d.repair == nil {
			c.bytes += uint64(d.file.Size) // An earlier copy fetched it.
		} else {
			c.downloads = append(c.downloads, d)
		}
	}
	errs, bytes := make([]error, len(c.downloads)), make([]int, len(c.downloads))
	c.donors.peers.Together(len(c.downloads), func(i int) {
		d := c.downloads[i]
		for range piecesInStep {
			var piece int
			piece, errs[i] = d.Step()
			bytes[i] += piece
			if errs[i] != nil || d.Done() {
				return
			}
		}
	})
	for _, fetched := range bytes {
		c.bytes += uint64(fetched)
	}
	c.downloads = slices.DeleteFunc(c.downloads, (*Download).Done)
	return errors.Join(errs...)
}
