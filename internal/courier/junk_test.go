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
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/courier/spool/spooltest"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

// The thief has one node's key, and that node's courier is the one that sends. The relay holds his junk for
// the very records that are to come, and is full of it.
func TestJunkUnderTheSendersOwnKeyDoesNotKeepItsCargoOffARelay(t *testing.T) {
	t.Parallel()
	const junk = 16
	islands := archipelago(t, 3, 3, Config{RelayAfter: 200 * time.Millisecond, RelayQuota: junk * spool.BlockBytes})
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
		return middle.leader().spool.Has(source.Stream, func(held spool.HeldSpan) bool { return held.Records.Len() == 3 })
	})
	window(false, west, middle)
	window(true, middle, east)
	east.awaitBalance(purse + 3)
}

// Each relay holds junk for the very records that are to come, and more than it could pass on between rests.
func TestTrueCargoPassesTwoRelaysThatAreFullOfJunk(t *testing.T) {
	t.Parallel()
	const junk = 64
	islands := archipelago(t, 4, 4, Config{RelayAfter: 200 * time.Millisecond, RelayQuota: junk * spool.BlockBytes})
	west, east, network := islands[0], islands[3], islands[0].Network
	// The thief has the key of a node that is down, and so does not lead.
	const stolen = 5
	west.stop(stolen)
	for _, kind := range spool.ControlFirst {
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
	junk := spooltest.Parcel(t, west.Network, west.ID, certificate.Exports, 0)
	slice, err := junk.Parcel.Open(east.Configs[1].Keys.CargoSecrets())
	check(t, err)
	east.reopenCouriers(func(n Node) Node { return dubiousNode{n, slice} })
	for _, relay := range middle.couriers {
		put(relay.spool, junk)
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
	hold, err := spool.Open(vfs.NewMem(), "hold", 1<<30)
	check(t, err)
	enter := func(source charter.RegionID, by spool.Sealer, index uint64) spool.HeldSpan {
		stream := certificate.Stream{Source: source, Destination: destination, Kind: certificate.Exports}
		span := spool.HeldSpan{Span: cargo.Span{Stream: stream, Records: certificate.Interval{First: index, End: index + 1}}, Sealer: by}
		put(hold, cargo.Piece{Parcel: &cargo.Parcel{Label: cargo.Label{Span: span.Span, Epoch: by.Epoch, Signer: by.Node}}, Frame: []byte{0}})
		return span
	}
	wantListed := func(beside string, spans ...spool.HeldSpan) {
		reply, err := parseAnswer(answer{held: hold.HeldFor(caller, []charter.RegionID{destination})}.encode())
		check(t, err)
		for _, span := range spans {
			if !slices.Contains(reply.held, span) {
				t.Errorf("beside %s, the answer leaves out %v", beside, span)
			}
		}
	}
	own := enter(caller, spool.Sealer{Node: 5}, 0)
	forwarded := enter(9, spool.Sealer{Node: 5}, 0)

	for index := range uint64(maxListed) {
		enter(caller, spool.Sealer{Node: 1}, 2*index)
	}
	wantListed("a stolen key's scattered junk", own, forwarded)

	for source := range charter.RegionID(maxListed) {
		enter(10+source, spool.Sealer{Node: 2}, 0)
	}
	wantListed("many other streams", own)
}
