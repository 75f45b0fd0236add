package audit_test

import (
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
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

func TestARefundOfAThiefsPaymentThatOvertookItsRefusalIsTakenOnce(t *testing.T) {
	for _, curedFirst := range []bool{false, true} {
		d := onThreeIslands(t)
		hers := d.ada.In(d.third)
		d.thiefAt(hers).Pay(d.cai, 15)
		boat := d.third.Load(d.holm, certificate.Exports)
		snapshot := d.holm.Books.Clone()
		d.holm.AsRegistrars(order.Close{Account: d.cai.Account})
		d.holm.Unload(boat)
		refusal := d.holm.Load(d.third, certificate.Controls)
		d.holm.Restart(snapshot)
		d.holm.Unload(boat)
		d.refundLastLine(5)
		d.third.Unload(d.holm.Load(d.third, certificate.Exports))
		d.third.Unload(refusal)
		if curedFirst {
			d.cureEverywhere(d.skerry.ID)
			d.correctToTheEnd(d.third)
		}
		d.tellAll([][]byte{d.NewGeneration(d.holm.ID)})
		d.Settle()
		d.correctAll(d.holm)
		if !curedFirst {
			d.cureEverywhere(d.skerry.ID)
		}
		d.correctToTheEnd(d.third)
		d.Settle()
		if hers.Balance() != 40 || d.cai.Balance() != 100 {
			t.Errorf("where the cure came first is %t, the purse holds %d of its 40, and Cai %d", curedFirst, hers.Balance(), d.cai.Balance())
		}
		d.passesBothAudits()
	}
}
