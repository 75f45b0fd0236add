package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// rotate replaces Skerry's keys, and gives Holm the amendment and nothing else.
func (f thief) rotate() {
	f.Helper()
	rotation := f.Rotate(1)
	f.takes(f.skerry, rotation, nil)
	f.takes(f.holm, rotation, nil)
	f.holm.Restart(f.holm.Books)
}

func (f thief) mintAt(index uint64) []byte {
	return f.forgeAt(exports, index, (&certificate.Export{Payer: 1, Payee: f.cai.Account, Amount: 1000}).AppendLeaf(nil))
}

func TestRetiredKeysMintNothingWhereOnlyTheAmendmentHasCome(t *testing.T) {
	f := rob(t)
	f.adaExports(10, 20)
	arrived, slowBoat := f.skerry.Slice(f.holm, exports, 0, 1), f.skerry.Slice(f.holm, exports, 1, 2)
	f.takes(f.holm, arrived, nil)
	for range 2 {
		f.rotate()
		f.takes(f.holm, f.mint(1_000_000), ledger.ErrAwaitsStatement)
		f.takes(f.holm, f.forge(control, certificate.SendHome{Home: f.ada.Account}.AppendLeaf(nil)), ledger.ErrAwaitsStatement)
		f.takes(f.holm, slowBoat, ledger.ErrAwaitsStatement)
		f.takes(f.holm, arrived, nil)
	}
	f.has(f.cai, 10)

	f.holm.Unload(f.skerry.Notices())
	f.takes(f.holm, f.mint(1_000_000), ledger.ErrRetiredKeys)
	f.takes(f.holm, slowBoat, nil)
	f.has(f.cai, 30)
}

// After one node is replaced, the thief's three keys serve in two epochs.
func TestAThiefsStatementDoesNotLetHisOlderKeysOutliveTheNextAmendment(t *testing.T) {
	f := rob(t)
	f.rotate()
	f.takes(f.holm, f.statement(func(s *certificate.Statement) {
		s.Epoch = 1
		s.Pairs[0].ExportsMade = certificate.Ceiling(0)
		s.Pairs[0].Rotations = []certificate.Rotation{{Epoch: 1, Exports: certificate.Ceiling(0)}}
	}), nil)
	f.rotate()
	f.takes(f.holm, f.mint(1_000_000), ledger.ErrAwaitsStatement)
}

func TestRetiredKeysForgeNoIndexThatWasWrittenAfterTheirTime(t *testing.T) {
	f := rob(t)
	f.adaExports(10)
	f.rotate()
	f.skerry.Restart(f.skerry.Books)
	f.adaExports(20)
	f.holm.Unload(f.skerry.Notices())
	f.takes(f.holm, f.mintAt(1), ledger.ErrRetiredKeys)
}

func TestRetiredKeysForgeNoIndexOfTheirOwnTime(t *testing.T) {
	f := rob(t)
	f.adaExports(10, 20)
	f.rotate()
	f.holm.Unload(f.skerry.Notices())
	f.holm.Take(f.mintAt(0))
	f.has(f.cai, 0)
}

func TestRetiredKeysForgeNoControlRecordOfTheirOwnTime(t *testing.T) {
	f := rob(t)
	f.adaExports(10)
	f.accepted(f.cancel(f.ada, 0))
	slowBoat := f.skerry.Slice(f.holm, control, 0, 1)
	f.rotate()
	f.holm.Unload(f.skerry.Notices())
	f.takes(f.holm, f.forgeAt(control, 0, certificate.SendHome{Home: f.ada.Account}.AppendLeaf(nil)), ledger.ErrRetiredKeysDisagree)
	f.takes(f.holm, slowBoat, nil)
}

func TestRetiredKeysPlantNoFalseCheckpointOverTrueRecords(t *testing.T) {
	f := rob(t)
	f.adaExports(10)
	snapshot := f.skerry.Books.Clone()
	f.skerry.NoteOutage(60_000)
	f.adaExports(1)
	planted := f.skerry.Slice(f.holm, exports, 0, 1)
	f.skerry.Restart(snapshot)
	f.adaExports(20)
	f.rotate()
	f.holm.Unload(f.skerry.Notices())
	f.takes(f.holm, planted, nil)
	f.tradesAsBefore()
}

func TestABacklogTooLongToVouchForLetsNoForgeryInAndStillSettles(t *testing.T) {
	const last = certificate.MostVouched
	f := rob(t)
	rich := f.skerry.Member("rich", last+1)
	for range last + 1 {
		rich.Pay(f.cai, 1)
	}
	slowBoat := f.skerry.Load(f.holm, exports)
	f.rotate()
	f.holm.Unload(f.skerry.Notices())
	f.takes(f.holm, f.mintAt(last), ledger.ErrNotVouched)
	f.holm.Unload(slowBoat)
	f.has(f.cai, last)

	f.holm.Sail(f.skerry)
	f.holm.Unload(f.skerry.Notices())
	f.holm.Unload(slowBoat)
	f.has(f.cai, last+1)
}

func TestRetiredKeysHaltNothing(t *testing.T) {
	f := rob(t)
	f.adaExports(10, 20)
	f.Settle()
	f.rotate()
	for range 2 {
		f.takes(f.holm, f.mintAt(1), ledger.ErrRetiredKeysDisagree)
		f.takes(f.holm, f.statement(func(s *certificate.Statement) { s.Pairs[0].Halted = true }), nil)
		f.takes(f.holm, f.statement(func(s *certificate.Statement) { s.Pairs[0].ExportsMade = 99 }), nil)
		f.tradesAsBefore()
	}
}

func TestKeysRetiredBeforeARegionWasAddedMintNothingThere(t *testing.T) {
	f := rob(t)
	f.rotate()
	f.Settle()
	f.takes(f.holm, f.Amend(f.NewRegion(3)), nil)
	voe := f.Open(3, new(ledgertest.Books))
	voe.Unload(f.holm.Notices())

	leaves := ledgertest.CopiesOf((&certificate.Export{Payer: 1, Payee: voe.Member("dee", 0).Account, Amount: 1000}).AppendLeaf(nil))
	root, _ := certificate.RootAt(leaves, 1)
	checkpoint := certificate.Checkpoint{Network: f.Charter.Network, Stream: f.skerry.Stream(3, exports), Head: certificate.Head{Size: 1, Root: root}}
	signed := certificate.SignedCheckpoint{Checkpoint: checkpoint, Quorum: f.Quorum(1, checkpoint)}
	forged, _, _ := certificate.CutSlice(leaves, signed, certificate.Interval{End: 1})
	f.takes(voe, forged, ledger.ErrRetiredKeys)
}

func TestAStatementThatCameBehindAFenceStillLimitsRetiredKeys(t *testing.T) {
	f := rob(t)
	f.Settle()
	f.restore(f.holm, f.holm.Books)
	restart := f.NewGeneration(f.holm.ID)
	f.takes(f.holm, restart, nil)
	f.takes(f.skerry, restart, nil)
	index := f.accepted(f.ada.Pay(f.cai, 10))
	slowBoat := f.skerry.Slice(f.holm, exports, index, index+1)

	f.takes(f.skerry, f.Rotate(1), nil)
	f.holm.Unload(f.skerry.Notices())
	f.accepted(f.holm.AsTrustees(order.Reconcile{Fence: f.holm.Fence().Number}))

	f.takes(f.holm, f.mintAt(index+certificate.MaxRecords), ledger.ErrRetiredKeys)
	f.takes(f.holm, slowBoat, nil)
	f.has(f.cai, 10)
}

// Holm hears nothing of the keys in between, whose export is still at sea.
func TestKeysRetiredTwoRotationsAgoForgeNoIndexOfTheKeysAfterThem(t *testing.T) {
	f := rob(t)
	var slowBoats [][]byte
	for index := range uint64(2) {
		f.adaExports(10)
		slowBoats = append(slowBoats, f.skerry.Slice(f.holm, exports, index, index+1))
		f.rotate()
	}
	f.skerry.Restart(f.skerry.Books)
	f.holm.Unload(f.skerry.Notices())
	f.takes(f.holm, f.mintAt(1), ledger.ErrRetiredKeys)
	f.holm.Unload(slowBoats)
	f.has(f.cai, 20)
}

func TestAThiefCannotSetTheLimitOfARotationToCome(t *testing.T) {
	f := rob(t)
	f.takes(f.holm, f.statement(func(s *certificate.Statement) {
		s.Pairs[0].ExportsMade = certificate.Ceiling(0)
		s.Pairs[0].Rotations = []certificate.Rotation{{Epoch: 1, Exports: certificate.Ceiling(0)}}
	}), nil)
	f.rotate()
	f.takes(f.holm, f.mint(1_000_000), ledger.ErrAwaitsStatement)
}

func TestAStatementOpensAfterAnyNumberOfRotations(t *testing.T) {
	f := rob(t)
	for range certificate.MostRotations + 1 {
		f.adaExports(1)
		f.rotate()
	}
	for _, notice := range f.skerry.Notices() {
		f.takes(f.holm, notice, nil)
	}
	f.tradesAsBefore()
	if stated := f.skerry.Statement(f.Now).Pairs[0].Rotations; len(stated) != 1 {
		t.Errorf("the peer has everything, and is still told of %v", stated)
	}
}

// Early cargo is kept by relays, and the exports behind it wait.
func TestCargoUnderRetiredKeysNeverAwaitsAGenerationToCome(t *testing.T) {
	f := rob(t)
	f.rotate()
	f.takes(f.holm, f.forgeAt(control, certificate.Floor(1), certificate.SendHome{}.AppendLeaf(nil)), ledger.ErrRetiredKeys)
}
