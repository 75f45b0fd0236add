package courier

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// A harbour is the way to an island that has only a boat, and has to tell its peers so.
// Every load puts its region's newest statement on the drive. So when a drive brings one
// that is news, the boat is the quickest way from that region, and presumably to it.
//
// Boats come weeks apart, and leaders change sooner. So every node is told, and keeps
// the time as that of an empty file. Losing it costs one voyage.

// boatHops makes a boat count as a day older than it is, so that any daily window is preferred.
const boatHops = 144

func (c *Courier) boatsDir() string { return filepath.Join(c.config.Dir, "boats") }

func (c *Courier) recallBoats() error {
	if err := os.MkdirAll(c.boatsDir(), 0o700); err != nil {
		return err
	}
	files, err := os.ReadDir(c.boatsDir())
	for _, file := range files {
		region, nameErr := strconv.ParseUint(file.Name(), 10, 16)
		if info, err := file.Info(); nameErr == nil && err == nil {
			c.routes.boatCame(info.ModTime(), charter.RegionID(region))
		}
	}
	return err
}

func (c *Courier) noteBoat(from []charter.RegionID) {
	for _, region := range from {
		if c.node.Charter().Region(region) == nil {
			continue
		}
		c.mu.Lock()
		c.routes.boatCame(time.Now(), region)
		c.mu.Unlock()
		note := filepath.Join(c.boatsDir(), strconv.Itoa(int(region)))
		_ = os.WriteFile(note, nil, 0o600)
		_ = os.Chtimes(note, time.Time{}, time.Now()) // The file system may go by another clock.
	}
}

// watchForNews returns what to call once the pieces have been taken in.
func (c *Courier) watchForNews(pieces []cargo.Piece) (taken func()) {
	if len(pieces) == 0 || pieces[0].Parcel != nil { // Notices are sorted first.
		return func() {}
	}
	before, _ := c.readNotices()
	return func() {
		after, _ := c.readNotices()
		var from []charter.RegionID
		for _, notice := range after {
			known := slices.ContainsFunc(before, func(old ledger.Notice) bool { return offerOf(old) == offerOf(notice) })
			aboard := slices.ContainsFunc(pieces, func(piece cargo.Piece) bool { return bytes.Equal(piece.Notice, notice.Raw) })
			if notice.Kind == ledger.Statement && notice.Region != c.node.Region() && aboard && !known {
				from = append(from, notice.Region)
			}
		}
		if len(from) > 0 {
			c.noteBoat(from)
			c.tellSiblingsOfBoat(from)
		}
	}
}

// tellSiblingsOfBoat does not wait, since a node that is down must not hold up the unloading.
func (c *Courier) tellSiblingsOfBoat(from []charter.RegionID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, node := range c.home().Nodes {
		if node.ID == c.node.ID() || c.ctx.Err() != nil {
			continue
		}
		c.running.Go(func() {
			if line, err := c.dialSibling(c.ctx, node); err == nil {
				_, _ = line.hand(kindHello, hello{asks: from}.encode())
				line.hangUp()
			}
		})
	}
}

// hearOfBoat takes a sibling's hello, which has no other use.
func (c *Courier) hearOfBoat(body []byte) error {
	greeting, err := parseHello(body)
	if err == nil {
		c.noteBoat(greeting.asks)
	}
	return err
}
