package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// At the switch to level 4, home retires each purse that has no anchor, and its money goes home.
// These stories begin from books that release 0.3 wrote, in which Ada of Skerry has such a purse at Holm.

// retiring runs a story from one of those beginnings.
func retiring(t *testing.T, name, beginning string, story func(d *disaster)) {
	t.Run(name, func(t *testing.T) {
		story(goOnFrom(t, beginning))
	})
}

// oldPurse returns Ada's purse with no anchor, if a load has opened it.
func (d *disaster) oldPurse() (purse ledgertest.Member, found bool) {
	account, found := d.holm.View.Anchored(d.ada.Address(), charter.Anchor{})
	return ledgertest.Member{Region: d.holm, Account: account, Secret: d.ada.Secret}, found
}

// oldPurseIsRetired demands that it pays nobody, and holds so much.
func (d *disaster) oldPurseIsRetired(holds charter.Amount) {
	d.Helper()
	old, found := d.oldPurse()
	if !found {
		return
	}
	if account, _ := d.holm.Account(old.Account); !account.Retired {
		d.Fatal("a purse with no anchor is still in use")
	}
	if d.spends(old, 1) {
		d.Error("a retired purse pays")
	}
	d.holdsAndOwes("the old purse", old, holds, 0)
}

// travelsAgain has Ada load a new purse and spend it, with nothing else left abroad.
func (d *disaster) travelsAgain(ada, cai charter.Amount) {
	d.Helper()
	d.oldPurseIsRetired(0)
	d.ends(ada, 100, cai)
	if !d.spends(d.loadAdasPurse(5), 5) {
		d.Error("Ada cannot spend her new purse")
	}
	d.Settle()
	d.ends(ada-5, 100, cai+5)
}

func TestTheSwitchSendsHomeAPurseWithNoAnchor(t *testing.T) {
	t.Parallel()
	retiring(t, "idle for a year", "a purse of 40", func(d *disaster) {
		d.Settle()
		d.Now += 365 * 24 * 60 * 60 * 1000
		d.switchMidway()
		d.Settle()
		d.travelsAgain(100, 100)
	})
	retiring(t, "home's nodes restart before its first step", "a purse of 40", func(d *disaster) {
		d.skerry.Take(d.signSwitch())
		d.skerry.Restart(d.skerry.Books)
		d.Settle()
		d.travelsAgain(100, 100)
	})
	retiring(t, "a payment to it is at sea", "a purse of 40", func(d *disaster) {
		old, _ := d.oldPurse()
		d.ada.Pay(old, 9)
		d.switchMidway()
		d.holm.Unload(d.skerry.Load(d.holm, certificate.Controls))
		d.Settle()
		d.travelsAgain(100, 100)
	})
	retiring(t, "a phone was revoked only there", "a stolen phone was stopped at the purse: revoked", func(d *disaster) {
		d.switchMidway()
		d.Settle()
		d.oldPurseIsRetired(0)
		stolen := d.loadAdasPurse(20)
		stolen.Secret = d.Secret("stolen")
		if d.spends(stolen, 1) {
			d.Error("the stolen phone spends the new purse")
		}
		d.ends(80, 100, 100)
	})
}

func TestCargoOfLevel1ThatLandsAfterTheSwitchLeavesNothingAbroad(t *testing.T) {
	t.Parallel()
	voyages := map[string]func(d *disaster, late [][]byte){
		"the old cargo first": func(d *disaster, late [][]byte) { d.holm.Unload(late) },
		"the exports first":   func(d *disaster, _ [][]byte) { d.holm.Unload(d.skerry.Load(d.holm, certificate.Exports)) },
		"the control first":   func(d *disaster, _ [][]byte) { d.holm.Unload(d.skerry.Load(d.holm, certificate.Controls)) },
		"the old cargo last": func(d *disaster, late [][]byte) {
			stream := d.skerry.Stream(d.holm.ID, certificate.Controls)
			if size := d.skerry.View.Size(stream); size > 0 {
				d.holm.Unload([][]byte{d.skerry.Slice(d.holm, certificate.Controls, size-1, size)})
			}
			d.holm.Sail(d.skerry)
			d.holm.Unload(late)
		},
	}
	for _, beginning := range []string{
		"a first load of 40 is at sea", "a purse of 40, and a load of 7 at sea", "a purse of 40, and a recall at sea",
		"a purse of 40, and a tablet at sea", "a purse of 40, and a recovery at sea",
	} {
		for name, voyage := range voyages {
			retiring(t, beginning+"; "+name, beginning, func(d *disaster) {
				late := d.skerry.Load(d.holm, certificate.Controls, certificate.Exports)
				d.switchMidway()
				voyage(d, late)
				d.Settle()
				d.oldPurseIsRetired(0)
				if beginning == "a purse of 40, and a recovery at sea" {
					d.ada.Secret = d.Secret("new phone")
				}
				d.travelsAgain(100, 100)
			})
		}
	}
}

func TestAPurseWithNoAnchorPaysUntilItsRegionHearsThatItIsRetired(t *testing.T) {
	t.Parallel()
	for name, hears := range map[string]int{"the purse's region is cut off": 0, "home is cut off": 1} {
		retiring(t, name, "a purse of 40", func(d *disaster) {
			d.Settle()
			old, _ := d.oldPurse()
			d.Ledgers[hears].Unload([][]byte{d.signSwitch()})
			d.Now += 21 * 24 * 60 * 60 * 1000
			if !d.spends(old, 10) || !carriedOut(old, order.Pay{To: d.ben.Address(), Amount: 4}) || d.ada.Balance() != 60 {
				d.Errorf("in the split, the purse is left with %d and home has %d", old.Balance(), d.ada.Balance())
			}
			d.Settle()
			d.oldPurseIsRetired(0)
			d.ends(86, 104, 110)
		})
	}
}

func TestRetirementLiftsNoFreeze(t *testing.T) {
	t.Parallel()
	retiring(t, "the purse is frozen, and a recall waits", "a purse of 40, frozen and recalled", func(d *disaster) {
		old, _ := d.oldPurse()
		d.switchMidway()
		d.Settle()
		d.oldPurseIsRetired(40)
		d.ends(60, 100, 100)
		d.holm.AsRegistrars(order.Freeze{Account: old.Account})
		d.Settle()
		d.oldPurseIsRetired(0)
		d.ends(100, 100, 100)
	})
	retiring(t, "her home account is frozen", "a purse of 40", func(d *disaster) {
		d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true})
		d.switchMidway()
		d.Settle()
		d.oldPurseIsRetired(0)
		if d.spends(d.ada, 1) {
			d.Error("a frozen account pays")
		}
		d.ends(100, 100, 100)
		d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account})
		d.travelsAgain(100, 100)
	})
}

func TestAPurseGoesHomeOnceThoughItsRetirementIsForgotten(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]int{"by home": 0, "by the purse's region": 1} {
		retiring(t, name, "a purse of 40", func(d *disaster) {
			d.Settle()
			backup := d.Ledgers[lost].Books.Clone()
			d.switchMidway()
			d.Settle()
			d.oldPurseIsRetired(0)
			d.announce(d.restore(d.Ledgers[lost], backup)[0])
			d.finish()
			d.travelsAgain(100, 100)
		})
	}
}

func TestTheSwitchLeavesAnAnchoredPurseAlone(t *testing.T) {
	d := goOnFrom(t, "a purse of 40")
	purse := d.loadAdasPurse(25)
	d.switchMidway()
	d.Settle()
	if !d.spends(purse, 25) {
		t.Error("Ada cannot spend her purse")
	}
	d.ends(75, 100, 125)
}

// Home has no row to retire, so nothing may take the purse from her.
func TestAPurseWithNoAnchorWhoseOwnerHomeForgotPaysAfterTheSwitch(t *testing.T) {
	d := goOnFrom(t, "a purse of 40")
	d.Settle()
	old, _ := d.oldPurse()
	d.announce(d.restore(d.skerry, new(ledgertest.Books))[0])
	d.finish()
	d.switchMidway()
	d.Now += 365 * 24 * 60 * 60 * 1000
	d.finish()
	if !d.spends(old, 40) {
		t.Errorf("Ada cannot spend her purse, which holds %d", old.Balance())
	}
	d.Settle()
	d.ends(0, 0, 140)
}
