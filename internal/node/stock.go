package node

import (
	"slices"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/store"
)

// safeCopies of each closed volume are on members' disks, so that history is on a majority (P1).
//
// A node may go without a volume only if it has seen that many on other members. That holds
// up however many disks are replaced. Of all who go without, take the one that began to look
// last. Each of the three that it saw either has the volume still, or has been emptied since
// and is not yet back, for it would have had to look later.
const safeCopies = 3

// A Stock is one node's word on the history that it has.
type Stock struct {
	store.Holdings
	// Members are the region's nodes by its charter, as of the entry Applied.
	Members []consensus.NodeID `json:"members"`
	Applied uint64             `json:"applied"`
}

// Stock returns the replica's own, or nil if its store has failed.
func (r *Replica) Stock() *Stock {
	applied := r.Store.Applied().Index
	holdings, err := r.Store.Holdings()
	if err != nil {
		return nil
	}
	return &Stock{holdings, r.Members(), applied}
}

// Incomplete reports whether the replica lacks any closed volume.
func (r *Replica) Incomplete() bool {
	missing, err := r.Store.MissingVolumes()
	return err != nil || len(missing) > 0
}

// A survey is what a node's peers have answered, best donor first.
type survey struct {
	peers  []consensus.NodeID
	stocks map[consensus.NodeID]*Stock
	// members are the other nodes, by the newest charter that any has. One that is being
	// replaced may lend a volume, but is soon switched off, and so counts for no copy.
	members []consensus.NodeID
}

func (r *Repairer) survey(donors []consensus.NodeID) survey {
	answers := make([]*Stock, len(donors))
	r.region.Together(len(donors), func(i int) { answers[i] = r.region.Stock(donors[i]) })
	s := survey{stocks: map[consensus.NodeID]*Stock{}}
	var newest Stock
	for i, stock := range answers {
		if stock == nil {
			continue
		}
		s.peers = append(s.peers, donors[i])
		s.stocks[donors[i]] = stock
		if stock.Applied >= newest.Applied {
			newest = *stock
		}
	}
	self := consensus.NodeID(r.replica.id)
	s.members = slices.DeleteFunc(slices.Clone(newest.Members), func(id consensus.NodeID) bool { return id == self })
	return s
}

// copies counts the members that have a volume with no known rot.
func (s survey) copies(volume uint64) (count int) {
	for _, id := range s.members {
		if stock := s.stocks[id]; stock != nil && stock.HasSound(volume) {
			count++
		}
	}
	return count
}

// holders returns the peers that have a volume. A rotten copy may have the piece that is wanted.
func (s survey) holders(volume uint64) []consensus.NodeID {
	return slices.DeleteFunc(slices.Clone(s.peers), func(id consensus.NodeID) bool { return !s.stocks[id].Has(volume) })
}

// isScarce reports whether a node must not go without a volume.
func (s survey) isScarce(volume uint64) bool {
	return s.copies(volume) < safeCopies && !s.isLost(volume)
}

// isLost reports whether all have answered, and none has a sound copy. To wait would save nothing.
func (s survey) isLost(volume uint64) bool {
	silent := slices.ContainsFunc(s.members, func(id consensus.NodeID) bool { return s.stocks[id] == nil })
	held := slices.ContainsFunc(s.peers, func(id consensus.NodeID) bool { return s.stocks[id].HasSound(volume) })
	return len(s.members) > 0 && !silent && !held
}
