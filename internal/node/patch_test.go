package node_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node"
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
		hash := sha256.Sum256(certificate.HeaderBytes(slice))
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
			region := village(t)
			rows := distantRows(t, region)
			disks := pretendDisks(t, region)
			disks.leave(floor/8, consensus.Exhausted, 1, 2, 3, 4, 5) // So none is repaired before all is ready.
			for _, id := range c.rotten {
				books := region.Nodes[id].Store
				for books.Damage() == nil { // The table may be one that a compaction has just replaced.
					rot(t, region.Configs[id], rows[id%2])
					_ = books.Scrub(t.Context(), 1<<30) // The store notes what it finds.
				}
			}
			if c.down {
				region.Stop(5)
			}
			for id := range region.Nodes {
				disks.free[id].Store(100 * floor)
				if c.cramped {
					disks.free[id].Store(floor)
				}
			}
			for _, id := range c.rotten {
				n := region.Nodes[id]
				nodetest.Eventually(t, "a damaged node to be mended", func(context.Context) bool { return n.Store.Damage() == nil })
				if err := errors.Join(n.Err(), n.Store.Scrub(t.Context(), 1<<30), node.WriteBackup(n.Store, io.Discard)); err != nil {
					t.Errorf("node %d: %v", id, err)
				}
				wantBalance(t, n, 1, 1150)
			}
		})
	}
}
