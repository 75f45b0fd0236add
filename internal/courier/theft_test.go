package courier

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/courier/spool/spooltest"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

func (i *island) awaitAmendment(number uint64) {
	i.t.Helper()
	nodetest.Eventually(i.t, "the amendment to spread", func(context.Context) bool { return i.leader().node.Charter().Number == number })
}

func TestCargoAtARelayOutlivesARotationOfItsSourcesKeys(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 4, 4, Config{RelayAfter: 200 * time.Millisecond})
	west, near, far, east := islands[0], islands[1], islands[2], islands[3]
	rotate := nextKeys(west, 1, 2, 3, 4) // Any of them may seal the parcel.
	west.export(east.ID, 10, noMemo)
	window(true, west, near)
	near.awaitHeld(certificate.Stream{Source: west.ID, Destination: east.ID, Kind: certificate.Exports}, 9)
	window(false, west, near) // Or the source would send it again, under its new keys.
	rotate()
	nodetest.Eventually(t, "the amendment and the statement", func(ctx context.Context) bool {
		notices, _ := west.leader().readNotices()
		if len(notices) == 0 || notices[0].Kind != ledger.Amendment || near.Any().Notice(ctx, notices[0].Raw) != nil {
			return false
		}
		statement, err := west.leader().node.Statement(ctx)
		return err == nil && near.Any().Notice(ctx, statement) == nil
	})
	near.awaitAmendment(1)
	window(true, near, far)
	window(true, far, east)
	east.awaitBalance(purse + 10)
}

func TestARelayKeepsCargoThatWaitsForItsSourcesNewKeys(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 3, 3, Config{RelayAfter: 200 * time.Millisecond})
	west, middle, east := islands[0], islands[1], islands[2]
	rotate := nextKeys(west)
	west.export(east.ID, 10, noMemo)
	window(true, west, middle)
	middle.awaitHeld(certificate.Stream{Source: west.ID, Destination: east.ID, Kind: certificate.Exports}, 9)
	window(false, west, middle)
	rotate()
	nodetest.Eventually(t, "the amendment alone", func(ctx context.Context) bool {
		notices, _ := west.leader().readNotices()
		return len(notices) > 0 && notices[0].Kind == ledger.Amendment && east.Any().Notice(ctx, notices[0].Raw) == nil
	})

	window(true, middle, east)
	nodetest.Eventually(t, "the parcel to be turned away", func(context.Context) bool { return east.taken().Early > 0 })
	nodetest.Eventually(t, "the statement", func(ctx context.Context) bool {
		statement, err := west.leader().node.Statement(ctx)
		return err == nil && east.Any().Notice(ctx, statement) == nil
	})
	east.awaitBalance(purse + 10)
}

func TestARelayCarriesCargoAgainOnceAThiefsStatementIsVoid(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 3, 3, Config{RelayAfter: 200 * time.Millisecond})
	west, middle, east := islands[0], islands[1], islands[2]
	for _, end := range []uint64{certificate.Ceiling(0), 1 << 62} {
		forged := &certificate.Statement{Network: east.Network.Charter.Network, Region: east.ID, Number: end >> 30, Pairs: []certificate.Pair{{Peer: west.ID}}}
		forged.Pairs[0].ExportsReceived.Add(certificate.Interval{End: end})
		_ = patient(middle.leader().node).Notice(nodetest.Patience(t), forged.Seal(certificatetest.Sign(east.Network, east.ID, forged)))
		check(t, middle.leader().refreshBoard())
	}

	nextKeys(east)()
	nodetest.Eventually(t, "node 1 to catch up", func(ctx context.Context) bool { return east.Nodes[1].CatchUp(ctx) == nil })
	entry := *east.Nodes[1].Charter().Region(east.ID)
	entry.Generation++
	restart := east.Network.Sign(east.Nodes[1].Charter().Next(charter.Amendment{Region: &entry}).Draft())
	nodetest.Eventually(t, "the restart", func(ctx context.Context) bool { return east.Any().Notice(ctx, restart) == nil })
	nodetest.Eventually(t, "node 1 to hear of it", func(context.Context) bool { return east.Nodes[1].Charter().Number == 2 })
	renewal := east.Network.Sign(east.Nodes[1].Charter().Next(charter.Amendment{InflowCap: charter.MaxAmount}).Draft())
	nodetest.Eventually(t, "room under the cap", func(ctx context.Context) bool { return east.Any().Notice(ctx, renewal) == nil })
	window(true, middle, east)
	window(true, west, middle)
	west.awaitAmendment(3)

	west.export(east.ID, 10, noMemo)
	east.awaitBalance(purse + 10)
}

func TestAVoidKeyLabelsNothingAndARelayDropsWhatItLabelled(t *testing.T) {
	network, dir := chartertest.New("void", 3), t.TempDir()
	hold, err := spool.Open(vfs.Default, dir, 1<<20)
	check(t, err)
	piece := spooltest.Parcel(t, network, 1, certificate.Exports, 0)
	put(hold, piece)

	entry := *network.Charter.Region(1)
	entry.Nodes = append([]charter.Node{}, entry.Nodes...)
	for i := range entry.Nodes {
		entry.Nodes[i].CheckpointKey = network.Secret("new", i).Key()
	}
	entry.Generation++
	cured, err := network.Charter.Preview(network.Charter.Next(charter.Amendment{Region: &entry}))
	check(t, err)
	hold.NoteCharter(cured)
	if files, _ := os.ReadDir(dir); len(files) > 0 || hold.Bytes() > 0 {
		t.Errorf("%d files and %d bytes are still held", len(files), hold.Bytes())
	}
	if contents, _ := Unpack(cured, 3, network.Regions[3].Nodes[1].CargoSecrets(), piece.Parcel); contents.Slice != nil {
		t.Error("a parcel under a void key was opened")
	}
}
