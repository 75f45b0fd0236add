package courier

import (
	"slices"
	"sync"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// A cuttingNode reports each slice that its courier cuts.
type cuttingNode struct {
	Node
	onCut func(certificate.Kind, certificate.Interval)
}

func (n cuttingNode) Cut(under certificate.SignedCheckpoint, want certificate.Interval) ([]byte, uint64, error) {
	slice, end, err := n.Node.Cut(under, want)
	n.onCut(under.Stream.Kind, certificate.Interval{First: want.First, End: end})
	return slice, end, err
}

// writeControl makes so many control records for a region, in batches of 256.
func (i *island) writeControl(to charter.RegionID, count int) {
	for range count / 256 {
		orders := make([]*order.Signed, 256)
		for at := range orders {
			orders[at] = i.Sign(1, order.Standing{Region: to, Cap: 1, Low: 1, High: 2}, i.Member(1))
		}
		for at, answer := range i.Any().Submit(nodetest.Patience(i.t), orders...) {
			if answer.Err != nil {
				i.Submit(orders[at])
			}
		}
	}
}

func TestExportsPassABacklogOfControlRecordsButNeverTheirOwnCancels(t *testing.T) {
	home, away := pair(t)
	const backlog = 3 * certificate.MaxRecords
	var mu sync.Mutex
	var overtook []uint64 // the exports that left before the last control record
	var controlSent uint64
	home.reopenCouriers(func(n Node) Node {
		return cuttingNode{n, func(kind certificate.Kind, records certificate.Interval) {
			mu.Lock()
			defer mu.Unlock()
			if kind == certificate.Controls {
				controlSent = max(controlSent, records.End)
				return
			}
			for index := records.First; index < records.End && controlSent < backlog; index++ {
				overtook = append(overtook, index)
			}
		}}
	})
	home.export(away.ID, 4, noMemo)
	home.writeControl(away.ID, backlog)
	home.Do(1, order.EndStanding{Region: away.ID}, home.Member(1))
	for _, index := range []uint64{0, 2} {
		home.Do(1, order.Cancel{Destination: away.ID, Index: index}, home.Member(1))
	}

	window(true, home, away)
	home.awaitSettled()
	mu.Lock()
	if !slices.Equal(overtook, []uint64{1, 3}) {
		t.Errorf("these exports left before the backlog had: %v", overtook)
	}
	mu.Unlock()
}
