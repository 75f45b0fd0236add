package node_test

import (
	"context"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/knownbug"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

// distantRows imports slices, and returns parts of the rows of the first and the last. More
// than a block of rows lies between them.
func distantRows(t *testing.T, region *nodetest.Region) [2][]byte {
	source := certificatetest.NewSource(region.Network, 2, 1, certificate.Exports)
	var rows [][]byte
	for index := range uint64(150) {
		source.Export(certificate.Export{Payer: 1, Payee: 1, Amount: 1})
		slice := source.Slice(index, index+1)
		nodetest.Eventually(t, "an import", func(ctx context.Context) bool {
			_, err := region.Any().Import(ctx, slice)
			return err == nil
		})
		hash := sha256.Sum256(slice)
		rows = append(rows, hash[8:24])
	}
	for _, n := range region.Nodes {
		wantBalance(t, n, 1, 1150)
	}
	return [...][]byte{rows[0], rows[len(rows)-1]}
}

func TestABadBlockIsMendedWheneverAnotherNodeHasItSound(t *testing.T) {
	for name, c := range map[string]struct {
		rotten        []charter.NodeID
		down, cramped bool
	}{
		"every node has one":    {rotten: []charter.NodeID{1, 2, 3, 4, 5}},
		"another node is down":  {rotten: []charter.NodeID{1}, down: true},
		"there is no room left": {rotten: []charter.NodeID{1}, cramped: true},
	} {
		t.Run(name, func(t *testing.T) {
			if knownbug.StillFails(t, "a-bad-block-waits-for-a-whole-sound-store", `no damaged node is being mended`) {
				return
			}
			region := village(t)
			rows := distantRows(t, region)
			disks := pretendDisks(t, region)
			disks.leave(floor, consensus.Low, 1, 2, 3, 4, 5) // So none gives up its store before all is ready.
			for _, id := range c.rotten {
				books := region.Nodes[id].Store
				for books.Damage() == nil { // The table may be one that a compaction has just replaced.
					rot(t, region.Configs[id], rows[id%2])
					_ = books.Scrub(t.Context(), 1<<30) // The store notes what it finds.
				}
			}
			found := time.Now()
			if c.down {
				region.Stop(5)
			}
			if !c.cramped {
				for id := range region.Nodes {
					disks.free[id].Store(100 * floor)
				}
			}
			for _, n := range region.Nodes {
				nodetest.Eventually(t, "a scrub", func(context.Context) bool { return n.HasScrubbedSince(found) })
			}

			for _, id := range slices.Repeat(c.rotten, 20) {
				n := region.Nodes[id]
				if n.Leads() && len(c.rotten) == 1 {
					moveLead(t, region, region.Nodes[2])
				}
				n.MendStore(nodetest.Patience(t))
				if n.Err() != nil {
					awaitStop(t, region, n) // Its next start fetches a store.
					return
				}
				if n.Store.Damage() == nil {
					return
				}
			}
			t.Error("no damaged node is being mended, though each block has a sound copy within reach")
		})
	}
}
