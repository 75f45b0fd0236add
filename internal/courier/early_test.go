package courier

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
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

// With more control than a slice holds, the marks come from the exports' states.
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
	check(t, away.couriers[1].takeAllEarly(nodetest.Patience(t)))
	if paid := away.balance() - purse; paid != 0 {
		t.Fatalf("%d were paid while a cancel was coming", paid)
	}
	mustUnload(t, away.couriers[2], ofRank(rankControl, second))
	nodetest.Eventually(t, "the parcel to be let go", func(context.Context) bool { return away.couriers[1].early.Bytes() == 0 })
	if paid := away.balance() - purse; paid != 1 {
		t.Errorf("of three exports two were cancelled, and %d were paid", paid)
	}
}
