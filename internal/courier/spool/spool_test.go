package spool

import (
	"bytes"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/courier/spool/spooltest"
)

func TestAHoldIsBoundedAsAWholeAndItsLargestSourceGivesWay(t *testing.T) {
	const sources, blocks, destination = 3 * mostQuotas, 8, 1000
	spool, err := Open(vfs.NewMem(), "hold", blocks*BlockBytes)
	check(t, err)
	store := func(source charter.RegionID, kind certificate.Kind, index uint64) bool {
		stream := certificate.Stream{Source: source, Destination: destination, Kind: kind}
		label := cargo.Label{Span: cargo.Span{Stream: stream, Records: certificate.Interval{First: index, End: index + 1}}, Signer: 1}
		return spool.store(cargo.Piece{Parcel: &cargo.Parcel{Label: label}, Frame: []byte{0}})
	}
	for source := range charter.RegionID(sources) {
		if !store(source+1, certificate.Controls, 0) || !store(source+1, certificate.Exports, 0) {
			t.Fatalf("source %d found no room beside larger ones", source+1)
		}
		for index := range uint64(blocks) {
			store(source+1, certificate.Exports, index+1)
		}
		if spool.Bytes() > mostQuotas*blocks*BlockBytes {
			t.Fatalf("%d sources have %d bytes held", source+1, spool.Bytes())
		}
	}
	for source := range charter.RegionID(sources) {
		exports := certificate.Stream{Source: source + 1, Destination: destination, Kind: certificate.Exports}
		control := exports
		control.Kind = certificate.Controls
		if len(spool.parcels[control]) != 1 || len(spool.parcels[exports]) == 0 || spool.parcels[exports][0].Records.First != 0 {
			t.Errorf("source %d has lost its control or its oldest export", source+1)
		}
	}
}

func TestOneKeysLongestQueueGivesWayToItsCargoForAnotherRegion(t *testing.T) {
	const dark, near = 4, 3
	spool, err := Open(vfs.NewMem(), "hold", 8*BlockBytes)
	check(t, err)
	store := func(destination charter.RegionID, index uint64) bool {
		stream := certificate.Stream{Source: 1, Destination: destination, Kind: certificate.Exports}
		label := cargo.Label{Span: cargo.Span{Stream: stream, Records: certificate.Interval{First: index, End: index + 1}}, Signer: 1}
		return spool.store(cargo.Piece{Parcel: &cargo.Parcel{Label: label}, Frame: []byte{0}})
	}
	for index := range uint64(8) {
		if kept := store(dark, index); kept != (index < 7) {
			t.Fatalf("parcel %d kept: %v", index, kept)
		}
	}
	if !store(near, 0) || spool.Bytes() != 7*BlockBytes {
		t.Errorf("it holds %v", spool.Spans())
	}
}

func TestEveryKeysCopyIsHeldBesideAFullQuotaAndDisplacesNothing(t *testing.T) {
	spool, err := Open(vfs.NewMem(), "hold", 8*BlockBytes)
	check(t, err)
	for by := charter.NodeID(1); by <= charter.RegionSize; by++ {
		for index := range uint64(7) {
			if !spool.store(labelled(by, certificate.Exports, index)) {
				t.Errorf("node %d's export %d found no room", by, index)
			}
		}
		if !spool.store(labelled(by, certificate.Controls, 0)) || spool.store(labelled(by, certificate.Exports, 7)) {
			t.Errorf("node %d's control found no room, or an export passed the quota", by)
		}
		if spool.Bytes() != int64(by)*8*BlockBytes {
			t.Fatalf("after node %d's copies it holds %v", by, spool.HeldFor(1, []charter.RegionID{3}))
		}
	}
}

func TestExportsLeaveAHoldBehindTheirControlOrNotAtAll(t *testing.T) {
	network := chartertest.New("behind", 3)
	control, exports := spooltest.Parcel(t, network, 1, certificate.Controls, 0), spooltest.Parcel(t, network, 1, certificate.Exports, 0)
	spool, err := Open(vfs.Default, t.TempDir(), 1<<20)
	check(t, err)
	spool.store(control)
	spool.store(exports)
	if next, _ := spool.Next(exports.Parcel.Stream, nil); next != control.Parcel.Span {
		t.Errorf("%v leaves first", next)
	}

	check(t, os.Truncate(spool.path(spool.parcels[control.Parcel.Stream][0]), 0)) // As by a power cut.
	spool.Next(control.Parcel.Stream, nil)
	if next, frame := spool.Next(exports.Parcel.Stream, nil); frame != nil {
		t.Errorf("%v leaves without the control that was lost", next)
	}
}

// labelled returns one block of cargo from region 1 to region 3.
func labelled(by charter.NodeID, kind certificate.Kind, index uint64) cargo.Piece {
	stream := certificate.Stream{Source: 1, Destination: 3, Kind: kind}
	label := cargo.Label{Span: cargo.Span{Stream: stream, Records: certificate.Interval{First: index, End: index + 1}}, Signer: by}
	return cargo.Piece{Parcel: &cargo.Parcel{Label: label}, Frame: []byte{0}}
}

func TestAStreamThatIsRelayedInCrumbsIsNotRememberedForEver(t *testing.T) {
	spool, err := Open(vfs.Default, t.TempDir(), 1<<20)
	check(t, err)
	stream := certificate.Stream{Source: 1, Destination: 2}
	for i := range uint64(MaxScattered + 10) {
		spool.NoteArrived(cargo.Span{Stream: stream, Records: certificate.Interval{First: 2 * i, End: 2*i + 1}})
	}
	if kept := spool.arrived[stream].Len(); kept > MaxScattered {
		t.Errorf("%d intervals are kept", kept)
	}
}

func TestAReceiptOutlivesOneStatementAndNoMore(t *testing.T) {
	spool, err := Open(vfs.Default, t.TempDir(), 1<<20)
	check(t, err)
	span := cargo.Span{Stream: certificate.Stream{Source: 1, Destination: 2}, Records: certificate.Interval{End: 9}}
	spool.NoteReceipt(span)
	for _, believed := range []bool{true, false} {
		spool.NoteStatement(&certificate.Statement{Region: 2})
		if spool.arrived.Covers(span) != believed {
			t.Errorf("believing the receipt should be %t", believed)
		}
	}
}

func TestEachSourceHasItsOwnQuotaWithRoomKeptForControl(t *testing.T) {
	network := chartertest.New("quota", 3)
	spool, err := Open(vfs.Default, t.TempDir(), 8*BlockBytes)
	check(t, err)
	for index := range uint64(9) {
		if kept := spool.store(spooltest.Parcel(t, network, 1, certificate.Exports, index)); kept != (index < 7) {
			t.Errorf("parcel %d kept: %v", index, kept)
		}
	}
	if !spool.store(spooltest.Parcel(t, network, 1, certificate.Exports, 2)) || spool.Bytes() != 7*BlockBytes {
		t.Errorf("a second copy left %d bytes held", spool.Bytes())
	}
	if !spool.store(spooltest.Parcel(t, network, 1, certificate.Controls, 0)) || !spool.store(spooltest.Parcel(t, network, 2, certificate.Exports, 0)) {
		t.Error("one source's exports crowded out its control, or another source")
	}
}

func TestAHoldOutlastsARestartDropsWhatIsSpoiledAndLetsGoOnAStatement(t *testing.T) {
	network, dir := chartertest.New("hold", 3), t.TempDir()
	spool, err := Open(vfs.Default, dir, 1<<20)
	check(t, err)
	var spans []cargo.Span
	for index := range uint64(4) {
		piece := spooltest.Parcel(t, network, 1, certificate.Exports, index)
		spool.store(piece)
		spans = append(spans, piece.Parcel.Span)
	}
	check(t, os.Truncate(spool.path(spool.parcels[spans[2].Stream][2]), 100))

	spool, err = Open(vfs.Default, dir, 1<<20)
	check(t, err)
	statement := &certificate.Statement{Region: 3, Pairs: []certificate.Pair{{Peer: 1}}}
	statement.Pairs[0].ExportsReceived.Add(certificate.Interval{End: 2})
	spool.NoteStatement(statement)
	spool.store(spooltest.Parcel(t, network, 1, certificate.Exports, 0))

	next, _ := spool.Next(spans[0].Stream, nil)
	if files, _ := os.ReadDir(dir); next != spans[3] || len(files) != 1 || spool.Bytes() != BlockBytes {
		t.Errorf("next is %v, among %d files and %d bytes", next, len(files), spool.Bytes())
	}
}

func TestARelayRemembersOnlyADestinationsNewestStatement(t *testing.T) {
	spool, err := Open(vfs.Default, t.TempDir(), 1<<20)
	check(t, err)
	for round := range uint64(20) {
		statement := &certificate.Statement{Region: 3, Pairs: []certificate.Pair{{Peer: 1}}}
		statement.Pairs[0].ExportsReceived.Add(certificate.Interval{First: 2 * round, End: 2*round + 1})
		spool.NoteStatement(statement)
	}
	if remembered := spool.arrived.List(); len(remembered) != 1 {
		t.Errorf("it remembers %v", remembered)
	}
}

// store puts a parcel in the spool unverified.
func (s *Spool) store(piece cargo.Piece) bool { return s.Store(s.quota, piece) }

func TestOneNodesKeyCannotKeepItsRegionsCargoOffARelay(t *testing.T) { wantHeldBesideJunk(t, 2) }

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
		spool, err := Open(vfs.NewMem(), "spool", 8*BlockBytes)
		check(t, err)
		for index := junk.First; index < junk.End; index++ {
			spool.Keep(network.Charter, 2, spooltest.Parcel(t, network, 1, certificate.Exports, index))
		}
		spool.Keep(network.Charter, 2, genuine)
		held := false
		for _, parcel := range spool.parcels[source.Stream] {
			held = held || bytes.Equal(spool.read(parcel), frame)
		}
		if !held {
			t.Errorf("beside junk that %s, the true parcel is not held", name)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
