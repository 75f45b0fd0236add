package courier

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/courier/spool/spooltest"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// sampling returns a call, with no line, whose peer gets a sample of a stream's pair.
func sampling(c *Courier, stream certificate.Stream) *session {
	s := &session{Courier: c, peer: newPeer(2), consignments: newConsignments(time.Now())}
	s.destinations[stream.Destination] = &destination{open: true, role: role{sample: true, held: true}}
	return s
}

func TestASourcesSampleHasTheCancelsOfItsExports(t *testing.T) {
	t.Parallel()
	west := archipelago(t, 1, 3, Config{})[0]
	control := certificate.Stream{Source: west.ID, Destination: 3, Kind: certificate.Controls}
	west.export(3, 1, noMemo)
	west.writeControl(3, sampleRecords)
	west.Do(1, order.Cancel{Destination: 3, Index: 0}, west.Member(1))
	nodetest.CatchUp(t, west.Nodes[1])

	call := sampling(west.couriers[1], control)
	call.sent.Add(cargo.Span{Stream: control, Records: certificate.Interval{End: sampleRecords}})
	if own, err := call.firstLacking(); err != nil || !own[control].Contains(sampleRecords) {
		t.Errorf("the cancel is not among %v (%v)", own, err)
	}
}

func TestARelaysSampleHasTheCancelsOfItsExports(t *testing.T) {
	network := chartertest.New("sample", 3)
	hold, err := spool.Open(vfs.NewMem(), "hold", 1<<20)
	check(t, err)
	inOrder := []cargo.Piece{
		spooltest.Parcel(t, network, 1, certificate.Controls, 0),
		spooltest.Parcel(t, network, 1, certificate.Controls, sampleRecords),
		spooltest.Parcel(t, network, 1, certificate.Exports, 0),
	}
	for _, piece := range inOrder {
		put(hold, piece)
	}
	put(hold, spooltest.Parcel(t, network, 1, certificate.Exports, sampleRecords))

	call := sampling(&Courier{spool: hold}, inOrder[0].Parcel.Stream)
	for _, want := range inOrder {
		if next, _ := call.nextHeld(time.Now(), 1, 3); next.Span != want.Parcel.Span {
			t.Fatalf("%v goes in the place of %v", next.Span, want.Parcel.Span)
		}
		call.sent.Add(want.Parcel.Span)
	}
	if next, frame := call.nextHeld(time.Now(), 1, 3); frame != nil {
		t.Errorf("%v goes, beyond the sample", next.Span)
	}
}
