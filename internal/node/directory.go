package node

import (
	"cmp"
	"slices"
	"sync"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
)

// A Directory decides who may speak to a node as one of its peers, and says where
// they are. It has no clock or socket, so the simulation runs it as it is.
//
// It goes by the newest charter that it has heard of, which may be ahead of the
// ledger's: a node must know its peers before it can follow their log. A node
// that the charter has dropped is still a peer, since it votes until its
// successor has caught up. Once this node has seen it leave the voters it has
// departed, and its key never works again, whatever an old disk says. A node
// that the region has swapped out is no peer from the moment that the ledger says so.
type Directory struct {
	replica *replica.Replica
	// arrival is the charter just before it admitted this node, or the founding one.
	arrival *charter.Charter

	mu       sync.Mutex
	newest   *charter.Charter
	heard    [][]byte         // the last of newest's amendments; the ledger has the rest
	compared *charter.Charter // the ledger's, when newest was last compared with it
	voters   []consensus.NodeID
	departed []charter.NodeID
	// reviewed is the ledger's charter, which it had by the entry reviewedAt.
	reviewed   *charter.Charter
	reviewedAt uint64
}

// NewDirectory starts from what a node keeps away from its data: a charter, all
// the amendments that made it, and what Departed last returned.
func NewDirectory(local *replica.Replica, known *charter.Charter, amendments [][]byte, departed []charter.NodeID) *Directory {
	arrival := known
	for arrival.Number > 0 && arrival.LastEntry(local.Region(), local.ID()) != nil {
		arrival = arrival.At(arrival.Number - 1)
	}
	return &Directory{replica: local, arrival: arrival, newest: known, heard: slices.Clone(amendments), departed: slices.Clone(departed)}
}

// Newest returns the newest charter that the node knows of.
func (d *Directory) Newest() *charter.Charter {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.current()
}

// current takes the ledger's charter if that is as new, or is on another branch.
func (d *Directory) current() *charter.Charter {
	applied := d.replica.Charter()
	if applied == d.compared {
		return d.newest
	}
	d.compared = applied
	if applied.Number >= d.newest.Number || d.newest.At(applied.Number).Hash() != applied.Hash() {
		d.newest = applied.WithSwaps(standingSwaps(d.newest, d.replica.Region()))
		d.heard = nil
	}
	return d.newest
}

// Find returns the charter's last word on a peer, or nil if that is no peer.
func (d *Directory) Find(id charter.NodeID) *charter.Node {
	d.mu.Lock()
	defer d.mu.Unlock()
	newest := d.current()
	// An amendment that crossed a swap names the dead node again, and this node's disk may be new.
	if ledger.Barred(d.replica.OwnSwaps(), id) || slices.Contains(d.departed, id) && newest.SwappedOut(d.replica.Region(), id) {
		return nil
	}
	if present := newest.Region(d.replica.Region()).Node(id); present != nil {
		return present
	}
	if !d.mayStillVote(id) {
		return nil
	}
	return newest.LastEntry(d.replica.Region(), id)
}

// mayStillVote judges a node that the charter has dropped. One that was dropped
// before this node was admitted most likely left long ago, and a newcomer that
// replays the log passes through times when it voted. So it must be a voter now.
// So must a spare that only a swap from the past speaks for, since retired keys can sign one.
func (d *Directory) mayStillVote(id charter.NodeID) bool {
	if slices.Contains(d.departed, id) {
		return false
	}
	region := d.replica.Region()
	droppedEarlier := d.arrival.LastEntry(region, id) != nil && d.arrival.Region(region).Node(id) == nil
	served := d.newest.Named().LastEntry(region, id) != nil ||
		slices.ContainsFunc(d.replica.OwnSwaps(), func(swap charter.Swap) bool { return swap.Spare == id })
	return served && !droppedEarlier || slices.Contains(d.voters, consensus.NodeID(id))
}

// Identify returns the peer that holds a TLS key.
func (d *Directory) Identify(key charter.Key) (charter.NodeID, bool) {
	holds := func(node charter.Node) bool { return node.TLSKey == key }
	for c := range d.Newest().Named().History() {
		region := c.Region(d.replica.Region())
		if region == nil {
			break
		}
		machines := region.Machines()
		if at := slices.IndexFunc(machines, holds); at >= 0 {
			peer := d.Find(machines[at].ID)
			return machines[at].ID, peer != nil && holds(*peer)
		}
	}
	return 0, false
}

// OwnSecret returns the TLS secret to show. A node that lacks the one which the
// charter names shows another: that makes it a stranger, who can still ask for news.
func (d *Directory) OwnSecret() *charter.Secret {
	keys := d.replica.Keys()
	if self := d.Newest().LastEntry(d.replica.Region(), d.replica.ID()); self != nil {
		return cmp.Or(keys.TLSSecret(self.TLSKey), keys.TLS[0])
	}
	return keys.TLS[0]
}

// Review follows who votes. Call it often.
func (d *Directory) Review(status consensus.Status) {
	applied := d.replica.Charter()
	index := d.replica.Store.Applied().Index
	d.mu.Lock()
	defer d.mu.Unlock()
	d.voters = nil
	if status.Trust != consensus.Lost {
		d.voters = status.Voters
	}
	if applied != d.reviewed {
		d.reviewed = applied
		d.reviewedAt = index
	}
	// In a status older than the charter, a node that has yet to join would seem to have left.
	if status.Applied < d.reviewedAt || len(status.Voters) == 0 {
		return
	}
	members := slices.Concat(status.Voters, status.Learners)
	for _, id := range d.droppedBy(applied) {
		if !slices.Contains(members, consensus.NodeID(id)) && !slices.Contains(d.departed, id) {
			d.departed = append(d.departed, id)
		}
	}
}

// Departed returns the nodes that have been seen to leave the voters for good.
func (d *Directory) Departed() []charter.NodeID {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.departed)
}

// droppedBy returns the nodes that the region once had, and by a charter has no longer.
func (d *Directory) droppedBy(c *charter.Charter) (dropped []charter.NodeID) {
	region := c.Region(d.replica.Region())
	if region == nil {
		return nil
	}
	note := func(id charter.NodeID) {
		if region.Node(id) == nil && c.LastEntry(region.ID, id) != nil && !slices.Contains(dropped, id) {
			dropped = append(dropped, id)
		}
	}
	for past := range c.Named().History() {
		if past.Region(region.ID) == nil {
			break
		}
		for _, node := range past.Region(region.ID).Nodes {
			note(node.ID)
		}
	}
	for _, swap := range d.replica.OwnSwaps() {
		note(swap.Spare)
	}
	return dropped
}
