package audit_test

import (
	"errors"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// adaPays returns the order by which she has paid Cai 20.
func (d *disaster) adaPays() *order.Signed {
	payment := d.skerry.Sign(d.ada.Account, order.Pay{To: d.cai.Address(), Amount: 20}, d.ada.Secret)
	d.skerry.Submit(payment)
	return payment
}

// signsAfresh has Ada give an order again for Skerry's present generation.
func (d *disaster) signsAfresh(old *order.Signed, want error) {
	d.Helper()
	afresh := old.Order
	afresh.Generation = d.Charter.Region(d.skerry.ID).Generation
	signed, err := afresh.Sign(d.ada.Secret)
	if err != nil {
		d.Fatal(err)
	}
	if _, _, err := d.skerry.Submit(signed); !errors.Is(err, want) {
		d.Errorf("signed afresh, the order got %v, want %v", err, want)
	}
	d.Settle()
}

func TestAForgottenExportIsNotPaidAgainUnderItsOldID(t *testing.T) {
	for name, lose := range map[string]func(*disaster, *ledgertest.Books){
		"restored": func(d *disaster, backup *ledgertest.Books) {
			d.announce(d.restore(d.skerry, backup)[0])
			d.reopen(d.skerry)
		},
		"rolled back": func(d *disaster, snapshot *ledgertest.Books) { d.rollBack(d.skerry, snapshot) },
	} {
		t.Run(name, func(t *testing.T) {
			d := beforeDisaster(t)
			backup := d.skerry.Books.Clone()
			arrived := d.adaPays()
			d.Settle()
			neverLeft := d.adaPays()
			lose(d, backup)
			d.skerry.Restart(d.skerry.Books)
			d.signsAfresh(arrived, ledger.ErrUnreconciled)
			d.signsAfresh(neverLeft, ledger.ErrUnreconciled)
			d.ada.Pay(d.ben, 1)

			d.correctFor(d.skerry, d.holm)
			d.skerry.Restart(d.skerry.Books)
			d.signsAfresh(arrived, ledger.ErrIDForgotten)
			d.signsAfresh(neverLeft, nil)
			d.ends(59, 101, 140)
		})
	}
}

func TestAForgottenIDStaysUsedThoughOnlyThePayeesCorrectionRemembersIt(t *testing.T) {
	d := beforeDisaster(t)
	skerry, holm := d.skerry.Books.Clone(), d.holm.Books.Clone()
	payment := d.adaPays()
	d.Settle()
	d.recover(d.holm, holm)
	d.recover(d.skerry, skerry)
	d.signsAfresh(payment, ledger.ErrIDForgotten)
	d.ends(80, 100, 120)
}

func TestAForgottenIDIsUsedOnlyForItsPayer(t *testing.T) {
	d := beforeDisaster(t)
	backup := d.skerry.Books.Clone()
	payment := d.adaPays()
	d.Settle()
	d.recover(d.skerry, backup)
	bens := payment.Order
	bens.Account, bens.Generation = d.ben.Account, 1
	signed, _ := bens.Sign(d.ben.Secret)
	d.skerry.Submit(signed)
	d.Settle()
	d.ends(80, 80, 140)
}

func TestTheAuditFindsThatAForgottenIDWasLeftFree(t *testing.T) {
	d := beforeDisaster(t)
	backup := d.skerry.Books.Clone()
	d.adaPays()
	d.Settle()
	d.recover(d.skerry, backup)
	d.doctorEachRow(d.skerry, func(view ledger.View) any { return slices.Collect(view.ForgottenIDs()) })
}

func TestOnlyARegionsOwnLossHoldsItsPaymentsAbroad(t *testing.T) {
	d := beforeDisaster(t)
	d.announce(d.Cure(d.holm.ID))
	d.announce(d.NewGeneration(d.holm.ID))
	d.ada.Pay(d.cai, 5)
	d.announce(d.NewGeneration(d.skerry.ID))
	d.announce(d.Cure(d.holm.ID)) // That does not end the wait.
	d.signsAfresh(d.adaPays(), ledger.ErrUnreconciled)
}

func TestExportsCarryTheirIDsHashesFromTheSwitchAndOlderOnesStillLand(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewAtLevel3(2))
	d.skerry.Activate()
	d.holm.Activate()
	d.adaPays()
	atSea := d.skerry.Slice(d.holm, certificate.Exports, 0, 1)
	amendment := d.Switch()
	d.skerry.Unload([][]byte{amendment})
	later := d.adaPays()
	for index, want := range []uint32{0, later.ID.Hash()} {
		if e, _ := d.skerry.View.Export(d.holm.ID, uint64(index)); e.Record.IDHash != want {
			t.Errorf("export %d has the hash %x, want %x", index, e.Record.IDHash, want)
		}
	}
	if _, err := d.holm.Take(d.skerry.Slice(d.holm, certificate.Exports, 1, 2)); !errors.Is(err, ledger.ErrEarly) {
		t.Errorf("before Holm has heard of the switch, the later export gets %v", err)
	}
	if d.holm.Unload([][]byte{amendment, atSea}); d.cai.Balance() != 120 {
		t.Errorf("the cargo of level 3 leaves Cai %d", d.cai.Balance())
	}
	d.Settle()
	d.ends(60, 100, 140)
}
