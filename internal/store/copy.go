package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/internal/wire"
)

// copyDir holds what has come of a copy: its parts, and its id files.
const copyDir = "copy"

// A Copy is a peer's hot state on its way here: first the rows, from that one peer, and then
// the id files that they name, from several. It is not safe for concurrent use, and a store has
// one at a time.
//
// What has arrived stays on the disk, whatever becomes of the Copy, the donor or this
// process. The next Copy keeps each part that is still the same, though its snapshot is
// newer or another peer's.
type Copy struct {
	store    *Store
	donors   *donors
	rowDonor uint64 // of the rows
	name     hash   // of the snapshot
	head     head

	// The rows below cursor are in taken. Parts beyond it that earlier copies left are in held.
	cursor      []byte
	taken, held []part

	// The rest is known once all the rows have come, and add up.
	hasRows          bool
	labels           []volume.Label
	idFiles, volumes []chunked.File
	wanted           []wantedFile
	downloads        []*Download

	bytes, total uint64
	savesRoom    bool
}

// BeginCopy has the first of some donors freeze a snapshot, and takes stock of what earlier
// copies left. The Copy must be closed.
func (s *Store) BeginCopy(peers Peers, ids []uint64) (*Copy, error) {
	offer, err := peers.Ask(ids[0], []byte{askOffer})
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(offer)
	c := &Copy{store: s, donors: newDonors(peers, ids), rowDonor: ids[0], total: r.Uvarint(), cursor: []byte{headSpace + 1}}
	row := r.Rest()
	c.name = sha256.Sum256(row)
	c.head, err = parseHead(row)
	if errors.Is(err, ErrCorrupt) {
		return nil, fmt.Errorf("%w: its head is malformed", ErrBadSnapshot)
	}
	if err != nil {
		return nil, err
	}
	if err := c.head.checkOwner(s.config); err != nil {
		return nil, err
	}
	_ = s.config.FS.Remove(s.path(copyDir, unpackedFile)) // There is seldom one.
	if c.held, err = s.recoverParts(); err != nil {
		return nil, err
	}
	return c, nil
}

// BeginsCopy reports whether a request for ServeTransfer is the first of a Copy.
func BeginsCopy(request []byte) bool { return len(request) > 0 && request[0] == askOffer }

// StillCopying returns a request for ServeTransfer that only keeps the asker's snapshot from expiring. It names none, so the answer is an error.
func StillCopying() []byte { return rowsRequest{from: []byte{0}, to: []byte{1}}.encode() }

// Position is where the store will be once the copy is installed.
func (c *Copy) Position() Position { return c.head.position }

// Progress returns the bytes that are here, and about how many there are in all.
func (c *Copy) Progress() (done, total uint64) { return c.bytes, max(c.bytes, c.total) }

// Done reports whether all has arrived.
func (c *Copy) Done() bool { return c.hasRows && len(c.wanted)+len(c.downloads) == 0 }

// AskInstead says which peers are now best asked for the id files, unless their turn has come
// already. The one that serves the rows stays among them, since only it is sure to have all.
func (c *Copy) AskInstead(ids []uint64) {
	if c.hasRows {
		return
	}
	c.donors = newDonors(c.donors.peers, ids)
	if !slices.Contains(ids, c.rowDonor) {
		c.donors.ids = append(c.donors.ids, c.rowDonor)
	}
}

// Step fetches a few megabytes. After an error, begin again.
func (c *Copy) Step() error {
	if c.hasRows {
		return c.stepFiles()
	}
	if err := c.stepRows(); err != nil || c.cursor[0] < spacesEnd {
		return err
	}
	if err := c.checkRows(); err != nil {
		return err
	}
	c.hasRows = true
	return c.wantIDFiles()
}

func (c *Copy) stepRows() error {
	asked := c.nextRequest()
	reply, err := c.donors.peers.Ask(c.rowDonor, asked.encode())
	if err != nil {
		return err
	}
	rows, end, ok := splitPart(reply)
	same, next := end.same, end.next
	if len(next) == 0 {
		next = asked.to
	}
	offered := asked.held != hash{}
	if !ok || same && !offered || bytes.Compare(next, asked.from) <= 0 || bytes.Compare(next, asked.to) > 0 {
		return fmt.Errorf("%w: a reply does not fit its request", ErrBadSnapshot)
	}
	if offered {
		err = c.settleHeld(same)
	}
	if err == nil && !same && len(rows) > 0 {
		err = c.take(rows, next)
	}
	c.cursor = bytes.Clone(next)
	return err
}

// nextRequest asks about the next part that is held, or for what comes before it.
func (c *Copy) nextRequest() rowsRequest {
	request := rowsRequest{snapshot: c.name, from: c.cursor, to: []byte{spacesEnd}}
	if len(c.held) == 0 {
		return request
	}
	next := c.held[0]
	if bytes.Equal(next.first, c.cursor) {
		request.to = next.end
		request.held = next.hash
	} else {
		request.to = next.first
	}
	return request
}

func (c *Copy) settleHeld(same bool) error {
	p := c.held[0]
	c.held = c.held[1:]
	if !same {
		return c.store.config.FS.Remove(p.path)
	}
	c.keep(p)
	return nil
}

func (c *Copy) take(rows, end []byte) error {
	p, err := c.store.writePart(rows)
	if err != nil {
		return err
	}
	if bytes.Compare(p.first, c.cursor) < 0 || bytes.Compare(p.end, end) > 0 {
		return fmt.Errorf("%w: a part has rows that were not asked for", ErrBadSnapshot)
	}
	c.keep(p)
	return nil
}

func (c *Copy) keep(p part) {
	c.taken = append(c.taken, p)
	c.bytes += p.bytes
}

// checkRows holds the rows against their head's digest, and the labels against each other.
func (c *Copy) checkRows() (err error) {
	var digest Digest
	for _, p := range c.taken {
		digest += p.digest
		for _, label := range p.labels {
			if c.labels, err = volume.AppendLabel(c.labels, label); err != nil {
				return fmt.Errorf("%w: %v", ErrBadSnapshot, err)
			}
		}
	}
	if digest != c.head.rows {
		return fmt.Errorf("%w: its rows do not add up to its digest", ErrBadSnapshot)
	}
	return nil
}

// Install makes the copy the store's state, as Store.Install does. The closed volumes that the
// two share stay. The copy must be Done, and newer than the store.
func (c *Copy) Install() error {
	s := c.store
	unpacks := c.savesRoom && s.Applied().Index == 0 // Or a crash could leave the old rows with the new volume.
	if unpacks {
		if err := c.unpackPages(); err != nil {
			return err
		}
	}
	head, err := s.writePart(wire.AppendBytes(wire.AppendBytes(nil, headKey), c.head.append(nil)))
	if err != nil {
		return err
	}
	var paths []string
	for _, p := range slices.Concat([]part{head}, c.taken) {
		paths = append(paths, p.path)
	}
	unshared := s.Volumes()[c.sharedVolumes():]
	return s.replaceRows(paths, func() {
		for _, label := range unshared { // A file has only its number for a name, and would pass for the copy's.
			must(s.disk.shelf.Drop(label))
		}
		s.placeIDFiles(s.path(copyDir, idsDir), c.idFiles)
		s.placeVolumes(s.path(fetchedDir), c.volumes)
		if unpacks {
			c.placePages()
		}
	})
}

// Close leaves what has come on the disk.
func (c *Copy) Close() {
	for _, d := range c.downloads {
		_ = d.Close() // The next copy checks what it holds.
	}
	c.downloads = nil
}

// DiscardCopy deletes what unfinished copies have left.
func (s *Store) DiscardCopy() error { return s.config.FS.RemoveAll(s.path(copyDir)) }
