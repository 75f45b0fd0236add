package courier

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// cutEvery hangs up on one island's calls to another, until the test ends.
func cutEvery(period time.Duration, from, to *island) {
	ctx, called := to.t.Context(), to.leader()
	go func() {
		for rest(ctx, period) {
			called.mu.Lock()
			if p := called.peers[from.ID]; p != nil && p.hangUp != nil {
				p.hangUp()
			}
			called.mu.Unlock()
		}
	}()
}

func TestAParcelLongerThanAnyCallArrivesInParts(t *testing.T) {
	home, away := pair(t)
	home.export(away.ID, 3000, randomMemo) // Over 50 KB.
	interpose(home, away, func() int64 { return 12_000 })
	window(true, home, away)
	away.awaitBalance(purse + 3000)
	nodetest.Eventually(t, "the parcel to be counted", func(context.Context) bool { return away.taken().Parcels > 0 })
	// The newest record may follow in a parcel of its own, once for each call.
	if taken := away.taken(); taken.Parcels-taken.Duplicates != 1 || taken.Skipped() > 0 {
		t.Errorf("want one whole parcel, and got %+v", taken)
	}
}

// An importingNode reports each slice that it is given.
type importingNode struct {
	Node
	onImport func(cargo.Span)
}

func (n importingNode) Import(ctx context.Context, slice []byte) (ledger.Counts, error) {
	header, _ := certificate.Peek(slice)
	n.onImport(cargo.Span{Stream: header.Checkpoint.Stream, Records: header.Records})
	return n.Node.Import(ctx, slice)
}

func TestARelaysSourcesTakeTurnsAcrossCallsThatAreShorterThanAParcel(t *testing.T) {
	t.Parallel()
	const parcels, records = 4, 1000 // Each is over 20 KB.
	islands := archipelago(t, 2, 4, Config{})
	relay, east, network := islands[0], islands[1], islands[0].Network
	var mu sync.Mutex
	var sources []charter.RegionID
	seen := make(map[cargo.Span]bool)
	note := func(parcel cargo.Span) {
		mu.Lock()
		defer mu.Unlock()
		if !seen[parcel] { // An answer from a node that is behind brings a parcel again, in the same turn.
			seen[parcel] = true
			sources = append(sources, parcel.Stream.Source)
		}
	}
	// Node 1 has the terminal whoever leads, so no election starts the turns afresh.
	first := func(charter.NodeID) charter.NodeID { return 1 }
	interpose(relay, east, func() int64 { return 12_000 })
	relay.reopenCouriers(func(n Node) Node { return misledNode{n, first} })
	east.reopenCouriers(func(n Node) Node { return misledNode{importingNode{patient(n), note}, first} })
	for _, from := range []charter.RegionID{3, 4} {
		source := certificatetest.NewSource(network, from, east.ID, certificate.Exports)
		for parcel := range uint64(parcels) {
			for range records {
				source.Export(certificate.Export{Payer: 1, Payee: 1, Amount: 1, Memo: randomMemo()})
			}
			frame, err := cargo.Seal(network.Charter, 1, network.Regions[from].Nodes[1], source.Slice(parcel*records, (parcel+1)*records))
			check(t, err)
			piece, err := cargo.Parse(frame)
			check(t, err)
			put(relay.couriers[1].spool, piece)
		}
	}

	window(true, relay, east)
	east.awaitBalance(purse + 2*parcels*records)
	// The hold need not be empty: ten seconds into the window, east hands it outcomes for the two sources.
	nodetest.Eventually(t, "the relay to let go", func(context.Context) bool { return len(relay.couriers[1].spool.SourcesFor(east.ID)) == 0 })
	mu.Lock()
	defer mu.Unlock()
	for round := range slices.Chunk(sources, 2) { // Turns go by bytes, so either may be first in a round.
		if len(sources) != 2*parcels || round[0] == round[1] {
			t.Fatalf("the parcels came from %v", sources)
		}
	}
}

func TestALinkThatKeepsBreakingStillCarriesCargoToARelay(t *testing.T) {
	t.Parallel()
	const relayAfter = 6 * time.Second
	islands := archipelago(t, 2, 3, Config{RelayAfter: relayAfter})
	west, middle := islands[0], islands[1]
	west.export(3, 1, noMemo)
	cutEvery(relayAfter/12, west, middle)
	window(true, west, middle)
	middle.awaitHeld(certificate.Stream{Source: west.ID, Destination: 3}, 0)
}

// A watchedNode calls a function whenever its courier cuts a slice.
type watchedNode struct {
	Node
	onCut func()
}

func (n watchedNode) Cut(under certificate.SignedCheckpoint, want certificate.Interval) ([]byte, uint64, error) {
	n.onCut()
	return n.Node.Cut(under, want)
}

func TestACancelOvertakesItsExportOnALiveLink(t *testing.T) {
	const exports = certificate.MaxRecords + 1
	home, away := pair(t)
	home.export(away.ID, exports, noMemo)
	firstCut, cancelled := make(chan struct{}), make(chan struct{})
	announce := sync.OnceFunc(func() { close(firstCut) })
	home.reopenCouriers(func(node Node) Node {
		return watchedNode{node, func() {
			announce()
			select {
			case <-cancelled:
				_ = patient(node).CatchUp(t.Context())
			case <-t.Context().Done():
			}
		}}
	})
	window(true, home, away)
	<-firstCut // Both parcels have their checkpoint, and the second has yet to leave.
	home.Do(1, order.Cancel{Destination: away.ID, Index: exports - 1}, home.Member(1))
	close(cancelled)

	home.awaitSettled()
	if balance := home.balance(); balance != purse-exports+1 {
		t.Errorf("the payer has %d, so the cancel lost", balance)
	}
}
