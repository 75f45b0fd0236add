package node

import (
	"slices"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/volume"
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
	// Unshelved is as in Store.UnshelvedVolumes.
	Unshelved []string `json:"unshelved,omitempty"`
}

// Stock returns the replica's own, or nil if its store has failed.
func (r *Replica) Stock() *Stock {
	applied := r.Store.Applied().Index
	holdings, err := r.Store.Holdings()
	if err != nil {
		return nil
	}
	return &Stock{holdings, r.Members(), applied, r.Store.UnshelvedVolumes()}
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
	// laggards are the peers that are no donors. They too may lend a volume, but are about
	// to replace their ledgers, and so count for no copy.
	laggards []consensus.NodeID
	excused  []consensus.NodeID
}

// survey asks the donors. If none of them has one of the wanted volumes, it asks the other
// members too, or two nodes with new disks would each wait for the other's answer.
func (r *Repairer) survey(need consensus.Need, wanted []uint64) survey {
	s := survey{stocks: map[consensus.NodeID]*Stock{}, excused: need.Excused}
	var newest Stock
	for i, stock := range r.stocksOf(need.Donors) {
		if stock == nil {
			continue
		}
		s.add(need.Donors[i], stock)
		if stock.Applied >= newest.Applied {
			newest = *stock
		}
	}
	self := consensus.NodeID(r.replica.id)
	s.members = slices.DeleteFunc(slices.Clone(newest.Members), func(id consensus.NodeID) bool { return id == self })

	unfound := slices.DeleteFunc(slices.Clone(wanted), s.isHeld)
	if len(unfound) == 0 {
		return s
	}
	others := slices.DeleteFunc(s.awaited(), func(id consensus.NodeID) bool { return slices.Contains(need.Donors, id) })
	// A node that may regain a volume itself waits for no other that may, since that would wait in turn.
	if own := r.replica.Stock(); own != nil {
		unfound = slices.DeleteFunc(unfound, own.mayRegain)
	}
	for i, stock := range r.stocksOf(others) {
		if stock != nil && !slices.ContainsFunc(unfound, stock.mayRegain) {
			s.add(others[i], stock)
			s.laggards = append(s.laggards, others[i])
		}
		// A successor that has no vote yet cannot be excused by name, so any excuse covers its silence.
		if stock == nil && len(need.Excused) > 0 && !slices.Contains(need.Voters, others[i]) {
			s.excused = append(slices.Clip(s.excused), others[i])
		}
	}
	return s
}

func (r *Repairer) stocksOf(peers []consensus.NodeID) []*Stock {
	answers := make([]*Stock, len(peers))
	r.region.Together(len(peers), func(i int) { answers[i] = r.region.Stock(peers[i]) })
	return answers
}

// mayRegain reports whether a volume's file is on the node's disk, though its ledger does
// not name it yet. Such a node cannot say that it lacks the volume.
func (s *Stock) mayRegain(number uint64) bool {
	return number > s.Closed && slices.Contains(s.Unshelved, volume.Label{Number: number}.File().Name)
}

func (s *survey) add(peer consensus.NodeID, stock *Stock) {
	s.peers = append(s.peers, peer)
	s.stocks[peer] = stock
}

// awaited returns the members that have not answered, and have not been excused.
func (s survey) awaited() []consensus.NodeID {
	return slices.DeleteFunc(slices.Clone(s.members), func(id consensus.NodeID) bool {
		return s.stocks[id] != nil || slices.Contains(s.excused, id)
	})
}

// copies counts the members that have a volume with no known rot.
func (s survey) copies(volume uint64) (count int) {
	for _, id := range s.members {
		if slices.Contains(s.laggards, id) {
			continue
		}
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

// isHeld reports whether any peer that has answered has a sound copy.
func (s survey) isHeld(volume uint64) bool {
	return slices.ContainsFunc(s.peers, func(id consensus.NodeID) bool { return s.stocks[id].HasSound(volume) })
}

// isLost reports whether all have answered, and none has a sound copy. To wait would save nothing.
//
// An excused node need not answer. An excuse tolerates one old disk among the other four, so a
// volume that was on three disks is on one of theirs. Nor is anything given up: the excused
// node's disk stays as it is, and upkeep fetches from it if it comes back.
func (s survey) isLost(volume uint64) bool {
	return len(s.members) > 0 && len(s.awaited()) == 0 && !s.isHeld(volume)
}
