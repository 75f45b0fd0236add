package courier

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
)

// ErrNoSuchPeer means that a region is this one, or is not in the charter.
var ErrNoSuchPeer = errors.New("no such peer")

// Status is what one node's courier has seen since it started. Only the
// leader's has links.
type Status struct {
	Paused bool
	Peers  []PeerStatus
	// Taken counts the cargo that has come by any way.
	Taken cargo.Delivery
	// HeldBytes is the disk taken by other regions' cargo.
	HeldBytes int64
}

// PeerStatus is the state of the link to one region.
type PeerStatus struct {
	Region            charter.RegionID
	Connected, Paused bool
	// LastHeard is by this machine's clock, or zero for never.
	LastHeard                charter.Time
	SentBytes, ReceivedBytes uint64
}

// Status returns the state of the links and the relay.
func (c *Courier) Status() Status {
	status := Status{HeldBytes: c.hold.bytes()}
	c.mu.Lock()
	defer c.mu.Unlock()
	status.Paused, status.Taken = c.paused.All, c.taken
	for _, id := range slices.Sorted(maps.Keys(c.peers)) {
		p := c.peers[id]
		status.Peers = append(status.Peers, PeerStatus{
			Region: id, Connected: c.routes.connected[id], Paused: c.paused.covers(id),
			LastHeard: charter.Time(p.lastHeard.Load()),
			SentBytes: p.sentBytes.Load(), ReceivedBytes: p.receivedBytes.Load(),
		})
	}
	return status
}

// pauses is what an operator has switched off. It outlasts a restart.
type pauses struct {
	All bool `json:"all"`
	// Except lists the peers whose links are the other way.
	Except []charter.RegionID `json:"except,omitempty"`
}

const pausesFile = "paused.json"

func (p pauses) covers(peer charter.RegionID) bool { return p.All != slices.Contains(p.Except, peer) }

// SetPaused pauses or resumes this node's links to the peers named, or else all
// its links. Leadership moves, so an operator tells each of the five.
func (c *Courier) SetPaused(paused bool, peers ...charter.RegionID) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	next := pauses{c.paused.All, slices.Clone(c.paused.Except)}
	if len(peers) == 0 {
		next = pauses{All: paused}
	}
	for _, peer := range peers {
		if peer == c.node.Region() || c.node.Charter().Region(peer) == nil {
			return fmt.Errorf("%w: region %d", ErrNoSuchPeer, peer)
		}
		next.Except = slices.DeleteFunc(next.Except, func(other charter.RegionID) bool { return other == peer })
		if paused != next.All {
			next.Except = append(next.Except, peer)
		}
	}
	if err := next.write(c.config.Dir); err != nil {
		return fmt.Errorf("saving which links are paused: %w", err)
	}
	c.paused = next
	c.arrangeLinks()
	return nil
}

func (p pauses) write(dir string) error {
	text, err := json.Marshal(p)
	if err != nil {
		return err
	}
	path := filepath.Join(dir, pausesFile)
	if err := os.WriteFile(path+".new", text, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// readPauses takes a file that a power cut has spoiled as no pause, since a
// link that is open when it should not be harms no money.
func readPauses(dir string) (p pauses, err error) {
	text, err := os.ReadFile(filepath.Join(dir, pausesFile))
	if errors.Is(err, fs.ErrNotExist) || err == nil && json.Unmarshal(text, &p) != nil {
		return pauses{}, nil
	}
	return p, err
}
