package audit_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// forgetAPurseAtBothEnds has Skerry and Holm forget Ada's purse, which a third region has paid 33.
func forgetAPurseAtBothEnds(t *testing.T) *disaster {
	d := beforeDisasterIn(t, ledgertest.New(3))
	fara := d.Ledgers[2]
	dai := fara.Member("dai", 100)
	skerry, holm := d.skerry.Books.Clone(), d.holm.Books.Clone()
	d.ada.Order(order.LoadPurse{Region: d.holm.ID, Amount: 10})
	d.Settle()
	dai.Pay(d.ada.In(d.holm), 33)
	d.Settle()

	d.announce(d.restore(d.skerry, skerry)[0])
	d.announce(d.restore(d.holm, holm)[0])
	plan := d.planFrom(d.holm, fara.Confirm(d.holm), d.holm.Confirm(fara))
	d.order(d.holm, order.Reconcile{Exports: plan.Corrections, Fence: d.holm.Fence().Number}, ledger.Accepted)
	d.finish()
	return d
}

func (d *disaster) wantKeyless(want ...audit.KeylessPurse) {
	d.Helper()
	for _, region := range d.Ledgers {
		report, _ := audit.Deep(d.Context(), d.Founding, region.Books)
		if len(report.Findings) > 0 || region == d.holm && !slices.Equal(report.Keyless, want) {
			d.Errorf("the audit of region %d finds %+v, and lists %+v", region.ID, report.Findings, report.Keyless)
		}
	}
}

func TestAPurseThatBothEndsForgotIsListedAndCanBeCalledHome(t *testing.T) {
	d := forgetAPurseAtBothEnds(t)
	d.wantKeyless(audit.KeylessPurse{Home: d.ada.Address(), Amount: 33})
	if got := d.ada.Order(order.SendHome{Region: d.holm.ID}).Refusal; got != ledger.Accepted {
		t.Errorf("calling it home got %s", got.Code())
	}
	d.Settle()
	if got := d.ada.Balance(); got != 133 {
		t.Errorf("Ada has %d", got)
	}
	d.wantKeyless()
	if got := d.ada.Order(order.SendHome{Region: d.Ledgers[2].ID}).Refusal; got != ledger.NoPurse {
		t.Errorf("calling one home from a region that forgot nothing got %s", got.Code())
	}
}
