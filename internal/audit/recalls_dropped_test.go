package audit_test

import (
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// asks has Ada ask for her purse, a second after whatever came before.
func (tr trip) asks() {
	tr.Now += 1000
	tr.ada.Order(order.SendHome{Region: tr.holm.ID})
}

// asksAndIsHeard leaves whatever the purse sends home at sea.
func (tr trip) asksAndIsHeard() {
	tr.asks()
	tr.holm.Unload(tr.skerry.Load(tr.holm, certificate.Controls))
	tr.skerry.Unload(tr.holm.Load(tr.skerry, certificate.Controls))
}

// forgesALoadAfterHerRequest goes on until home has been restored and cured, and has asked again.
func (tr trip) forgesALoadAfterHerRequest() {
	tr.asks()
	load := certificatetest.FoundingLoad(1, certificate.Export{Payer: tr.ada.Account, Amount: 1, Purpose: certificate.Purse, Keys: []charter.Key{tr.ada.Secret.Key()}})
	tr.forge(tr.skerry, tr.holm, certificate.Exports, 99, load.AppendLeaf(nil))

	tr.announce(tr.restore(tr.skerry, tr.skerry.Books)[0])
	tr.announce(tr.Cure(tr.skerry.ID))
	tr.reopen(tr.skerry)
	tr.finish()
}

func TestAForgedLoadDoesNotPassARecallOffAsAnOldOne(t *testing.T) {
	tr := setOut(t)
	tr.forgesALoadAfterHerRequest()
	tr.owesNothing(100, 0)
}

func TestAForgedRecallAndAForgedLoadDoNotPassATrueRecallOffAsAnOldOne(t *testing.T) {
	tr := setOut(t)
	forged := certificate.Recall{Home: tr.ada.Account, Anchor: tr.ada.Anchor(tr.holm), Stamp: uint64(tr.Now) + 60_000}
	tr.forge(tr.skerry, tr.holm, certificate.Controls, 99, forged.AppendLeaf(nil))
	tr.holm.Member("eve", 20).Pay(tr.ada.In(tr.holm), 20)
	tr.forgesALoadAfterHerRequest()
	tr.owesNothing(120, 0)
}

// Her new request has the very number of the one that home has forgotten.
func TestARecallIsNotTakenForTheOneThatARollbackForgot(t *testing.T) {
	for _, robbed := range []bool{false, true} {
		t.Run(fmt.Sprint("cured too: ", robbed), func(t *testing.T) {
			tr := setOut(t)
			snapshot := tr.skerry.Books.Clone()
			tr.recallAdasPurse()
			tr.ada.Order(order.LoadPurse{Region: tr.holm.ID, Amount: 70})
			tr.Settle()

			tr.skerry.Restart(snapshot)
			tr.asks()
			tr.announce(tr.NewGeneration(tr.skerry.ID))
			if robbed {
				tr.announce(tr.Cure(tr.skerry.ID))
			}
			tr.Settle()
			tr.finish()
			tr.owesNothing(100, 0)
		})
	}
}

// The purse's region forgets a request that left no homecoming to correct. Only the load's generation shows it to be later.
func TestAnOldRecallThatBothEndsHaveLostTrackOfTakesNoLaterLoadAfterACure(t *testing.T) {
	tr := setOut(t)
	tr.recallAdasPurse()
	unasked := tr.holm.Books.Clone()
	tr.asks()
	unanswered := tr.skerry.Books.Clone()
	tr.Settle()
	tr.announce(tr.restore(tr.holm, unasked)[0])
	tr.reopen(tr.holm)
	tr.ada.Order(order.LoadPurse{Region: tr.holm.ID, Amount: 70})
	tr.Settle()

	tr.announce(tr.restore(tr.skerry, unanswered)[0])
	tr.announce(tr.Cure(tr.skerry.ID))
	tr.reopen(tr.skerry)
	tr.finish()
	tr.owesNothing(30, 70)
}

func TestAPurseComesHomeAfterARestoreHoweverManyPaymentsWereAheadOfItsHomecoming(t *testing.T) {
	tr := setOut(t)
	backup := tr.holm.Books.Clone()
	for range 20 {
		tr.ada.In(tr.holm).Pay(tr.ben, 1)
	}
	tr.asksAndIsHeard()
	tr.asksAndIsHeard()

	tr.announce(tr.restore(tr.holm, backup)[0])
	tr.correctFor(tr.holm, tr.skerry)
	tr.reopen(tr.holm)
	tr.owesNothing(100, 0)
}

// isOvertaken has Ada ask twice, and be paid 20 between. Only the 20 reaches home. Holm's
// backups are from before the first request, and from before the second.
func (tr trip) isOvertaken() (early, late *ledgertest.Books) {
	eve := tr.fara.Member("eve", 20)
	early = tr.holm.Books.Clone()
	tr.asksAndIsHeard()
	eve.Pay(tr.ada.In(tr.holm), 20)
	tr.fara.Sail(tr.holm)
	tr.holm.Sail(tr.fara)
	late = tr.holm.Books.Clone()
	tr.asksAndIsHeard()
	tr.skerry.Unload([][]byte{tr.holm.Slice(tr.skerry, certificate.Exports, 1, 2)})
	return early, late
}

func TestAPurseComesHomeAfterARestoreThoughALaterSumOvertookIt(t *testing.T) {
	tr := setOut(t)
	backup, _ := tr.isOvertaken()
	tr.announce(tr.restore(tr.holm, backup)[0])
	tr.correctFor(tr.holm, tr.fara)
	tr.correctFor(tr.holm, tr.skerry)
	tr.reopen(tr.holm)
	tr.owesNothing(120, 0)
}

func TestASumThatOvertookAHomecomingDoesNotGoHomeAgainThoughCorrectionsComeLate(t *testing.T) {
	tr := setOut(t)
	_, backup := tr.isOvertaken()
	tr.announce(tr.restore(tr.holm, backup)[0])
	tr.reopen(tr.holm)
	tr.correctFor(tr.holm, tr.skerry)
	tr.Settle()
	tr.owesNothing(120, 0)
}

// The correction of the forgotten load comes before home has asked again.
func TestARecallMadeAfterARollbackOutlastsARestore(t *testing.T) {
	tr := setOut(t)
	tr.skerry.Member("friend", 30).Pay(tr.ada, 30)
	snapshot := tr.skerry.Books.Clone()
	tr.ada.Order(order.LoadPurse{Region: tr.holm.ID, Amount: 30})
	tr.Settle()

	tr.skerry.Restart(snapshot)
	tr.asks()
	tr.announce(tr.restore(tr.skerry, tr.skerry.Books)[0])
	tr.correctFor(tr.skerry, tr.holm)
	tr.reopen(tr.skerry)
	tr.owesNothing(130, 0)
}

// The correction of the forgotten homecoming seems to answer her new request, which has the same number.
func TestAForgottenHomecomingDoesNotAnswerALaterRecall(t *testing.T) {
	tr := setOut(t)
	snapshot := tr.skerry.Books.Clone()
	tr.recallAdasPurse()
	tr.holm.Member("eve", 20).Pay(tr.ada.In(tr.holm), 20)

	tr.skerry.Restart(snapshot)
	tr.asks()
	tr.announce(tr.restore(tr.skerry, tr.skerry.Books)[0])
	tr.correctFor(tr.skerry, tr.holm)
	tr.reopen(tr.skerry)
	tr.owesNothing(120, 0)
}

func TestARecallThatACorrectionAnsweredTakesNoLaterPayment(t *testing.T) {
	for _, next := range []string{"home is cured", "the purse's region is restored"} {
		t.Run(next, func(t *testing.T) {
			tr := setOutAtLevel3(t)
			eve := tr.fara.Member("eve", 20)
			unasked := tr.holm.Books.Clone()
			tr.asks()
			unanswered := tr.skerry.Books.Clone()
			tr.Settle()
			eve.Pay(tr.ada.In(tr.holm), 20)
			tr.Settle()

			tr.announce(tr.restore(tr.skerry, unanswered)[0])
			tr.correctFor(tr.skerry, tr.holm)
			if next == "home is cured" {
				tr.announce(tr.Cure(tr.skerry.ID))
				tr.reopen(tr.skerry)
				tr.finish()
				tr.owesNothing(100, 20)
			} else {
				tr.reopen(tr.skerry)
				tr.announce(tr.restore(tr.holm, unasked)[0])
				tr.reopen(tr.holm)
				tr.correctFor(tr.holm, tr.fara)
				tr.correctFor(tr.holm, tr.skerry)
				tr.Settle()
				tr.owesNothing(120, 0) // Holm has forgotten that it obeyed, and cannot tell that the payment came later.
			}
		})
	}
}
