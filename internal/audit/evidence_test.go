package audit_test

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

// planOnALie has Holm, which is captured, change the list of its exports. It sends the true proofs.
func (d *disaster) planOnALie(change func(*certificate.Confirmation)) recovery.Plan {
	lie, proofs, _ := d.holm.View.Confirm(d.Charter, ledger.Page{Peer: 1, Outward: true})
	change(lie)
	return d.planFrom(d.skerry, d.skerry.Confirm(d.holm), d.holm.Confirm(d.skerry), lie.Seal(d.Quorum(2, lie), proofs))
}

func TestAPeerCannotTakeBackWhatItPaidOnItsOwnWord(t *testing.T) {
	d := beforeDisaster(t)
	d.cai.Pay(d.ben, 50)
	d.Settle()
	d.holm.Unload(d.restore(d.skerry, d.skerry.Books))
	plan := d.planOnALie(func(lie *certificate.Confirmation) { lie.Entries[0].State = certificate.Returned })
	if len(plan.Corrections) > 0 || len(plan.Unproved) != 1 {
		t.Errorf("Skerry signed no refusal, and the plan is %+v", plan)
	}
}

func TestAPeerCannotHaveAnythingCreditedOnItsOwnWord(t *testing.T) {
	for name, change := range map[string]func(*certificate.Confirmation){
		"a larger amount":   func(lie *certificate.Confirmation) { lie.Entries[0].Amount = 1_000_000 },
		"another payee":     func(lie *certificate.Confirmation) { lie.Entries[0].Payee = charter.Treasury },
		"another history's": func(lie *certificate.Confirmation) { lie.Entries[0].Mark++ },
		"one that was refused": func(lie *certificate.Confirmation) {
			lie.Entries = lie.Entries[1:]
			lie.Entries[0].State = certificate.Paid
		},
	} {
		d := beforeDisaster(t)
		backup := d.skerry.Books.Clone()
		d.cai.Pay(d.ben, 1)
		d.cai.Order(order.Pay{To: charter.Address{Region: 1, Account: 99}, Amount: 50})
		d.Settle()
		d.holm.Unload(d.restore(d.skerry, backup))
		if plan := d.planOnALie(change); len(plan.Corrections) > 0 || len(plan.Unproved) != 1 {
			t.Errorf("told of %s, the plan is %+v", name, plan)
		}
	}
}

// Holm asks for a restart as if it had been restored, and lists an export that it never made.
func TestARegionThatForgotNothingIsNeverCorrected(t *testing.T) {
	d := beforeDisaster(t)
	d.skerry.Unload(d.restore(d.holm, d.holm.Books))
	plan := d.planOnALie(func(lie *certificate.Confirmation) {
		lie.Entries = append(lie.Entries, certificate.Entry{Index: 7, Mark: 7, Payee: d.ben.Account, Amount: 1_000_000})
	})
	if len(plan.Corrections)+len(plan.Unproved) > 0 || len(plan.Disputed) != 1 {
		t.Errorf("the plan is %+v", plan)
	}
}

// The lost history's orders are still good, so a charge now could be paid twice.
func TestNobodyIsChargedUntilTheRegionThatForkedIsRestarted(t *testing.T) {
	d := beforeDisaster(t)
	snapshot := d.skerry.Books.Clone()
	d.ada.Pay(d.cai, 30)
	d.Settle()
	d.skerry.Restart(snapshot)
	d.announce(d.NewGeneration(d.holm.ID))
	if plan := d.plan(d.skerry); len(plan.Corrections)+len(plan.Unproved) > 0 || len(plan.Disputed) != 1 {
		t.Errorf("the plan is %+v", plan)
	}
	d.announce(d.NewGeneration(d.skerry.ID))
	d.correct(d.skerry)
	d.ends(70, 100, 130)
}

// Mallory lives on Holm, and has Skerry's keys. He forges a receipt for a payment to Ada, and
// has both that and an export of a penny say that her account is his purse.
func TestTheCorrectionsAfterACurePayThePayeeAndNotTheThief(t *testing.T) {
	d := beforeDisaster(t)
	mallory := d.holm.Member("mallory", 1)
	mallory.Order(order.LoadPurse{Region: 1, Amount: 1})
	d.Settle()
	paid := d.cai.Pay(d.ada, 100).Number
	receipt := certificate.Outcome{
		Judged: d.holm.Checkpoint(d.holm.Stream(1, certificate.Exports), paid+1).Head,
		Runs:   []certificate.Run{{First: paid, Count: 1}},
		Purses: []certificate.PurseNumber{{Account: d.ada.Account, Home: mallory.Address()}},
	}
	d.forge(d.skerry, d.holm, certificate.Controls, 99, receipt.AppendLeaf(nil))
	penny := certificate.Export{Payer: d.ada.Account, Payee: mallory.Account, Amount: 1, Home: mallory.Address()}
	d.forge(d.skerry, d.holm, certificate.Exports, 99, penny.AppendLeaf(nil))

	d.announce(d.Cure(1))
	d.correct(d.skerry)
	d.correct(d.holm)
	d.ends(200, 100, 0)
	if has := mallory.Balance() + mallory.In(d.skerry).Balance(); has != 1 {
		t.Errorf("the thief has %d, and had 1", has)
	}
}

// forgedPayment has the thief pay Cai 80 in the name of one of Skerry's accounts. It is line 2 of her history.
func (d *disaster) forgedPayment(payer charter.AccountID) {
	payment := certificate.Export{Payer: payer, Payee: d.cai.Account, Amount: 80}
	d.forge(d.skerry, d.holm, certificate.Exports, 99, payment.AppendLeaf(nil))
}

func TestAMemberIsNotChargedForAForgedPaymentThatSheGaveBack(t *testing.T) {
	for _, story := range []struct {
		refund        charter.Amount
		sails, nobody bool
	}{
		{refund: 80, sails: true},
		{refund: 30, sails: true},
		{refund: 30},
		{refund: 30, sails: true, nobody: true},
	} {
		d := beforeDisaster(t)
		payer := d.ben.Account
		if story.nobody {
			payer = 4242
		}
		d.forgedPayment(payer)
		d.cai.Order(order.Refund{Posting: 2, Amount: story.refund})
		if story.sails {
			d.holm.Sail(d.skerry)
		}
		d.announce(d.Cure(1))
		d.correct(d.holm) // Holm has yet to hear what became of the refund.
		if loss := d.ends(100, 100, 100).Loss; loss != 0 {
			t.Errorf("in %+v the loss is %d", story, loss)
		}
	}
}

func TestAMemberIsNotChargedForAForgedPaymentThatSheGaveBackAfterTheCure(t *testing.T) {
	d := beforeDisaster(t)
	d.forgedPayment(d.ben.Account)
	d.announce(d.Cure(1))
	d.cai.Order(order.Refund{Posting: 2, Amount: 80})
	d.Settle()
	d.correct(d.holm)
	d.ends(100, 100, 100)
}

// forgedLoads has the thief put 500 in Ada's purse some number of times. It returns the purse under his key.
func (d *disaster) forgedLoads(count int) ledgertest.Member {
	key := d.Secret("thief")
	load := certificatetest.FoundingLoad(1, certificate.Export{Payer: d.ada.Account, Amount: 500, Purpose: certificate.Purse, Keys: []charter.Key{key.Key()}, KeysAsOf: 50})
	d.forge(d.skerry, d.holm, certificate.Exports, 99, slices.Repeat([][]byte{load.AppendLeaf(nil)}, count)...)
	return d.thiefsPurses()[0]
}

func TestNoForgedMoneyIsLeftInAPurse(t *testing.T) {
	d := beforeDisaster(t)
	purse := d.forgedLoads(1)
	purse.Pay(d.ben, 500) // The cure strands it.
	d.announce(d.Cure(1))
	d.bookRound(d.holm, answerNothing)
	if d.round(d.holm, answerNothing).Final() {
		t.Error("the trustees are not told to look again")
	}
	d.correct(d.holm)
	if purse.Balance() != 0 || d.holm.View.Debt(purse.Account) != 0 {
		t.Errorf("once its payment came back, the purse keeps %d", purse.Balance())
	}

	d = beforeDisaster(t)
	purse = d.forgedLoads(2)
	purse.Pay(d.cai, 500)
	d.announce(d.Cure(1))
	d.order(d.holm, order.Reconcile{Exports: d.plan(d.holm).Corrections[:1]}, ledger.Accepted)
	d.correct(d.holm)
	if purse.Balance() != 0 {
		t.Errorf("with half of the corrections drafted again, the purse keeps %d", purse.Balance())
	}
}

// A heapWatcher is a file that notes the most memory that was in use whenever it was read.
type heapWatcher struct {
	*bytes.Reader
	most *uint64
}

func liveHeap() uint64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

func (w heapWatcher) ReadAt(into []byte, offset int64) (int, error) {
	if len(into) > certificate.MaxRecords {
		*w.most = max(*w.most, liveHeap())
	}
	return w.Reader.ReadAt(into, offset)
}

// agreeing returns a region's confirmation of so many pages of settled exports from Holm to Skerry.
func (d *disaster) agreeing(region, peer charter.RegionID, pages uint64) (file []byte) {
	for _, outward := range []bool{true, false} {
		for first := uint64(0); first < certificate.Floor(1); {
			page := &certificate.Confirmation{
				Network: d.Charter.Network, Region: region, Peer: peer, Generation: 1, Outward: outward, Switched: true,
				Covers: certificate.Interval{First: first, End: certificate.Floor(1)},
			}
			if outward == (region == 2) && first < pages*certificate.MaxRecords {
				page.Covers.End = first + certificate.MaxRecords
				for index := first; index < page.Covers.End; index++ {
					page.Entries = append(page.Entries, certificate.Entry{Index: index, Mark: index, Amount: 1})
				}
			}
			file = append(file, page.Seal(d.Quorum(region, page), nil)...)
			first = page.Covers.End
		}
	}
	return file
}

// One flood is 30 million exports, and nothing is ever deleted.
func TestCorrectionsNeedNotHoldAllTradeInMemory(t *testing.T) {
	const pages = 24 // Their entries come to 12 MB, and one page's to a quarter of one.
	d := beforeDisaster(t)
	d.NewGeneration(1)
	files := [][]byte{d.agreeing(1, 2, pages), d.agreeing(2, 1, pages)}
	before := liveHeap()
	most := before
	var held recovery.Confirmations
	for _, file := range files {
		if err := held.AddFile(d.Charter, heapWatcher{bytes.NewReader(file), &most}); err != nil {
			t.Fatal(err)
		}
	}
	plan := recovery.Corrections(d.Charter, 1, &held)
	if len(plan.Missing)+len(plan.Corrections)+len(plan.Unproved) > 0 || most-before > 4<<20 {
		t.Errorf("it took %d KiB to find that %+v", (most-before)>>10, plan)
	}
	runtime.KeepAlive(d)
}

func TestAConfirmationThatChangesWhileItIsReadIsMissing(t *testing.T) {
	d := beforeDisaster(t)
	d.cai.Pay(d.ben, 1)
	d.Settle()
	d.holm.Unload(d.restore(d.skerry, d.skerry.Books))
	file := slices.Concat(d.skerry.Confirm(d.holm), d.holm.Confirm(d.skerry))
	var held recovery.Confirmations
	if err := held.Add(d.Charter, file); err != nil {
		t.Fatal(err)
	}
	clear(file[:len(d.skerry.Confirm(d.holm))])
	if plan := recovery.Corrections(d.Charter, 1, &held); len(plan.Corrections)+len(plan.Unproved) > 0 || len(plan.Missing) == 0 {
		t.Errorf("the plan is %+v", plan)
	}
}

func TestAnUnprovedCreditComesBeforeTheChargesThatItPaysFor(t *testing.T) {
	charge, credit := order.ExportCorrection{Remedy: order.ChargePayer}, order.ExportCorrection{Remedy: order.CreditPayee}
	drafted := recovery.Orders([]order.ExportCorrection{charge, credit}, "fire")[0].Exports
	if !slices.Equal(drafted, []order.ExportCorrection{credit, charge}) {
		t.Errorf("the order has %+v", drafted)
	}
}

func TestAMemberIsNotChargedTwiceForAForgeryWhoseRefundWasForgotten(t *testing.T) {
	d := beforeDisaster(t)
	d.forgedPayment(d.ben.Account)
	backup := d.holm.Books.Clone()
	d.cai.Order(order.Refund{Posting: 2, Amount: 80})
	d.holm.Sail(d.skerry)
	d.announce(d.Cure(1))
	d.recover(d.holm, backup)
	d.ends(100, 100, 100)
}

func TestAForgedPaymentThatIsRefundedAfterTheCureLeavesItsPayeeAsSheWas(t *testing.T) {
	for _, story := range []struct {
		refund      charter.Amount
		lateReceipt bool // Holm is corrected before it hears what became of the refund
		nobody      bool // so the refund is refused
	}{
		{refund: 30},
		{refund: 30, lateReceipt: true},
		{refund: 30, nobody: true},
		{refund: 80, nobody: true, lateReceipt: true},
	} {
		d := beforeDisaster(t)
		payer := d.ben.Account
		if story.nobody {
			payer = 4242
		}
		d.forgedPayment(payer)
		d.announce(d.Cure(1))
		drafted := d.plan(d.holm).Corrections
		d.cai.Order(order.Refund{Posting: 2, Amount: story.refund})
		if !story.lateReceipt {
			d.Settle()
		}
		d.order(d.holm, order.Reconcile{Exports: drafted}, ledger.Accepted)
		d.holm.Restart(d.holm.Books)
		d.finish()
		if loss := d.ends(100, 100, 100).Loss; loss != 0 {
			t.Errorf("in %+v the loss is %d", story, loss)
		}
	}
}

func TestAForgeryRefundedInPartBeforeARestoreAndInPartAfterIsNotTakenAgain(t *testing.T) {
	d := beforeDisaster(t)
	d.forgedPayment(d.ben.Account)
	backup := d.holm.Books.Clone()
	d.cai.Order(order.Refund{Posting: 2, Amount: 50})
	d.holm.Sail(d.skerry)
	d.announce(d.Cure(1))
	d.announce(d.restore(d.holm, backup)[0])
	d.order(d.holm, order.Reconcile{Fence: d.holm.Fence().Number}, ledger.Accepted)
	d.holm.MarkReconciled()
	d.cai.Order(order.Refund{Posting: 2, Amount: 30})
	d.correct(d.holm)
	d.ends(100, 100, 100)
}
