package courier

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

// A tardyNode takes in the slice that begins at one index only after it has answered a later one.
type tardyNode struct {
	Node
	first    uint64
	answer   func()
	answered <-chan struct{}
}

func (n tardyNode) Import(ctx context.Context, slice []byte) (ledger.Counts, error) {
	header, _ := certificate.Peek(slice)
	if header.Records.First == n.first {
		select {
		case <-n.answered:
		case <-ctx.Done():
		}
	} else if header.Records.First > n.first {
		defer n.answer()
	}
	return n.Node.Import(ctx, slice)
}

// Of parcels that are in flight together, each but the first has a gap before it.
func TestADriveIsTakenWholeAfterWeeksOfNightlyPowerCuts(t *testing.T) {
	const size = 2 + certificate.MostOutages
	home, away := pair(t)
	source := certificatetest.NewSource(home.Network, home.ID, away.ID, certificate.Exports)
	for range size {
		source.Export(certificate.Export{Payer: 1, Payee: 1, Amount: 1})
	}
	var nights []certificate.Outage
	for night := range uint64(certificate.MostOutages) {
		nights = append(nights, certificate.Outage{Index: 2 + night, Downtime: (1 + night) * 8 * 3_600_000})
	}
	parcel := func(under certificate.SignedCheckpoint, first, end uint64) []byte {
		slice, _, err := certificate.CutSlice(source, under, certificate.Interval{First: first, End: end})
		check(t, err)
		frame, err := cargo.Seal(home.Network.Charter, 1, home.Configs[1].Keys, slice)
		check(t, err)
		return frame
	}
	late := source.Checkpoint(size)
	late.Outages = certificate.LastOutages(nights)
	late.Quorum = certificatetest.Sign(home.Network, home.ID, late.Checkpoint)

	answered := make(chan struct{})
	answer := sync.OnceFunc(func() { close(answered) })
	away.reopenCouriers(func(n Node) Node { return tardyNode{n, 1, answer, answered} })
	for _, drive := range [][]byte{
		parcel(source.Checkpoint(1), 0, 1),
		slices.Concat(parcel(late, 1, 2), parcel(late, 2, 9), parcel(late, 9, size)),
	} {
		nodetest.Eventually(t, "the drive to be unloaded", func(ctx context.Context) bool {
			got, err := away.leader().Unload(ctx, bytes.NewReader(drive))
			if err == nil && got.Skipped() > 0 {
				t.Errorf("the drive gave %+v", got)
			}
			return err == nil
		})
	}
	if !t.Failed() {
		away.awaitBalance(purse + size)
	}
}
