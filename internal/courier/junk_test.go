package courier

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

func TestOneNodesKeyCannotKeepItsRegionsCargoOffARelay(t *testing.T) { wantHeldBesideJunk(t, 2) }

// The thief has one node's key, and that node's courier is the one that sends. The relay holds his junk for
// the very records that are to come, and is full of it.
func TestJunkUnderTheSendersOwnKeyDoesNotKeepItsCargoOffARelay(t *testing.T) {
	t.Parallel()
	const junk = 16
	islands := archipelago(t, 3, 3, Config{RelayAfter: 200 * time.Millisecond, RelayQuota: junk * blockBytes})
	west, middle, east := islands[0], islands[1], islands[2]
	stolen := west.leader().node.ID()
	source := certificatetest.NewSource(west.Network, west.ID, east.ID, certificate.Exports)
	for index := range uint64(junk) {
		source.Export(certificate.Export{Payer: 1, Payee: 1, Amount: 1000})
		unsigned := certificate.SignedCheckpoint{Checkpoint: certificate.Checkpoint{Stream: source.Stream, Head: source.Head()}}
		frame, err := cargo.Seal(west.Network.Charter, stolen, west.Configs[stolen].Keys, source.SliceUnder(unsigned, index, index+1))
		check(t, err)
		piece, err := cargo.Parse(frame)
		check(t, err)
		middle.leader().keepForRelay(piece)
	}
	west.export(east.ID, 3, noMemo)
	window(true, west, middle)
	nodetest.Eventually(t, "the relay to hold the true parcel", func(context.Context) bool {
		return middle.leader().hold.has(source.Stream, func(held heldSpan) bool { return held.Records.Len() == 3 })
	})
	window(false, west, middle)
	window(true, middle, east)
	east.awaitBalance(purse + 3)
}

func TestAHoldIsBoundedAsAWholeAndItsLargestSourceGivesWay(t *testing.T) {
	const sources, blocks, destination = 3 * mostQuotas, 8, 1000
	hold, err := OpenHold(vfs.NewMem(), "hold", blocks*blockBytes)
	check(t, err)
	store := func(source charter.RegionID, kind certificate.Kind, index uint64) bool {
		stream := certificate.Stream{Source: source, Destination: destination, Kind: kind}
		label := cargo.Label{Span: cargo.Span{Stream: stream, Records: certificate.Interval{First: index, End: index + 1}}, Signer: 1}
		return hold.store(cargo.Piece{Parcel: &cargo.Parcel{Label: label}, Frame: []byte{0}})
	}
	for source := range charter.RegionID(sources) {
		if !store(source+1, certificate.Controls, 0) || !store(source+1, certificate.Exports, 0) {
			t.Fatalf("source %d found no room beside larger ones", source+1)
		}
		for index := range uint64(blocks) {
			store(source+1, certificate.Exports, index+1)
		}
		if hold.bytes() > mostQuotas*blocks*blockBytes {
			t.Fatalf("%d sources have %d bytes held", source+1, hold.bytes())
		}
	}
	for source := range charter.RegionID(sources) {
		exports := certificate.Stream{Source: source + 1, Destination: destination, Kind: certificate.Exports}
		if len(hold.parcels[controlOf(exports)]) != 1 || len(hold.parcels[exports]) == 0 || hold.parcels[exports][0].Records.First != 0 {
			t.Errorf("source %d has lost its control or its oldest export", source+1)
		}
	}
}

func wantHeldBesideJunk(t *testing.T, sender charter.NodeID) {
	network := chartertest.New("junk", 3)
	source := certificatetest.NewSource(network, 1, 3, certificate.Exports)
	source.Export(certificate.Export{Payer: 1, Payee: 2, Amount: 5})
	frame, err := cargo.Seal(network.Charter, sender, network.Regions[1].Nodes[sender], source.Slice(0, 1))
	check(t, err)
	genuine, err := cargo.Parse(frame)
	check(t, err)

	// Node 1 labels the junk. A relay cannot see what is in it.
	for name, junk := range map[string]certificate.Interval{
		"fills the quota":    {First: 1, End: 9},
		"has the same range": {First: 0, End: 1},
	} {
		hold, err := OpenHold(vfs.NewMem(), "hold", 8*blockBytes)
		check(t, err)
		for index := junk.First; index < junk.End; index++ {
			hold.Keep(network.Charter, 2, parcelOf(t, network, 1, certificate.Exports, index))
		}
		hold.Keep(network.Charter, 2, genuine)
		held := false
		for _, parcel := range hold.parcels[source.Stream] {
			held = held || bytes.Equal(hold.read(parcel), frame)
		}
		if !held {
			t.Errorf("beside junk that %s, the true parcel is not held", name)
		}
	}
}

// Each relay holds junk for the very records that are to come, and more than it could pass on between rests.
func TestTrueCargoPassesTwoRelaysThatAreFullOfJunk(t *testing.T) {
	t.Parallel()
	const junk = 64
	islands := archipelago(t, 4, 4, Config{RelayAfter: 200 * time.Millisecond, RelayQuota: junk * blockBytes})
	west, east, network := islands[0], islands[3], islands[0].Network
	// The thief has the key of a node that is down, and so does not lead.
	const stolen = 5
	west.stop(stolen)
	for _, kind := range controlFirst {
		source := certificatetest.NewSource(network, west.ID, east.ID, kind)
		for index := range uint64(junk / 2) {
			if kind == certificate.Exports {
				source.Export(certificate.Export{Payer: 1, Payee: 1, Amount: 1000})
			} else {
				source.Control(certificate.TopUpDecline{})
			}
			unsigned := certificate.SignedCheckpoint{Checkpoint: certificate.Checkpoint{Stream: source.Stream, Head: source.Head()}}
			frame, err := cargo.Seal(network.Charter, stolen, network.Regions[west.ID].Nodes[stolen], source.SliceUnder(unsigned, index, index+1))
			check(t, err)
			piece, err := cargo.Parse(frame)
			check(t, err)
			islands[1].leader().keepForRelay(piece)
			islands[2].leader().keepForRelay(piece)
		}
	}
	west.export(east.ID, 10, noMemo)
	for i := range 3 {
		window(true, islands[i], islands[i+1])
	}
	east.awaitBalance(purse + 10)
}

// A dubiousNode takes one slice for a format to come. That is judged before any signature
// of the slice, so whoever can label a parcel can make one.
type dubiousNode struct {
	Node
	tooNew []byte
}

func (n dubiousNode) Import(ctx context.Context, slice []byte) (ledger.Counts, error) {
	if bytes.Equal(slice, n.tooNew) {
		return ledger.Counts{}, certificate.ErrNewerFormat
	}
	return n.Node.Import(ctx, slice)
}

func TestAParcelOfAFormatToComeDoesNotKeepTrueCargoOffARelay(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 3, 3, Config{RelayAfter: 200 * time.Millisecond})
	west, middle, east := islands[0], islands[1], islands[2]
	junk := parcelOf(t, west.Network, west.ID, certificate.Exports, 0)
	slice, err := junk.Parcel.Open(east.Configs[1].Keys.CargoSecrets())
	check(t, err)
	east.reopenCouriers(func(n Node) Node { return dubiousNode{n, slice} })
	for _, relay := range middle.couriers {
		relay.hold.store(junk)
	}
	window(true, middle, east)
	nodetest.Eventually(t, "the junk to be turned away", func(context.Context) bool { return east.taken().TooNew > 0 })

	west.export(east.ID, 1, noMemo)
	window(true, west, middle)
	east.awaitBalance(purse + 1)
}

// What an answer leaves out is sent again at every review, and on a slow link nothing behind it ever leaves.
func TestAnAnswerThatIsCutShortStillTellsACallerWhatIsHeldOfItsCargo(t *testing.T) {
	const caller, destination = 1, 3
	hold, err := OpenHold(vfs.NewMem(), "hold", 1<<30)
	check(t, err)
	enter := func(source charter.RegionID, by sealer, index uint64) heldSpan {
		stream := certificate.Stream{Source: source, Destination: destination, Kind: certificate.Exports}
		span := heldSpan{cargo.Span{Stream: stream, Records: certificate.Interval{First: index, End: index + 1}}, by}
		hold.enter(heldParcel{heldSpan: span})
		return span
	}
	wantListed := func(beside string, spans ...heldSpan) {
		reply, err := parseAnswer(answer{held: hold.heldFor(caller, []charter.RegionID{destination})}.encode())
		check(t, err)
		for _, span := range spans {
			if !slices.Contains(reply.held, span) {
				t.Errorf("beside %s, the answer leaves out %v", beside, span)
			}
		}
	}
	own := enter(caller, sealer{node: 5}, 0)
	forwarded := enter(9, sealer{node: 5}, 0)

	for index := range uint64(maxListed) {
		enter(caller, sealer{node: 1}, 2*index)
	}
	wantListed("a stolen key's scattered junk", own, forwarded)

	for source := range charter.RegionID(maxListed) {
		enter(10+source, sealer{node: 2}, 0)
	}
	wantListed("many other streams", own)
}
