package audit_test

import (
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

// A mishap restores a region from a backup, or cures it if there is none.
type mishap struct {
	name   string
	region *ledgertest.Region
	backup *ledgertest.Books
}

// overtakeUncorrected is refundBeforeTheRefusal, before anyone notices. It returns all that may befall the regions next.
func (d *disaster) overtakeUncorrected() []mishap {
	mishaps := []mishap{{"Skerry is cured", d.skerry, nil}, {"Holm is cured", d.holm, nil}}
	keep := func(name string, region *ledgertest.Region) {
		mishaps = append(mishaps, mishap{name, region, region.Books.Clone()})
	}
	keep("Skerry unpaid", d.skerry)
	d.ada.Pay(d.cai, 15)
	keep("Skerry paid", d.skerry)
	boat := d.skerry.Load(d.holm, certificate.Exports)
	snapshot := d.holm.Books.Clone()
	keep("Holm unpaid", d.holm)
	d.holm.AsRegistrars(order.Close{Account: d.cai.Account})
	d.holm.Unload(boat)
	refusal := d.holm.Load(d.skerry, certificate.Controls)
	d.holm.Restart(snapshot)
	d.holm.Unload(boat)
	keep("Holm paid", d.holm)
	d.refundLastLine(5)
	keep("Holm refunded", d.holm)
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
	keep("Skerry refunded", d.skerry)
	d.skerry.Unload(refusal)
	keep("Skerry refused", d.skerry)
	return mishaps
}

// overtakeARefusal goes on until both regions are corrected.
func (d *disaster) overtakeARefusal() []mishap {
	mishaps := d.overtakeUncorrected()
	d.announce(d.NewGeneration(d.holm.ID))
	d.Settle()
	d.correct(d.holm)
	d.correct(d.skerry)
	return append(mishaps, mishap{"Holm corrected", d.holm, d.holm.Books.Clone()}, mishap{"Skerry corrected", d.skerry, d.skerry.Books.Clone()})
}

func (d *disaster) suffer(m mishap) {
	if m.backup == nil {
		d.announce(d.Cure(m.region.ID))
	} else {
		d.announce(d.restore(m.region, m.backup)[0])
	}
}

// endsFair demands that Cai has what Ada has paid, and that this is nothing, or 15 less any refund that stands.
func (d *disaster) endsFair() {
	d.Helper()
	paid := 100 - d.ada.Balance()
	if paid != 0 && paid != 10 && paid != 15 {
		d.Errorf("Ada has paid %d", paid)
	}
	if report := d.ends(100-paid, 100, 100+paid); report.Loss != 0 {
		d.Errorf("the loss is %d", report.Loss)
	}
}

// survive has some mishaps follow the overtaking, in turn. Both regions are corrected after each.
func survive(t *testing.T, holmFirst bool, names ...string) {
	d := beforeDisaster(t)
	mishaps := d.overtakeARefusal()
	for _, name := range names {
		d.suffer(mishaps[slices.IndexFunc(mishaps, func(m mishap) bool { return m.name == name })])
		if holmFirst {
			d.correct(d.holm)
		}
		d.correct(d.skerry)
		d.correct(d.holm)
		d.endsFair()
	}
}

func TestARefundThatOvertookARefusalStaysRightThroughRestoresAndCures(t *testing.T) {
	stories := [][]string{
		{"Skerry unpaid", "Holm refunded"}, // The payment stands again, and so does its refund.
		{"Skerry unpaid", "Holm paid"},
		{"Holm paid", "Holm corrected", "Holm unpaid"},
	}
	for _, m := range beforeDisaster(t).overtakeARefusal() {
		stories = append(stories, []string{m.name})
	}
	for i, story := range stories {
		t.Run(strings.Join(story, ", "), func(t *testing.T) { survive(t, i%2 == 0, story...) })
	}
}

func TestAPaymentThatIsTakenBackAndGivenAgainIsGivenLessItsRefund(t *testing.T) {
	survive(t, true, "Skerry unpaid", "Holm paid", "Holm corrected")
}

func TestAPayeeIsNotChargedARefundWhoseRefusalWasForgedIfItsPaymentWentBack(t *testing.T) {
	d := beforeDisaster(t)
	d.overtakeUncorrected()
	refusal := certificate.Outcome{
		Judged: d.holm.Checkpoint(d.holm.Stream(d.skerry.ID, certificate.Exports), 1).Head,
		Runs:   []certificate.Run{{Count: 1, Verdict: certificate.Overflow}},
	}
	d.forge(d.skerry, d.holm, certificate.Controls, 200, refusal.AppendLeaf(nil))
	if got := d.cai.Balance(); got != 115 {
		t.Fatalf("the forged refusal was not believed, and Cai has %d", got)
	}
	d.announce(d.NewGeneration(d.holm.ID))
	d.announce(d.Cure(d.skerry.ID))
	d.correct(d.holm)
	d.correct(d.skerry)
	d.endsFair()
}

// voidAPursesRefund has Ada's purse on Holm pay a shop 15, and a refund of 5 overtake the refusal.
// The shop's region begins a new generation, and the purse goes home before Holm is corrected.
func (tr trip) voidAPursesRefund(shop ledgertest.Member) {
	tr.takeHomeARefundAndItsPayment(shop)
	tr.correctFor(shop.Region, tr.holm)
}

// takeHomeARefundAndItsPayment returns the books of the shop's region from just before the refund.
func (tr trip) takeHomeARefundAndItsPayment(shop ledgertest.Member) (beforeRefund *ledgertest.Books) {
	there := shop.Region
	tr.ada.In(tr.holm).Pay(shop, 15)
	boat := tr.holm.Load(there, certificate.Exports)
	snapshot := there.Books.Clone()
	there.AsRegistrars(order.Close{Account: shop.Account})
	there.Unload(boat)
	refusal := there.Load(tr.holm, certificate.Controls)
	there.Restart(snapshot)
	there.Unload(boat)
	beforeRefund = there.Books.Clone()
	shop.Order(order.Refund{Posting: there.Books.Posted(shop.Account), Amount: 5})
	tr.holm.Unload(there.Load(tr.holm, certificate.Exports))
	tr.holm.Unload(refusal)
	tr.announce(tr.NewGeneration(there.ID))
	tr.Settle()
	tr.recallAdasPurse()
	if got := tr.ada.Balance(); got != 105 {
		tr.Fatalf("Ada has %d, and so her purse did not take both home", got)
	}
	return beforeRefund
}

func TestAVoidRefundIsCollectedFromAPurseThatHasGoneHome(t *testing.T) {
	tr := setOut(t)
	tr.voidAPursesRefund(tr.ben)
	tr.wantAsked(tr.holm, recovery.Shortfall, 5)
	tr.correctFor(tr.holm, tr.skerry)
	for range 2 {
		tr.finish()
		tr.owesNothing(100, 0)
	}
}

func TestAThirdRegionsVoidRefundIsCollectedFromAPurseThatHasGoneHome(t *testing.T) {
	tr := setOut(t)
	tr.voidAPursesRefund(tr.dee)
	tr.correctFor(tr.holm, tr.fara)
	tr.finish()
	tr.owesNothing(100, 0)
}

func TestARefundThatHomeForgetsIsCollectedFromAPurseThatHasGoneHome(t *testing.T) {
	tr := setOut(t)
	tr.restoreHome(tr.takeHomeARefundAndItsPayment(tr.ben))
	for range 2 {
		tr.correctFor(tr.skerry, tr.holm)
		tr.correctFor(tr.holm, tr.skerry)
		tr.finish()
	}
	tr.owesNothing(100, 0)
}

func TestADebtOfAPurseThatHasGoneHomeIsCollectedOnceItsRegionIsRestarted(t *testing.T) {
	tr := setOut(t)
	tr.voidAPursesRefund(tr.dee)
	tr.correctFor(tr.holm, tr.fara)
	tr.announce(tr.NewGeneration(tr.holm.ID))
	tr.finish()
	tr.owesNothing(100, 0)
}

func TestADebtThatARegionWhichLostNoHistoryClaimsIsTakenOnlyIfAskedAndOnlyFromWhatCameHome(t *testing.T) {
	tr := setOut(t)
	tr.voidAPursesRefund(tr.ben)
	tr.finish()
	tr.claimDebt(7, tr.ada.Address(), 500)
	tr.loop(answerNothing)
	tr.holdsAndOwes("Ada", tr.ada, 100, 0)
	tr.wantAsked(tr.skerry, recovery.PurseDebt, 100)
}

func TestAHomeCannotHaveAPurseCreditedBySayingThatItPaidItsDebt(t *testing.T) {
	tr := setOut(t)
	tr.voidAPursesRefund(tr.ben)
	tr.finish()
	lie := order.ExportCorrection{
		Remedy: order.ChargePayer, Peer: tr.holm.ID, Generation: 1, Index: 99, Purpose: uint8(certificate.Adjustment),
		Payer: tr.ada.Account, Payee: tr.ada.In(tr.holm).Account, Amount: 5,
	}
	tr.order(tr.skerry, order.Reconcile{Exports: []order.ExportCorrection{lie}}, ledger.Accepted)
	if plan := tr.planFromAll(tr.holm); len(plan.Corrections)+len(plan.Unproved) > 0 || len(plan.Disputed) != 1 {
		t.Errorf("the debt has been met, and Holm's plan is %+v", plan)
	}
}
