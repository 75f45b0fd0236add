package replica

import (
	"slices"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// An Inventory is one node's word on the history that it has.
type Inventory struct {
	store.Holdings
	// Members are the region's nodes by its charter, as of the entry Applied.
	Members []consensus.NodeID `json:"members"`
	Applied uint64             `json:"applied"`
	// Unshelved is as in Store.UnshelvedVolumes.
	Unshelved []string `json:"unshelved,omitempty"`
	// Unsound is set if its hot state is damaged or disputed.
	Unsound bool `json:"unsound,omitempty"`
}

// Inventory returns the replica's own, or nil if its store has failed.
func (r *Replica) Inventory() *Inventory {
	applied := r.Store.Applied().Index
	holdings, err := r.Store.Holdings()
	if err != nil {
		return nil
	}
	return &Inventory{holdings, r.Members(), applied, r.Store.UnshelvedVolumes(), r.Store.Damage() != nil || r.Disputed()}
}

// Incomplete reports whether the replica lacks any closed volume.
func (r *Replica) Incomplete() bool {
	missing, err := r.Store.LackedVolumes()
	return err != nil || len(missing) > 0
}

// ServeTransfer is Store.ServeTransfer, but that a disputed ledger is not copied by accident.
func (r *Replica) ServeTransfer(to []byte, peer consensus.NodeID, request []byte, pace func(bytes int) error) ([]byte, error) {
	if store.BeginsCopy(request) && !r.Agreement.MayServeCopy(peer) {
		return nil, errDisputed
	}
	return r.Store.ServeTransfer(to, peer, request, pace)
}

// Reload takes up the state of a snapshot that has just been installed in the store.
func (r *Replica) Reload() error {
	defer r.changed.Raise()
	defer r.applied.Raise()
	defer r.Agreement.Replaced(r.Digest())
	// An error would say that the old state stands. The store has noted any damage, and is repaired for it.
	_ = r.LoadUsage()
	return r.Store.Read(r.remember)
}

// MayRegain reports whether a volume's file is on the node's disk, though its ledger does
// not name it yet. Such a node cannot say that it lacks the volume.
func (s *Inventory) MayRegain(number uint64) bool {
	return number > s.Closed && slices.Contains(s.Unshelved, volume.Label{Number: number}.File().Name)
}
