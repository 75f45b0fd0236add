package audit_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

func TestBeginnings(t *testing.T) {
	defer ledgertest.WriteSaved()
	for _, name := range ledgertest.SavedNames("losses: ") {
		ledgertest.Annotate(name, endOfLosses(t, ledgertest.Saved(name).Network))
	}
	beginCases(t)
	beginPurses(t)
	beginThefts(t)
	beginAtLevel2(t)
	beginAdmissions(t)
}

func atLevel1(t *testing.T) *disaster { return beforeDisasterIn(t, ledgertest.NewAtLevel1(2)) }

func beginCases(t *testing.T) {
	for done := range 4 {
		for _, loser := range []int{-1, 0, 1} {
			spared, voided := done&1 != 0, done&2 != 0
			d := atLevel1(t)
			d.overtakeUncorrected()
			d.announce(d.NewGeneration(d.holm.ID))
			d.Settle()
			backups := []*ledgertest.Books{d.skerry.Books.Clone(), d.holm.Books.Clone()}
			if spared {
				d.order(d.holm, d.draftAtLevel1(d.holm, d.holm, order.ChargePayee), ledger.Accepted)
			}
			if voided {
				d.order(d.skerry, d.draftAtLevel1(d.skerry, d.skerry, order.VoidRefund), ledger.Accepted)
			}
			d.switchMidway()
			for restored := range loser + 1 {
				d.finish()
				d.announce(d.restore(d.Ledgers[restored], backups[restored])[0])
			}
			d.Save(fmt.Sprintf("a refund overtook a refusal, spared %t, voided %t, restored %d", spared, voided, loser+1))
		}
	}
	for _, returnsFirst := range []bool{false, true} {
		d := atLevel1(t)
		d.creditWhatWasRefused()
		d.refundLastLine(5)
		d.order(d.holm, d.draftAtLevel1(d.holm, d.holm, order.ChargePayee), ledger.Accepted)
		if returnsFirst {
			d.Settle()
		}
		d.Save(fmt.Sprint("a refund was spared, and has returned: ", returnsFirst))
	}

	d := atLevel1(t)
	d.loadAdasPurse(40)
	backup := d.holm.Books.Clone()
	d.paySale(d.ada, 0)
	d.Settle()
	d.reopenFrom(backup)
	d.paySale(d.ada.In(d.holm), 1)
	page, _, _ := d.skerry.View.Confirm(d.Charter, ledger.Page{Peer: d.holm.ID, Outward: true})
	credit := ledger.CorrectionFor(page.Entries[1], order.CreditPayee, d.skerry.ID)
	credit.Generation = 1
	d.order(d.holm, order.Reconcile{Exports: []order.ExportCorrection{credit}}, ledger.Accepted)
	d.Save("a correction gave a sale back")

	d = atLevel1(t)
	d.holm.AsTrustees(order.Issue{Number: 99, Amount: 500})
	backup = d.holm.Books.Clone()
	d.ada.Order(order.LoadPurse{Region: d.holm.ID, Amount: 40})
	d.skerry.Sail(d.holm)
	d.ada.In(d.holm).Pay(d.ben, 30)
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
	d.reopenFrom(backup)
	d.order(d.holm, d.draftAtLevel1(d.holm, d.skerry, order.ChargePayer), ledger.Accepted)
	page, _, _ = d.skerry.View.Confirm(d.Charter, ledger.Page{Peer: d.holm.ID, Outward: true})
	part := ledger.CorrectionFor(page.Entries[0], order.ChargeLoad, d.holm.ID)
	part.Generation, part.Amount, part.Mark = 1, 30, part.Mark+1
	d.order(d.skerry, order.Reconcile{Exports: []order.ExportCorrection{part}}, ledger.Accepted)
	d.Save("a load was charged")

	d = atLevel1(t)
	d.skerry.AsTrustees(order.SetCap{Source: d.holm.ID, Cap: 5})
	d.crosses(50, 50)
	d.Save("Skerry has a cap of 5, and 50 has crossed")

	d = atLevel1(t)
	backup = d.holm.Books.Clone()
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 50})
	d.Settle()
	d.announce(d.restore(d.holm, backup)[0])
	d.Settle()
	d.Save("Holm has taken a cap back from its own statement")
}

func beginPurses(t *testing.T) {
	d := atLevel1(t)
	d.Save("nothing has happened")
	d = atLevel1(t)
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 40})
	d.Save("a first load of 40 is at sea")

	for name, then := range map[string]func(d *disaster, purse ledgertest.Member){
		"":                         func(*disaster, ledgertest.Member) {},
		", and a tablet at sea":    func(d *disaster, _ ledgertest.Member) { d.ada.Order(order.AddKey{Key: d.Secret("tablet").Key()}) },
		", and a recall at sea":    func(d *disaster, _ ledgertest.Member) { d.ada.Order(order.SendHome{Region: 2}) },
		", and a load of 7 at sea": func(d *disaster, _ ledgertest.Member) { d.ada.Order(order.LoadPurse{Region: 2, Amount: 7}) },
		", and a recovery at sea": func(d *disaster, _ ledgertest.Member) {
			d.skerry.AsRegistrars(order.Recover{Account: d.ada.Account, Key: d.Secret("new phone").Key()})
		},
		", frozen and recalled": func(d *disaster, purse ledgertest.Member) {
			d.holm.AsRegistrars(order.Freeze{Account: purse.Account, Frozen: true})
			d.ada.Order(order.SendHome{Region: 2})
			d.Settle()
		},
		", and 10 was spent before her home heard of the switch": func(d *disaster, purse ledgertest.Member) {
			d.holm.Unload([][]byte{d.signSwitch()})
			purse.Pay(d.cai, 10)
		},
	} {
		d := atLevel1(t)
		then(d, d.loadAdasPurse(40))
		d.Save("a purse of 40" + name)
	}

	d = atLevel1(t)
	d.loadAdasPurse(20)
	d.ada.Order(order.Standing{Region: 2, Cap: 30, Low: 5, High: 20})
	d.Settle()
	d.Save("a purse of 20 with an allowance of 30")

	d = atLevel1(t)
	d.secondKey()
	d.loadAdasPurse(59)
	d.Save("a purse of 60 with a second key")

	d = atLevel1(t)
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 30})
	d.skerry.Activate()
	d.ada.Order(order.SetLimit{Daily: 10})
	d.Settle()
	d.Save("a purse of 30, and then a limit of 10")

	for name, stop := range map[string]func(d *disaster, stolen ledgertest.Member){
		"revoked": func(d *disaster, stolen ledgertest.Member) {
			d.ada.In(d.holm).Order(order.RevokeKey{Key: stolen.Secret.Key()})
		},
		"frozen": func(d *disaster, stolen ledgertest.Member) {
			d.holm.AsRegistrars(order.Freeze{Account: stolen.Account, Frozen: true})
		},
		"closed": func(d *disaster, stolen ledgertest.Member) { d.holm.AsRegistrars(order.Close{Account: stolen.Account}) },
	} {
		d := atLevel1(t)
		stop(d, d.secondKey())
		d.Save("a stolen phone was stopped at the purse: " + name)
	}

	for _, lost := range []int{0, 1} {
		for _, knewThePurse := range []bool{false, true} {
			d := atLevel1(t)
			backup := d.Ledgers[lost].Books.Clone()
			old := d.loadAdasPurse(40)
			if knewThePurse {
				backup = d.Ledgers[lost].Books.Clone()
			}
			d.switchMidway()
			old.Pay(d.ben, 10)
			d.loadAdasPurse(7)
			d.restore(d.Ledgers[lost], backup)
			d.Save(fmt.Sprint("restored to before the switch: region ", lost+1, ", which knew the purse: ", knewThePurse), int64(lost))
		}
	}

	d = atLevel1(t)
	backup := d.skerry.Books.Clone()
	d.loadAdasPurse(40)
	d.restore(d.skerry, backup)
	d.Save("a purse of 40 that its home has forgotten")

	d = beforeDisasterIn(t, ledgertest.NewAtLevel1(3))
	third := d.Ledgers[2]
	d.ada.Order(order.LoadPurse{Region: third.ID, Amount: 1})
	d.loadAdasPurse(10)
	stranger := third.Member("stranger", 0)
	for _, payee := range []ledgertest.Member{stranger, d.ada.In(third), stranger} {
		d.ada.In(d.holm).Pay(payee, 1)
	}
	d.Settle()
	d.Save("one of her purses has paid another")

	moves := strings.Fields("load load ask ask spend top-up device gift switch:1 switch:2 control:1 exports:1 control:2 exports:2 restart")
	for seed := range uint64(150) {
		dice, d := rand.New(rand.NewPCG(seed, 7)), atLevel1(t)
		trip := &carrying{disaster: d, old: d.loadAdasPurse(40), switchOver: d.signSwitch(), mayStay: 40}
		var story []string
		for range 2 + dice.IntN(10) {
			story = append(story, oneOfThese(dice, moves...))
			trip.move(story[len(story)-1])
		}
		d.Save(fmt.Sprintf("carried over: %03d,%s", seed, strings.Join(story, ",")), int64(trip.old.Account), int64(trip.mayStay))
	}
}

func beginThefts(t *testing.T) {
	for _, forged := range []charter.Amount{0, 500} {
		d, hers, his := robbedAtLevel1(t)
		if forged > 0 {
			d.forgeNext(&certificate.Export{Payer: d.ben.Account, Payee: hers.Account, Amount: forged})
		}
		hers.Pay(d.cai, 5)
		his.Pay(d.cai, forged+20)
		d.Save(fmt.Sprint("a thief has spent 20 of a purse of 60, and forged money: ", forged))
	}

	d, hers, his := robbedAtLevel1(t)
	his.Pay(d.cai, 20)
	d.Now += 1000
	hers.Pay(d.cai, 5)
	d.Save("another key spent 20 of her purse, and a second later she spent 5")

	d, hers, his = robbedAtLevel1(t)
	d.forgeNext(&certificate.Export{Payer: d.ben.Account, Payee: hers.Account, Amount: 500})
	his.Pay(d.cai, 500)
	d.cureEverywhere(d.skerry.ID)
	page, _, _ := d.holm.View.Confirm(d.Charter, ledger.Page{Peer: d.skerry.ID})
	spared := ledger.CorrectionFor(page.Entries[1], order.UndoCredit, d.skerry.ID) // The first is her load.
	spared.Generation, spared.Spent = page.Generation, 500
	d.order(d.holm, order.Reconcile{Exports: []order.ExportCorrection{spared}}, ledger.Accepted)
	d.Save("a thief spent 500 that he had forged, and the purse was spared")

	d, _, _ = robbedAtLevel1(t)
	d.cureEverywhere(1)
	d.Save("a thief had a key of her purse of 60 until the cure")

	d, _, his = robbedAtLevel1(t)
	backup := d.holm.Books.Clone()
	his.Pay(d.ben, 60)
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
	d.announce(d.Cure(1))
	d.switchMidway()
	d.restore(d.holm, backup)
	d.Save("Holm has forgotten that a thief spent her purse of 60")

	d, hers, his = robbedAtLevel1(t)
	his.Pay(d.cai, 7)
	d.announce(d.Cure(1))
	d.Settle()
	hers.Secret = d.Secret("new phone")
	d.ada.Order(order.AddKey{Key: hers.Secret.Key()})
	d.Settle()
	hers.Pay(d.cai, 20)
	d.Save("a thief spent 7 before the cure, and she spent 20 after it")
}

func beginAtLevel2(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewAtLevel2(2))
	for _, stall := range []charter.Address{d.ben.Address(), d.cai.Address()} {
		old, _ := d.twoPhones(stall)
		old()
	}
	d.Save("the first wallet has paid Ben and Cai")

	d = beforeDisasterIn(t, ledgertest.NewAtLevel2(2))
	d.ada.Pay(d.ben, 90)
	refused, _ := d.twoPhones(d.ben.Address())
	refused()
	d.ben.Pay(d.ada, 90)
	returned, _ := d.twoPhones(charter.Address{Region: d.holm.ID, Account: d.cai.Account + 1})
	returned()
	d.holm.Member("stall", 0)
	d.Save("the first wallet has failed to pay Ben and a stall")

	for _, refund := range []charter.Amount{14, 15} {
		d = beforeDisasterIn(t, ledgertest.NewAtLevel2(2))
		d.payByTheFirstWalletAndRefund(refund)
		d.Save(fmt.Sprint("the first wallet has paid Ben and Cai, who have each refunded ", refund))
	}

	n := &limited{T: t, Network: ledgertest.NewAtLevel2(1)}
	n.ada, n.ben = n.Ledgers[0].Member("ada", 1000), n.Ledgers[0].Member("ben", 0)
	n.gets(n.ada.Order(order.SetLimit{Daily: 100}), ledger.Accepted)
	n.Now += 9 * anHour
	for range 2 {
		n.gets(n.ada.Pay(n.ben, 100), ledger.Accepted)
		n.Now -= 3 * anHour
	}
	n.Save("a limit of 100 was spent twice as the clocks went back")
}

// A region that is added takes the amendments before it with no log. Its books are the backup.
func beginAdmissions(t *testing.T) {
	for level := charter.Level1; level <= charter.Level3; level++ {
		d := atLevel1(t)
		d.announce(d.NewGeneration(d.holm.ID))
		d.announce(d.Cure(d.skerry.ID))
		for next := charter.Level2; next <= level; next++ {
			change := d.SwitchAmendmentTo(next)
			change.InflowCap = 30
			d.enact(change)
		}
		d.Amend(d.NewRegion(3))
		books := new(ledgertest.Books)
		added, err := ledger.Open(books, d.Founding, 3, nil)
		for number := uint64(1); err == nil && number <= d.Charter.Number; number++ {
			err = replica.AmendOffline(added, d.Charter.At(number).Document())
		}
		if err != nil {
			t.Fatal(err)
		}
		added.Flush()
		ledgertest.Beginning{Network: d.Network, Backups: []*ledgertest.Books{books}}.Save(fmt.Sprint("a region was added at level ", level))
	}
}

func (d *disaster) enact(change charter.Amendment) {
	amended, err := d.Charter.Amend(d.Sign(d.Charter.Next(change).Draft()))
	if err != nil {
		d.Fatal(err)
	}
	d.Charter = amended
}

var approveAll = audit.ApproveAll
