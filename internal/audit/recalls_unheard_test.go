package audit_test

import (
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// loads has Ada send 7 more. Only the exports reach Holm.
func (tr trip) loads() {
	tr.Now += 1000
	tr.ada.Order(order.LoadPurse{Region: tr.holm.ID, Amount: 7})
	tr.holm.Unload(tr.skerry.Load(tr.holm, certificate.Exports))
}

// setOutWithSeven leaves Ada 7 at home.
func setOutWithSeven(t *testing.T) trip {
	tr := setOut(t)
	tr.ben.Pay(tr.ada, 7)
	return tr
}

// restoreHome lifts the fence, but no boat sails yet.
func (tr trip) restoreHome(backup *ledgertest.Books) {
	tr.announce(tr.restore(tr.skerry, backup)[0])
	tr.correctFor(tr.skerry, tr.holm)
	tr.skerry.AsTrustees(order.Reconcile{Fence: tr.skerry.Fence().Number})
}

func TestAnOvertakenRecallTakesNoLaterPaymentThoughTheClockWentBack(t *testing.T) {
	for _, loaded := range []bool{false, true} {
		t.Run(fmt.Sprint("a load between: ", loaded), func(t *testing.T) {
			tr := setOutAtLevel3(t)
			tr.ben.Pay(tr.ada, 7)
			eve := tr.holm.Member("eve", 20)
			tr.asks()
			if loaded {
				tr.loads()
			}
			tr.Now -= 100_000
			tr.asks()
			size := tr.skerry.Size(tr.skerry.Stream(tr.holm.ID, certificate.Controls))
			tr.holm.Unload([][]byte{tr.skerry.Slice(tr.holm, certificate.Controls, size-1, size)})
			eve.Pay(tr.ada.In(tr.holm), 20)
			tr.Settle()
			tr.owesNothing(107, 20)
		})
	}
}

func TestARecallThatCameDuringAHaltOutlastsARestore(t *testing.T) {
	for _, frozen := range []bool{false, true} {
		t.Run(fmt.Sprint("held for a thaw: ", frozen), func(t *testing.T) {
			tr := setOutWithSeven(t)
			purse := tr.ada.In(tr.holm).Account
			snapshot := tr.skerry.Books.Clone()
			tr.loads()
			tr.Settle()
			if frozen {
				tr.holm.AsRegistrars(order.Freeze{Account: purse, Frozen: true})
			}

			tr.skerry.Restart(snapshot)
			tr.asks()
			request := tr.skerry.Load(tr.holm, certificate.Controls)
			tr.haltTheWayHome()
			tr.holm.Unload(request)
			if frozen {
				tr.holm.AsRegistrars(order.Freeze{Account: purse})
			}
			if left := tr.ada.In(tr.holm).Balance(); left != 107 {
				t.Fatalf("the purse has %d during the halt", left)
			}
			tr.restoreHome(tr.skerry.Books)
			tr.Settle()
			tr.owesNothing(107, 0)
		})
	}
}

// haltTheWayHome shows Holm a statement by which Skerry has received more than Holm ever wrote.
func (tr trip) haltTheWayHome() {
	lie := tr.skerry.Statement(tr.Now)
	lie.Number += 100
	lie.Pair(tr.holm.ID).ControlsReceived.Add(certificate.Interval{End: 99})
	tr.holm.Take(lie.Seal(tr.Quorum(tr.skerry.ID, lie)))
}

func TestARecallThatAForgottenLoadOvertookOutlastsARestartOfHome(t *testing.T) {
	tr := setOutWithSeven(t)
	tr.asks()
	tr.announce(tr.NewGeneration(tr.skerry.ID))
	tr.skerry.MarkReconciled()
	backup := tr.skerry.Books.Clone()
	tr.loads()
	tr.restoreHome(backup)
	tr.Settle()
	tr.owesNothing(100, 7)
}

func TestARecallThatAForgottenLoadOvertookOutlastsARestartOfThePursesRegion(t *testing.T) {
	tr := setOutWithSeven(t)
	tr.asks()
	tr.announce(tr.NewGeneration(tr.holm.ID))
	backup := tr.skerry.Books.Clone()
	tr.loads()
	tr.restoreHome(backup)
	tr.finish()
	tr.owesNothing(100, 7)
}

func TestARecallThatAForgottenLoadOvertookOutlastsARestoreOfBothEnds(t *testing.T) {
	tr := setOutWithSeven(t)
	unasked := tr.holm.Books.Clone()
	tr.asks()
	backup := tr.skerry.Books.Clone()
	tr.loads()
	tr.restoreHome(backup)
	tr.announce(tr.restore(tr.holm, unasked)[0])
	tr.correctFor(tr.holm, tr.skerry)
	tr.reopen(tr.holm)
	tr.owesNothing(100, 7)
}

func TestARecallThatAForgeryDisplacedTakesNoLaterLoad(t *testing.T) {
	tr := setOutWithSeven(t)
	at := tr.skerry.Size(tr.skerry.Stream(tr.holm.ID, certificate.Controls))
	tr.forge(tr.skerry, tr.holm, certificate.Controls, at, certificate.NothingLeft{Home: tr.cai.Account}.AppendLeaf(nil))
	tr.asks()
	backup := tr.skerry.Books.Clone()
	tr.loads()
	tr.announce(tr.restore(tr.skerry, backup)[0])
	tr.announce(tr.Cure(tr.skerry.ID))
	tr.correctFor(tr.skerry, tr.holm)
	tr.reopen(tr.skerry)
	tr.finish()
	tr.owesNothing(100, 7)
}

func TestARecallThatCameDuringAHaltTakesNoLaterLoad(t *testing.T) {
	tr := setOutWithSeven(t)
	tr.haltTheWayHome()
	tr.asks()
	tr.holm.Unload(tr.skerry.Load(tr.holm, certificate.Controls))
	backup := tr.skerry.Books.Clone()
	tr.loads()
	tr.restoreHome(backup)
	tr.Settle()
	tr.owesNothing(100, 7)
}

func TestANodeThatRestartsAfterARepeatedRecallKeepsTheSameBooks(t *testing.T) {
	digest := func(restarts bool) [32]byte {
		tr := setOut(t)
		tr.recallAdasPurse()
		tr.asks()
		tr.skerry.Sail(tr.holm) // The answer stays at sea, so home will ask again.
		tr.announce(tr.NewGeneration(tr.holm.ID))
		// Each record comes alone, so that no other has the purse saved.
		for at := certificate.Floor(1); at < tr.skerry.Size(tr.skerry.Stream(tr.holm.ID, certificate.Controls)); at++ {
			tr.holm.Unload([][]byte{tr.skerry.Slice(tr.holm, certificate.Controls, at, at+1)})
		}
		if restarts {
			tr.holm.Restart(tr.holm.Books)
		}
		tr.holm.AsRegistrars(order.Freeze{Account: tr.ada.In(tr.holm).Account, Frozen: true})
		return tr.holm.Books.Digest()
	}
	if digest(false) != digest(true) {
		t.Error("the books differ")
	}
}

func TestARecallThatARestartDroppedTakesNoLaterTripsLoadAfterARestore(t *testing.T) {
	tr := setOutWithSeven(t)
	tr.ben.Pay(tr.ada, 30)
	tr.asks()
	backup := tr.skerry.Books.Clone()
	tr.ada.Order(order.LoadPurse{Region: tr.holm.ID, Amount: 7})
	tr.announce(tr.NewGeneration(tr.skerry.ID))
	tr.skerry.MarkReconciled()
	tr.Settle()
	tr.ada.Order(order.LoadPurse{Region: tr.holm.ID, Amount: 30})
	tr.Settle()
	tr.restoreHome(backup)
	tr.Settle()
	if left := tr.ada.In(tr.holm).Balance(); left < 30 {
		t.Errorf("the purse has %d, though 30 was loaded for a later trip", left)
	}
}

func TestARecallThatALoadFollowedOutlastsARestart(t *testing.T) {
	tr := setOutWithSeven(t)
	tr.asks()
	tr.ada.Order(order.LoadPurse{Region: tr.holm.ID, Amount: 7})
	tr.announce(tr.NewGeneration(tr.skerry.ID))
	tr.Settle()
	tr.owesNothing(107, 0)
}

func TestARecallOutlastsALoadMadeJustAfterARestore(t *testing.T) {
	tr := setOutWithSeven(t)
	tr.asks()
	tr.restoreHome(tr.skerry.Books)
	tr.ada.Order(order.LoadPurse{Region: tr.holm.ID, Amount: 7})
	tr.Settle()
	tr.owesNothing(100, 7)
}

// asksTwiceIntoAHalt rolls Skerry back past a load. It returns a backup from between the two requests, and both of them.
func (tr trip) asksTwiceIntoAHalt() (backup *ledgertest.Books, requests [][]byte) {
	snapshot := tr.skerry.Books.Clone()
	tr.loads()
	tr.Settle()
	tr.skerry.Restart(snapshot)
	tr.asks()
	backup = tr.skerry.Books.Clone()
	tr.asks()
	requests = tr.skerry.Load(tr.holm, certificate.Controls)
	tr.haltTheWayHome()
	return backup, requests
}

func TestARecallThatWasMadeTwiceDuringAHaltOutlastsARestore(t *testing.T) {
	tr := setOutWithSeven(t)
	backup, requests := tr.asksTwiceIntoAHalt()
	tr.holm.Unload(requests)
	tr.restoreHome(backup)
	tr.Settle()
	tr.owesNothing(107, 0)
}

func TestARecallThatWasMadeTwiceAndThawedDuringAHaltOutlastsARestore(t *testing.T) {
	tr := setOutWithSeven(t)
	purse := tr.ada.In(tr.holm).Account
	backup, requests := tr.asksTwiceIntoAHalt()
	tr.holm.AsRegistrars(order.Freeze{Account: purse, Frozen: true})
	tr.holm.Unload(requests)
	tr.holm.AsRegistrars(order.Freeze{Account: purse})
	tr.restoreHome(backup)
	tr.Settle()
	tr.owesNothing(107, 0)
}
