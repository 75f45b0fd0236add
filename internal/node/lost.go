package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/volume"
)

const (
	// outOfReachAfter outlasts a node's stall or restart, and is half of what a command waits for a backup to begin.
	outOfReachAfter = time.Minute
	// searchRest passes before a peer that gave no inventory is asked again.
	searchRest = 200 * time.Millisecond
)

// lostVolumes returns those that are not held, and of which no node in reach has a sound copy.
// It leaves out any that a peer does have, since that peer can make a better backup.
func (n *Node) lostVolumes(ctx context.Context, held store.Held) (store.Held, error) {
	return n.volumesThatNoneHas(ctx, held, store.Holdings.HasSound)
}

// lostForGood is lostVolumes, less those that are only in an archive out of reach. No rule may go without those.
func (n *Node) lostForGood(ctx context.Context) (store.Held, error) {
	return n.volumesThatNoneHas(ctx, nil, func(h store.Holdings, number uint64) bool { return !h.Lacks(number) })
}

// noneCanRead reports whether an error is of a volume that is among the lostVolumes, so that no other node would do better.
func (n *Node) noneCanRead(ctx context.Context, err error) bool {
	var number uint64
	if absent, is := errors.AsType[volume.OutOfReach](err); is {
		number = absent.Volume
	} else if damaged, is := errors.AsType[volume.Damaged](err); is {
		number = damaged.Volume
	} else {
		return false
	}
	lost, _ := n.lostVolumes(ctx, nil)
	return slices.ContainsFunc(n.Store.Volumes(), func(label volume.Label) bool { return label.Number == number && lost[label.Root] })
}

func (n *Node) volumesThatNoneHas(ctx context.Context, held store.Held, has func(store.Holdings, uint64) bool) (store.Held, error) {
	labels := n.Store.Volumes()
	own, err := n.Store.Holdings()
	if err != nil {
		return nil, err
	}
	wanted := slices.DeleteFunc(slices.Clone(labels), func(label volume.Label) bool { return held[label.Root] || has(own, label.Number) })
	peers := func() []consensus.PeerStatus { return n.runner.Status().Peers }
	return volumeSearch{peers, n.liveRegion().Inventory, has}.unfound(ctx, wanted)
}

// A volumeSearch asks a node's peers for volumes that it lacks.
type volumeSearch struct {
	peers func() []consensus.PeerStatus
	// inventory returns nil if the peer gives none.
	inventory func(consensus.NodeID) *replica.Inventory
	has       func(store.Holdings, uint64) bool
}

// unfound returns those of some volumes that no peer has. Silence is no denial, so it waits for each peer
// until that has answered or is out of reach. It returns none unless the denials make a majority with this node.
func (s volumeSearch) unfound(ctx context.Context, wanted []volume.Label) (store.Held, error) {
	began := time.Now()
	denied := map[consensus.NodeID]bool{}
	for len(wanted) > 0 {
		awaited := slices.DeleteFunc(slices.Clone(s.peers()), func(peer consensus.PeerStatus) bool {
			return denied[peer.ID] || max(peer.Silence, time.Since(began)) >= outOfReachAfter
		})
		if len(awaited) == 0 {
			break
		}
		deniedBefore := len(denied)
		for i, inventory := range s.ask(awaited) {
			if inventory == nil {
				continue
			}
			wanted = slices.DeleteFunc(wanted, func(label volume.Label) bool { return s.has(inventory.Holdings, label.Number) })
			if !slices.ContainsFunc(wanted, func(label volume.Label) bool { return inventory.MayRegain(label.Number) }) {
				denied[awaited[i].ID] = true
			}
		}
		if len(wanted) > 0 && len(denied)-deniedBefore < len(awaited) {
			select {
			case <-time.After(searchRest):
			case <-ctx.Done():
				return nil, fmt.Errorf("%w: a node that has yet to answer may have volume %d", replica.ErrBusy, wanted[0].Number)
			}
		}
	}
	lost := store.Held{}
	if len(denied) >= charter.RegionSize/2 {
		for _, label := range wanted {
			lost[label.Root] = true
		}
	}
	return lost, nil
}

func (s volumeSearch) ask(peers []consensus.PeerStatus) []*replica.Inventory {
	answers := make([]*replica.Inventory, len(peers))
	var calls sync.WaitGroup
	for i, peer := range peers {
		calls.Go(func() { answers[i] = s.inventory(peer.ID) })
	}
	calls.Wait()
	return answers
}
