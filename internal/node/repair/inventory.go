package repair

import (
	"slices"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
)

// safeCopies of each closed volume are on members' disks, so that history is on a majority (P1).
//
// A node may go without a volume only if it has seen that many on other members. That holds
// up however many disks are replaced. Of all who go without, take the one that began to look
// last. Each of the three that it saw either has the volume still, or has been emptied since
// and is not yet back, for it would have had to look later.
const safeCopies = 3

// A survey is what a node's peers have answered, best donor first.
type survey struct {
	peers       []consensus.NodeID
	inventories map[consensus.NodeID]*replica.Inventory
	// members are the other nodes, by the newest charter that any has. One that is being
	// replaced may supply a volume, but is soon switched off, and so counts for no copy.
	members []consensus.NodeID
	// laggards are the peers that are no donors. They too may supply a volume, but are about
	// to replace their ledgers, and so count for no copy.
	laggards []consensus.NodeID
	excused  []consensus.NodeID
}

// survey asks the donors. If none of them has one of the wanted volumes, it asks the other
// members too, or two nodes with new disks would each wait for the other's answer.
func (r *Repairer) survey(need consensus.Need, wanted []uint64) survey {
	s := survey{inventories: map[consensus.NodeID]*replica.Inventory{}, excused: need.Excused}
	var newest replica.Inventory
	for i, inventory := range r.inventoriesOf(need.Donors) {
		if inventory == nil {
			continue
		}
		s.add(need.Donors[i], inventory)
		if inventory.Applied >= newest.Applied {
			newest = *inventory
		}
	}
	self := consensus.NodeID(r.replica.ID())
	s.members = slices.DeleteFunc(slices.Clone(newest.Members), func(id consensus.NodeID) bool { return id == self })

	unfound := slices.DeleteFunc(slices.Clone(wanted), s.isHeld)
	if len(unfound) == 0 {
		return s
	}
	others := slices.DeleteFunc(s.awaited(), func(id consensus.NodeID) bool { return slices.Contains(need.Donors, id) })
	// A node that may regain a volume itself waits for no other that may, since that would wait in turn.
	if own := r.replica.Inventory(); own != nil {
		unfound = slices.DeleteFunc(unfound, own.MayRegain)
	}
	for i, inventory := range r.inventoriesOf(others) {
		if inventory != nil && !slices.ContainsFunc(unfound, inventory.MayRegain) {
			s.add(others[i], inventory)
			s.laggards = append(s.laggards, others[i])
		}
		// A successor that has no vote yet cannot be excused by name, so any excuse covers its silence.
		if inventory == nil && len(need.Excused) > 0 && !slices.Contains(need.Voters, others[i]) {
			s.excused = append(slices.Clip(s.excused), others[i])
		}
	}
	return s
}

func (r *Repairer) inventoriesOf(peers []consensus.NodeID) []*replica.Inventory {
	answers := make([]*replica.Inventory, len(peers))
	r.region.Together(len(peers), func(i int) { answers[i] = r.region.Inventory(peers[i]) })
	return answers
}

func (s *survey) add(peer consensus.NodeID, inventory *replica.Inventory) {
	s.peers = append(s.peers, peer)
	s.inventories[peer] = inventory
}

// awaited returns the members that have not answered, and have not been excused.
func (s survey) awaited() []consensus.NodeID {
	return slices.DeleteFunc(slices.Clone(s.members), func(id consensus.NodeID) bool {
		return s.inventories[id] != nil || slices.Contains(s.excused, id)
	})
}

// copies counts the members that have a volume on their own disks, with no known corruption.
func (s survey) copies(volume uint64) (count int) {
	for _, id := range s.members {
		if slices.Contains(s.laggards, id) {
			continue
		}
		if inventory := s.inventories[id]; inventory != nil && inventory.HasSound(volume) && !inventory.IsArchived(volume) {
			count++
		}
	}
	return count
}

// holders returns the peers that have a volume. A corrupt copy may have the piece that is wanted.
func (s survey) holders(volume uint64) []consensus.NodeID {
	return slices.DeleteFunc(slices.Clone(s.peers), func(id consensus.NodeID) bool { return !s.inventories[id].Has(volume) })
}

// isScarce reports whether a node must not go without a volume.
func (s survey) isScarce(volume uint64) bool {
	if s.isSecured(volume) {
		return false
	}
	return s.copies(volume) < safeCopies && !s.isLost(volume)
}

// isSecured reports whether some peer knows of three copies in an archive.
func (s survey) isSecured(volume uint64) bool {
	return slices.ContainsFunc(s.peers, func(id consensus.NodeID) bool { return s.inventories[id].IsSecured(volume) })
}

// isHeld reports whether any peer that has answered has a sound copy.
func (s survey) isHeld(volume uint64) bool {
	return slices.ContainsFunc(s.peers, func(id consensus.NodeID) bool { return s.inventories[id].HasSound(volume) })
}

// isLost reports whether all have answered, and none has a sound copy. To wait would save nothing.
//
// An excused node need not answer. An excuse tolerates one old disk among the other four, so a
// volume that was on three disks is on one of theirs. Nor is anything given up: the excused
// node's disk stays as it is, and backfill fetches from it if it comes back.
func (s survey) isLost(volume uint64) bool {
	return len(s.members) > 0 && len(s.awaited()) == 0 && !s.isHeld(volume)
}
