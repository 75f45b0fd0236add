package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func TestACapThatALostHistoryFilledIsNotFilledAgain(t *testing.T) {
	restored := func(d *disaster, backup *ledgertest.Books) { d.recover(d.holm, backup) }
	for name, story := range map[string]struct {
		capIsBackedUp bool
		lose          func(*disaster, *ledgertest.Books)
	}{
		"restored":                  {true, restored},
		"taken back by a statement": {false, restored},
		"rolled back": {true, func(d *disaster, snapshot *ledgertest.Books) {
			d.rollBack(d.holm, snapshot)
			d.correct(d.holm)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			d := beforeDisaster(t)
			backup := d.holm.Books.Clone()
			d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 50})
			if story.capIsBackedUp {
				backup = d.holm.Books.Clone()
			}
			d.ada.Pay(d.cai, 50)
			d.Settle()

			story.lose(d, backup)
			d.ben.Pay(d.cai, 50)
			d.Settle()
			if taken := d.cai.Balance() - 100; taken != 50 {
				t.Errorf("Holm took %d under a cap of 50", taken)
			}

			d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 50})
			d.Settle()
			d.ends(50, 50, 200)
		})
	}
}

func TestADeliveryThatIsHeardOfAgainMakesNoRoomAgain(t *testing.T) {
	d := beforeDisaster(t)
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 50})
	d.cai.Pay(d.ada, 30)
	backup := d.holm.Books.Clone()
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
	d.ada.Pay(d.cai, 80)
	d.Settle()

	d.recover(d.holm, backup)
	d.ben.Pay(d.cai, 30)
	d.Settle()
	if taken := d.cai.Balance() - 100; taken != 50 {
		t.Errorf("Holm took a net %d under a cap of 50", taken)
	}
}

func TestAfterARestoreACapIsJustFullWhateverWasPending(t *testing.T) {
	d := beforeDisaster(t)
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 50})
	d.cai.Pay(d.ada, 80) // It never sails, so it comes back.
	d.recover(d.holm, d.holm.Books.Clone())
	if peer, _ := d.holm.View.Peer(d.skerry.ID); peer.Inflow != 50 {
		t.Errorf("the inflow is given as %d under a cap of 50", peer.Inflow)
	}

	d.ben.Pay(d.cai, 11)
	d.ben.Pay(d.cai, 10)
	d.cai.Pay(d.ada, 10)
	d.Settle()
	if taken := d.cai.Balance() - 90; taken != 10 {
		t.Errorf("Holm took %d once 10 had gone the other way", taken)
	}
}

func TestUnderANewCapAnExportFromBeforeTheRestoreMakesRoom(t *testing.T) {
	d := beforeDisaster(t)
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 50})
	d.cai.Pay(d.ada, 30)
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
	d.skerry.Unload(d.restore(d.holm, d.holm.Books))
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 50})
	d.correct(d.holm)

	d.ben.Pay(d.cai, 80)
	d.Settle()
	d.ends(130, 20, 150)
}

func TestTheChartersCapThatALostHistoryFilledIsNotFilledAgain(t *testing.T) {
	for name, reopen := range map[string]func(*disaster, *ledgertest.Region){"before its corrections": (*disaster).reopen, "after them": (*disaster).correct} {
		t.Run(name, func(t *testing.T) {
			d := beforeDisasterIn(t, ledgertest.NewCapped(2, 30))
			backup := d.holm.Books.Clone()
			d.crosses(20, 20)
			d.announce(d.restore(d.holm, backup)[0])
			reopen(d, d.holm)
			d.holm.Restart(d.holm.Books)
			d.ben.Pay(d.cai, 11)
			d.ben.Pay(d.cai, 10)
			d.Settle()
			d.finish()
			d.crosses(30)
			d.announce(d.SetInflowCap(30))
			d.crosses(41)
		})
	}
}

func TestARenewedCapNeedNotWaitForTheCorrections(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewCapped(2, 30))
	d.announce(d.restore(d.holm, d.holm.Books)[0])
	d.reopen(d.holm)
	d.crosses(0, 30)
	d.announce(d.SetInflowCap(30))
	d.crosses(30)
}

func TestBalancedTradeThatWasForgottenLeavesRoomUnderTheCap(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewCapped(2, 30))
	backup := d.holm.Books.Clone()
	d.cai.Pay(d.ben, 25)
	d.Settle()
	d.crosses(0, 25)
	d.announce(d.restore(d.holm, backup)[0])
	d.correct(d.holm)
	d.finish()
	d.crosses(30, 30)
}

func TestAForgottenDeliveryMakesRoomOnlyInTheCountOfItsTime(t *testing.T) {
	for name, story := range map[string]func(d *disaster, backup *ledgertest.Books){
		"the renewal is forgotten too": func(d *disaster, backup *ledgertest.Books) {
			d.announce(d.SetInflowCap(30))
			d.crosses(0, 25)
			d.announce(d.restore(d.holm, backup)[0])
		},
		"it is renewed between two losses": func(d *disaster, backup *ledgertest.Books) {
			d.announce(d.restore(d.holm, backup)[0])
			d.reopen(d.holm)
			d.announce(d.SetInflowCap(30))
			backup = d.holm.Books.Clone()
			d.ada.Pay(d.cai, 25)
			d.Settle()
			d.announce(d.restore(d.holm, backup)[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := beforeDisasterIn(t, ledgertest.NewCapped(2, 30))
			backup := d.holm.Books.Clone()
			d.cai.Pay(d.ben, 25)
			d.Settle()
			d.Now += 1000
			story(d, backup)
			d.holm.Restart(d.holm.Books)
			d.correct(d.holm)
			d.crosses(5, 6, 5)
		})
	}
}

func TestAForgottenDeliveryAloneMakesRoomUnderARenewedCap(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewCapped(2, 30))
	d.announce(d.SetInflowCap(30))
	d.Now += 1000
	backup := d.holm.Books.Clone()
	d.cai.Pay(d.ben, 25)
	d.Settle()
	d.recover(d.holm, backup)
	d.crosses(30, 55, 1)
}

func TestAPaymentThatFastClocksDatedMakesNoRoomUnderACapSetAfterItsLoss(t *testing.T) {
	const ahead = 24 * 60 * 60 * 1000
	d := beforeDisasterIn(t, ledgertest.NewCapped(2, 30))
	backup := d.holm.Books.Clone()
	d.Now += ahead
	d.cai.Pay(d.ben, 25)
	d.Settle()
	d.Now -= ahead
	d.announce(d.restore(d.holm, backup)[0])
	d.announce(d.SetInflowCap(30))
	d.Now += 2 * ahead
	d.correct(d.holm)
	d.crosses(5, 30, 1)
}

func TestAPaymentThatFastClocksDatedMakesNoRoomUnderARenewalThatALossFollowed(t *testing.T) {
	const ahead = 24 * 60 * 60 * 1000
	for name, story := range map[string]func(d *disaster, backup *ledgertest.Books){
		"the renewal is forgotten too": func(d *disaster, backup *ledgertest.Books) {
			d.announce(d.SetInflowCap(30))
			d.announce(d.restore(d.holm, backup)[0])
		},
		"it is renewed between two losses": func(d *disaster, backup *ledgertest.Books) {
			d.announce(d.restore(d.holm, backup)[0])
			d.reopen(d.holm)
			d.announce(d.SetInflowCap(30))
			d.announce(d.restore(d.holm, d.holm.Books.Clone())[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := beforeDisasterIn(t, ledgertest.NewCapped(2, 30))
			backup := d.holm.Books.Clone()
			d.Now += ahead
			d.cai.Pay(d.ben, 25)
			d.Settle()
			d.Now -= ahead
			story(d, backup)
			d.Now += 2 * ahead
			d.holm.Restart(d.holm.Books)
			d.correct(d.holm)
			d.crosses(5, 30, 1)
		})
	}
}

func TestACreditThatFastClocksDatedMakesNoRoomInALaterCountWhenItIsTakenBack(t *testing.T) {
	const ahead = 24 * 60 * 60 * 1000
	d := beforeDisasterIn(t, ledgertest.NewCapped(2, 30))
	snapshot := d.holm.Books.Clone()
	d.Now += ahead
	sent := d.ada.Pay(d.cai, 25)
	d.Now -= ahead
	cargo := d.skerry.Load(d.holm, certificate.Exports)
	d.ada.Order(order.Cancel{Destination: d.holm.ID, Index: sent.Number})
	d.Settle()
	d.holm.Restart(snapshot)
	d.holm.Unload(cargo)
	d.holdsAndOwes("Cai, before the correction,", d.cai, 125, 0)
	d.announce(d.NewGeneration(d.holm.ID))
	d.announce(d.SetInflowCap(30))
	d.Now += 2 * ahead
	d.correct(d.holm)
	d.crosses(30, 30, 1)
}
