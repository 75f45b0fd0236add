package courier

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

func (i *island) cancel(to *island, indexes ...uint64) {
	for _, index := range indexes {
		i.Do(1, order.Cancel{Destination: to.ID, Index: index}, i.Member(1))
	}
}

func ofRank(wanted int, pieces []cargo.Piece) []cargo.Piece {
	return slices.DeleteFunc(slices.Clone(pieces), func(piece cargo.Piece) bool { return rank(piece) != wanted })
}

func mustUnload(t *testing.T, at *Courier, pieces ...[]cargo.Piece) cargo.Delivery {
	t.Helper()
	got, err := at.Unload(nodetest.Patience(t), bytes.NewReader(framesOf(slices.Concat(pieces...))))
	check(t, err)
	return got
}

// loadWhileCancelling has the cancels come once the load has been signed, and before any export is written.
func loadWhileCancelling(t *testing.T, home, away *island, indexes ...uint64) []cargo.Piece {
	loaded := &interrupted{by: func() {
		home.cancel(away, indexes...)
		indexes = nil
	}}
	nodetest.Eventually(t, "a load", func(ctx context.Context) bool {
		loaded.Reset()
		return home.couriers[1].Load(ctx, loaded, cargo.Wanted{}) == nil
	})
	pieces, err := readAhead(cargo.NewReader(loaded))
	if err != io.EOF {
		t.Fatal(err)
	}
	return pieces
}

func TestCancelsThatComeDuringALoadGoWithItAndWinEvenIfTheyAreLost(t *testing.T) {
	t.Parallel()
	for level, paidWithoutControl := range map[charter.Level]uint64{charter.Level3: 0, charter.Level4: 4} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			home, away := pairAtLevel(t, level)
			home.reopenCouriers(patient)
			away.reopenCouriers(patient)
			home.export(away.ID, 7, noMemo)
			pieces := loadWhileCancelling(t, home, away, 5, 1, 3)
			exports := ofRank(rankExports, pieces)
			if len(exports) != 1 {
				t.Errorf("the exports went in %d parcels", len(exports))
			}
			if got := mustUnload(t, away.couriers[1], ofRank(rankNotice, pieces), exports); got.Credited != paidWithoutControl {
				t.Errorf("without control: %+v", got)
			}
			if got := mustUnload(t, away.couriers[2], ofRank(rankControl, pieces)); got.Refused != 3 {
				t.Errorf("the control alone: %+v", got)
			}
			away.awaitBalance(purse + 4)
			mustTakeAll(t, away.couriers[3], framesOf(pieces), 0)
			mustUnload(t, home.couriers[1], away.load())
			home.awaitSettled()
			if balance := home.balance(); balance != purse-4 {
				t.Errorf("the payer has %d", balance)
			}
		})
	}
}

func TestEveryRunOfAParcelWithManyMarksIsPaidOnce(t *testing.T) {
	home, away := pair(t)
	away.reopenCouriers(patient)
	const runs = 2*partsAtOnce + 3
	home.export(away.ID, 2*runs, noMemo)
	var cancels []*order.Signed
	for run := range uint64(runs) {
		cancels = append(cancels, home.Sign(1, order.Cancel{Destination: away.ID, Index: 2*run + 1}, home.Member(1)))
	}
	home.DoAll(cancels...)
	pieces := home.load()
	if got := mustUnload(t, away.couriers[1], ofRank(rankNotice, pieces), ofRank(rankExports, pieces)); got.Credited != runs || got.Early != 1 {
		t.Errorf("without control: %+v", got)
	}
	mustUnload(t, home.couriers[1], away.load())
	pieces = home.load() // It has little but the holes, which are marked again.
	if got := mustUnload(t, away.couriers[2], ofRank(rankNotice, pieces), ofRank(rankExports, pieces)); got.Credited != 0 {
		t.Errorf("the next load, without control: %+v", got)
	}
	if got := mustUnload(t, away.couriers[3], pieces); got.Credited != 0 || got.Refused != runs {
		t.Errorf("with its control: %+v", got)
	}
	away.awaitBalance(purse + runs)
}

func TestALostParcelOfControlHoldsOnlyTheExportsThatItCancels(t *testing.T) {
	home, away := pair(t)
	away.reopenCouriers(patient)
	const exports, cancelled = certificate.MaxRecords + 200, certificate.MaxRecords + 10
	home.export(away.ID, exports, noMemo)
	var cancels []*order.Signed
	for index := range uint64(cancelled) {
		// The last ten, whose parcel is lost, are far apart.
		if index >= certificate.MaxRecords {
			index += 10 * (index - certificate.MaxRecords + 1)
		}
		cancels = append(cancels, home.Sign(1, order.Cancel{Destination: away.ID, Index: index}, home.Member(1)))
	}
	for some := range slices.Chunk(cancels, 200) {
		home.DoAll(some...)
	}
	pieces := home.load()
	control := ofRank(rankControl, pieces)
	got := mustUnload(t, away.couriers[1], ofRank(rankNotice, pieces), control[:1], ofRank(rankExports, pieces))
	if len(control) != 2 || got.Credited != exports-cancelled || got.Early != 1 {
		t.Errorf("with one of %d parcels of control: %+v", len(control), got)
	}
	if got := mustUnload(t, away.couriers[2], pieces); got.Credited != 0 || got.Refused != 10 || got.Skipped() != 0 {
		t.Errorf("with all of them: %+v", got)
	}
}

func TestAnEarlyParcelIsTakenByTheUnloadThatBringsItsControl(t *testing.T) {
	home, away := pairAtLevel(t, charter.Level3)
	away.reopenCouriers(patient)
	home.export(away.ID, 3, noMemo)
	home.cancel(away, 1)
	pieces := home.load()
	notice := ofRank(rankNotice, pieces)[0].Frame
	// The damage is longer than an unload reads ahead.
	frames := slices.Concat(framesOf(ofRank(rankExports, pieces)), make([]byte, sortedBytes), notice, framesOf(ofRank(rankControl, pieces)))
	got, err := away.couriers[1].Unload(nodetest.Patience(t), bytes.NewReader(frames))
	if err != nil || got.Credited != 2 || got.Refused != 1 || got.Early != 0 || away.couriers[1].early.Bytes() != 0 {
		t.Errorf("unloading gave %+v, %v", got, err)
	}
}

func TestAnEarlyParcelOutlastsARestartAndWaitsForAllTheControlThatIsKnown(t *testing.T) {
	home, away := pairAtLevel(t, charter.Level3)
	home.export(away.ID, 3, noMemo)
	home.cancel(away, 0)
	first := home.load()
	home.cancel(away, 1)
	second := home.load()
	away.reopenCouriers(patient)
	mustUnload(t, away.couriers[1], ofRank(rankExports, first))
	away.reopenCouriers(patient)

	// The statement counts a second cancel, which the parcel does not name.
	mustUnload(t, away.couriers[2], ofRank(rankNotice, second), ofRank(rankControl, first))
	nodetest.CatchUp(t, away.Nodes[1])
	check(t, away.couriers[1].takeAllEarly(nodetest.Patience(t), earlyTries{}))
	if paid := away.balance() - purse; paid != 0 {
		t.Fatalf("%d were paid while a cancel was coming", paid)
	}
	mustUnload(t, away.couriers[2], ofRank(rankControl, second))
	nodetest.Eventually(t, "the parcel to be let go", func(context.Context) bool { return away.couriers[1].early.Bytes() == 0 })
	if paid := away.balance() - purse; paid != 1 {
		t.Errorf("of three exports two were cancelled, and %d were paid", paid)
	}
}

// A fencedNode takes no cargo, and counts what it is offered.
type fencedNode struct {
	Node
	offers *atomic.Int64
}

func (n fencedNode) Import(context.Context, []byte) (ledger.Counts, error) {
	n.offers.Add(1)
	return ledger.Counts{}, ledger.ErrFenced
}

func TestAnEarlyParcelIsNotTriedAgainUntilMoreOfItsPairHasCome(t *testing.T) {
	home, away := pairAtLevel(t, charter.Level3)
	var offers atomic.Int64
	away.reopenCouriers(func(n Node) Node {
		if n.ID() == 1 {
			return fencedNode{patient(n), &offers}
		}
		return patient(n)
	})
	keeper, tries := away.couriers[1], earlyTries{}
	keeper.early.unloads.Add(1) // It leaves the looking to this test.
	home.export(away.ID, 3, noMemo)
	home.cancel(away, 0)
	mustUnload(t, keeper, ofRank(rankExports, home.load()))
	for cancels := range int64(2) {
		mustUnload(t, away.couriers[2], ofRank(rankControl, home.load()))
		nodetest.CatchUp(t, away.Nodes[1])
		for range 3 {
			check(t, keeper.takeAllEarly(nodetest.Patience(t), tries))
		}
		if got := offers.Load(); got != cancels+1 {
			t.Fatalf("after %d parcels of control, it had been tried %d times", cancels+1, got)
		}
		home.cancel(away, uint64(cancels+1))
	}
}

// A fillingNode has room for one slice.
type fillingNode struct {
	Node
	full *atomic.Bool
}

func (n fillingNode) Import(ctx context.Context, slice []byte) (ledger.Counts, error) {
	if n.full.Swap(true) {
		return ledger.Counts{}, ingress.ErrDiskFull
	}
	return n.Node.Import(ctx, slice)
}

func TestAnUnloadCountsTheRunsThatWerePaidBeforeOneWasSkipped(t *testing.T) {
	home, away := pair(t)
	away.reopenCouriers(func(n Node) Node { return fillingNode{patient(n), new(atomic.Bool)} })
	home.export(away.ID, 4, noMemo)
	home.cancel(away, 2)
	if got := mustUnload(t, away.couriers[1], ofRank(rankExports, home.load())); got.Credited != 2 || got.OverQuota != 1 || got.Parcels != 0 {
		t.Errorf("with room for the first run: %+v", got)
	}
	away.awaitBalance(purse + 2)
}
