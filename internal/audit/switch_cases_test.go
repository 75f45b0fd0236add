package audit_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// These stories go on from a recovery that level 1 left half made.

// goOnFrom returns the disaster of a saved beginning.
func goOnFrom(t *testing.T, name ...any) *disaster {
	return beforeDisasterIn(t, ledgertest.Saved(fmt.Sprint(name...)).Network)
}

// signSwitch activates the newest level in every region, and returns the amendment, which none has heard.
func (d *disaster) signSwitch() []byte {
	for _, region := range d.Ledgers {
		region.Activate()
	}
	return d.Switch()
}

func (d *disaster) switchMidway() { d.announce(d.signSwitch()) }

func TestARefundThatOvertookARefusalEndsRightWhereverTheSwitchComes(t *testing.T) {
	for _, name := range ledgertest.SavedNames("a refund overtook a refusal") {
		t.Run(name, func(t *testing.T) {
			d := goOnFrom(t, name)
			wasFinished := strings.HasSuffix(name, "spared true, voided true, restored 0")
			if wasFinished && !(d.round(d.holm, answerNothing).Final() && d.round(d.skerry, answerNothing).Final()) {
				t.Error("a case that level 1 had finished is opened again")
			}
			d.finish()
			if loss := d.ends(100, 100, 100).Loss; loss != 0 {
				t.Errorf("the loss is %d", loss)
			}
		})
	}
}

func TestACorrectionThatWasDraftedForLevel1IsRefused(t *testing.T) {
	d := goOnFrom(t, "a refund overtook a refusal, spared true, voided false, restored 0")
	page, _, err := d.skerry.View.Confirm(d.Charter, ledger.Page{Peer: d.holm.ID})
	if err != nil {
		t.Fatal(err)
	}
	void := ledger.CorrectionFor(page.Entries[0], order.VoidRefund, d.holm.ID)
	void.Generation = page.Generation
	d.order(d.skerry, order.Reconcile{Exports: []order.ExportCorrection{void}}, ledger.CorrectionOutdated)
}

// Release 0.3 followed the runbook from each of these, and saved what every account then held and owed.
func TestLossesFromBeforeTheSwitchEndAsTheyDidUnderTheRelease(t *testing.T) {
	t.Parallel()
	for _, name := range ledgertest.SavedNames("losses: ") {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			saved := ledgertest.Saved(name)
			if got := endOfLosses(t, saved.Network); !slices.Equal(got, saved.Numbers) {
				t.Errorf("the accounts hold and owe %v, want %v", got, saved.Numbers)
			}
			for _, region := range saved.Ledgers {
				if deep, _ := audit.Deep(t.Context(), saved.Founding, region.Books); len(deep.Findings) > 0 {
					t.Errorf("the deep audit of region %d finds %+v", region.ID, deep.Findings)
				}
			}
		})
	}
}

func TestARegionThatIsAddedToAnOldNetworkBeginsWithTheBooksThatTheReleaseGaveIt(t *testing.T) {
	for _, name := range ledgertest.SavedNames("a region was added") {
		saved, books := ledgertest.Saved(name), new(ledgertest.Books)
		added, err := ledger.Open(books, saved.Founding, 3, nil)
		for number := uint64(1); err == nil && added.Charter().Region(3) == nil; number++ {
			err = replica.AmendOffline(added, saved.Charter.At(number).Document())
		}
		if added.Flush(); err != nil || books.Digest() != saved.Backups[0].Digest() {
			t.Errorf("%s, and its books differ (%v)", name, err)
		}
	}
}

func TestNoRoundIsDraftedByACharterOfLevel1(t *testing.T) {
	d := goOnFrom(t, "a load was charged")
	if _, err := recovery.Round(t.Context(), d.Founding, d.holm.ID, d.hold(), nil, answerNothing); err != recovery.ErrNotSwitched {
		t.Errorf("the round ends with %v", err)
	}
}

func TestASparedRefundThatReturnsAfterTheSwitchIsTaken(t *testing.T) {
	for _, returnsFirst := range []bool{false, true} {
		d := goOnFrom(t, "a refund was spared, and has returned: ", returnsFirst)
		d.switchMidway()
		d.finish()
		if loss := d.ends(100, 100, 100).Loss; loss != 0 {
			t.Errorf("the loss is %d", loss)
		}
	}
}

func TestASaleThatACorrectionGaveBackBeforeTheSwitchIsNotGivenBackAgain(t *testing.T) {
	d := goOnFrom(t, "a correction gave a sale back")
	d.holdsAndOwes("Cai", d.cai, 115, 0)
	d.switchMidway()
	d.finish()
	d.ends(45+40, 100, 115) // Her purse has come home.
}

func TestALoadThatWasChargedBeforeTheSwitchIsCreditedAfterItAndNotChargedAgain(t *testing.T) {
	d := goOnFrom(t, "a load was charged")
	d.switchMidway()
	d.finish()
	d.ends(70, 130, 100)
	d.holdsAndOwes("Holm's treasury", d.holm.Treasury(), 500, 0)
}
