package level1

import (
	"errors"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// thiefAtTwoPurses has Ada put 60 in a purse and Ben 1, and returns both as the thief holds them.
func (d *disaster) thiefAtTwoPurses() (adas, bens ledgertest.Member) {
	key := d.Secret("thief")
	var changes [][]byte
	for owner, amount := range []charter.Amount{60, 1} {
		member := []ledgertest.Member{d.ada, d.ben}[owner]
		member.Order(order.LoadPurse{Region: 2, Amount: amount})
		change := certificate.VisitorChange{Home: member.Account, Keys: []charter.Key{member.Secret.Key(), key.Key()}}
		changes = append(changes, change.AppendLeaf(nil))
	}
	d.Settle()
	d.forge(d.skerry, d.holm, certificate.Controls, 99, changes...)
	adas = d.ada.In(d.holm)
	adas.Secret = key
	bens = d.ben.In(d.holm)
	bens.Secret = key
	return adas, bens
}

func (d *disaster) repaidUnasked() (sum charter.Amount) {
	for _, c := range d.plan(d.holm).Corrections {
		if c.Remedy == order.RepayPurse {
			sum += c.Amount
		}
	}
	return sum
}

func TestOneStolenSumIsRepaidUnaskedOnlyOnce(t *testing.T) {
	throughHome := func(d *disaster, adas, to ledgertest.Member) {
		adas.Pay(d.ben, 60)
		d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
		d.Now += 1000
		d.ben.Order(order.LoadPurse{Region: 2, Amount: 60})
		d.holm.Unload(d.skerry.Load(d.holm, certificate.Exports))
		d.Now += 1000
	}
	for _, story := range []struct {
		name string
		pass func(d *disaster, adas, bens ledgertest.Member)
		want charter.Amount
	}{
		{"from purse to purse", func(_ *disaster, adas, bens ledgertest.Member) { adas.Pay(bens, 60) }, 60},
		{"through a load", throughHome, 60},
	} {
		d := beforeDisaster(t)
		adas, bens := d.thiefAtTwoPurses()
		story.pass(d, adas, bens)
		if got := bens.Pay(d.cai, 60).Refusal; got != ledger.Accepted {
			t.Fatalf("%s, the second theft got %s", story.name, got.Code())
		}
		d.announce(d.Cure(1))
		d.Settle()
		if repaid := d.repaidUnasked(); repaid != story.want || len(d.plan(d.holm).Unproved) != 1 {
			t.Errorf("%s, a theft of 60 is repaid with %d", story.name, repaid)
		}
	}
}

func TestEachOfTwoRobbedPursesIsRepaid(t *testing.T) {
	d := beforeDisaster(t)
	adas, bens := d.thiefAtTwoPurses()
	d.Now += 1000
	adas.Pay(d.cai, 60)
	d.Now += 1000
	bens.Pay(d.cai, 1)
	d.Now += 1000
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 5})
	d.holm.Unload(d.skerry.Load(d.holm, certificate.Exports))
	d.announce(d.Cure(1))
	d.Settle()
	if repaid := d.repaidUnasked(); repaid != 61 {
		t.Errorf("thefts of 60 and 1 are repaid with %d", repaid)
	}
}

func TestATheftThatItsPayeeHasGivenBackIsNotRepaidUnasked(t *testing.T) {
	d := beforeDisaster(t)
	hers, his := d.thiefAtAdasPurse()
	his.Pay(d.cai, 60)
	d.announce(d.Cure(1))
	d.Now += 1000
	d.Settle()
	d.cai.Order(order.Refund{Posting: 2, Amount: 60})
	if repaid := d.repaidUnasked(); hers.Balance() != 60 || repaid != 0 {
		t.Errorf("Ada has %d of her 60 back, and is to be given %d", hers.Balance(), repaid)
	}
}

func TestWhatAThiefPaidToThePursesOwnerIsNotRepaid(t *testing.T) {
	d := beforeDisaster(t)
	hers, his := d.thiefAtAdasPurse()
	his.Pay(d.ada, 60)
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
	d.announce(d.Cure(1))
	d.Settle()
	d.correct(d.holm)
	if d.ends(100, 100, 100); hers.Balance() != 0 {
		t.Errorf("Ada has all of her money at home, and %d more in her purse", hers.Balance())
	}
}

// Home's word comes by the first boat, and the answer about a stranded payment only by the third.
func TestForgedMoneyThatWasAtSeaIsTakenWhenItComesBack(t *testing.T) {
	for name, send := range map[string]func(d *disaster, hers, his ledgertest.Member){
		"the thief sent it home": func(_ *disaster, _, his ledgertest.Member) { his.Order(order.SendHome{Region: 2}) },
		"Ada paid it away":       func(d *disaster, hers, _ ledgertest.Member) { hers.Pay(d.ben, 560) },
	} {
		for _, correctedAtOnce := range []bool{false, true} {
			d := beforeDisaster(t)
			hers, his := d.thiefAtAdasPurse()
			forged := certificate.Export{Payer: d.ben.Account, Payee: hers.Account, Amount: 500}
			d.forge(d.skerry, d.holm, certificate.Exports, 99, forged.AppendLeaf(nil))
			send(d, hers, his)
			d.announce(d.Cure(1))
			d.Now += 1000
			if correctedAtOnce {
				d.order(d.holm, order.Reconcile{Exports: d.plan(d.holm).Corrections}, ledger.Accepted)
			}
			d.skerry.Sail(d.holm)
			if len(d.plan(d.holm).Provisional) == 0 {
				t.Errorf("where %s, the trustees are not told to look again", name)
			}
			d.correct(d.holm)
			d.correct(d.holm)
			if d.ends(40, 100, 100); hers.Balance() != 60 {
				t.Errorf("where %s, and corrected at once is %t, the purse holds %d of 60", name, correctedAtOnce, hers.Balance())
			}
		}
	}
}

func TestAThiefsPaymentThatMayComeBackIsNotRepaidYet(t *testing.T) {
	d := beforeDisaster(t)
	hers, his := d.thiefAtAdasPurse()
	his.Pay(d.ben, 60)
	d.announce(d.Cure(1))
	d.Now += 1000
	d.skerry.Sail(d.holm)
	d.correct(d.holm)
	if hers.Balance() != 60 {
		t.Errorf("Ada can spend %d of her 60", hers.Balance())
	}
}

func TestRegistrarsCannotRecoverAPurseThatAThiefMadeUp(t *testing.T) {
	d := beforeDisaster(t)
	purse := d.forgedLoads(1)
	d.announce(d.Cure(1))
	d.Settle()
	d.recoverPurse(&purse, "the thief's new phone", ledger.NotForVisitors)
}

func TestAMemberIsNotChargedUnaskedForAThiefsPaymentThatARestoreForgot(t *testing.T) {
	d := beforeDisaster(t)
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 60})
	d.Settle()
	backup := d.holm.Books.Clone()
	d.forgedLoads(1).Pay(d.ben, 500)
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
	d.announce(d.Cure(1))
	d.skerry.Unload(d.restore(d.holm, backup))
	plan := d.plan(d.holm)
	d.order(d.holm, order.Reconcile{Exports: plan.Corrections, Fence: d.holm.Fence().Number}, ledger.Accepted)
	d.Settle()
	if purse := d.ada.In(d.holm).Balance(); purse != 60 || d.ada.Balance() != 40 || len(plan.Unproved) != 1 {
		t.Errorf("Ada has %d of 40 at home and %d of 60 in her purse, and %d are left to the trustees", d.ada.Balance(), purse, len(plan.Unproved))
	}
}

func TestARegionThatIsRestoredToTheMidstOfATheftUndoesItAgain(t *testing.T) {
	d := beforeDisaster(t)
	hers, his := d.thiefAtAdasPurse()
	his.Pay(d.cai, 20)
	his.Order(order.RevokeKey{Key: hers.Secret.Key()})
	backup := d.holm.Books.Clone()
	d.announce(d.Cure(1))
	d.Settle()
	d.correct(d.holm)
	d.recover(d.holm, backup)
	d.correct(d.holm)
	if err := tries(his, d.cai); !errors.Is(err, ledger.ErrNotEntitled) {
		t.Errorf("the thief is told %v", err)
	}
	if err := tries(hers, d.cai); err != nil {
		t.Errorf("Ada is told %v", err)
	}
	d.ends(40, 100, 180)
}

func TestAThiefsRevocationAtAPurseDoesNotFreezeItsHomeAccount(t *testing.T) {
	d := beforeDisaster(t)
	d.recover(d.skerry, d.skerry.Books) // long before
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 60})
	d.Settle()
	his := d.ada.In(d.holm)
	his.Secret = d.Secret("thief")
	untouched := d.skerry.Books.Clone()
	d.ada.Order(order.AddKey{Key: his.Secret.Key()}) // This is the thief's copy of Skerry.
	d.holm.Unload(d.skerry.Load(d.holm, certificate.Controls))
	d.skerry.Restart(untouched)
	if got := his.Order(order.RevokeKey{Key: d.ada.Secret.Key()}).Refusal; got != ledger.Accepted {
		t.Fatal(got)
	}
	d.announce(d.Cure(1))
	if stops := d.plan(d.skerry).Stops; len(stops) > 0 {
		t.Errorf("home is told to stop %+v", stops)
	}
}

func TestASecondCureUndoesWhatAFalseKeyHistoryDid(t *testing.T) {
	d := beforeDisaster(t)
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 59})
	d.Settle()
	liar := d.Open(1, d.skerry.Books.Clone()) // It has the new keys too, and will leave out her second device.
	hers := d.secondKey()
	lost := d.ada.In(d.holm)
	hers.Pay(d.cai, 20)
	hers.Order(order.RevokeKey{Key: lost.Secret.Key()})
	cure := d.Cure(1)
	d.announce(cure)
	d.Now += 1000
	liar.Unload([][]byte{cure})
	d.holm.Unload(liar.Load(d.holm, certificate.Controls))
	d.order(d.holm, order.Reconcile{Exports: d.plan(d.holm).Corrections}, ledger.Accepted)
	if hers.Balance() != 60 || !d.holm.MayRead(lost.Account, lost.Secret.Key()) {
		t.Fatal("the lie was not believed, so the story proves nothing")
	}

	d.announce(d.Cure(1))
	d.Settle()
	d.correct(d.holm)
	if hers.Balance() != 40 {
		t.Errorf("Ada spent 20 of 60, and has %d", hers.Balance())
	}
	if err := tries(lost, d.cai); !errors.Is(err, ledger.ErrNotEntitled) {
		t.Errorf("the lost phone is told %v", err)
	}
	d.ends(40, 100, 120)
}

// wantsJudged demands that the trustees be shown a theft of some amount, and asked to judge it.
func (d *disaster) wantsJudged(amount charter.Amount) {
	d.Helper()
	plan := d.plan(d.holm)
	if len(plan.Corrections) > 0 || len(plan.Unproved) != 1 || plan.Unproved[0].Amount != amount {
		d.Errorf("the trustees are not shown a theft of %d to judge: %+v", amount, plan)
	}
}

func TestATheftIsShownThoughTheAccountHasHadMoreKeysThanItsRowHolds(t *testing.T) {
	d := beforeDisaster(t)
	for device := range certificate.MaxKeysEver {
		key := d.Secret("device", device).Key()
		d.ada.Order(order.AddKey{Key: key, ReadOnly: device%2 == 0})
		d.ada.Order(order.RevokeKey{Key: key})
	}
	hers, his := d.thiefAtAdasPurse()
	hers.Pay(d.cai, 1)
	his.Pay(d.cai, 20)
	d.announce(d.Cure(1))
	d.Settle()
	d.wantsJudged(20)
}

func TestAKeyThatAFullRowHasLetGoIsNotTakenForAThiefs(t *testing.T) {
	d := beforeDisaster(t)
	churn := func(name string, devices int) {
		for device := range devices {
			key := d.Secret(name, device).Key()
			d.ada.Order(order.AddKey{Key: key, ReadOnly: true})
			d.ada.Order(order.RevokeKey{Key: key})
		}
	}
	churn("early", certificate.MaxKeys)
	revoker := d.secondKey()
	stolen := d.ada.In(d.holm)
	revoker.Pay(d.cai, 1)
	revoker.Order(order.RevokeKey{Key: stolen.Secret.Key()})
	d.ada.Order(order.RevokeKey{Key: revoker.Secret.Key()})
	churn("late", certificate.MaxKeysEver)
	d.announce(d.Cure(1))
	d.Settle()
	if d.repaidUnasked() > 0 || d.holm.MayRead(stolen.Account, stolen.Secret.Key()) {
		t.Errorf("what Ada did is undone, and %d is repaid", d.repaidUnasked())
	}
}

func TestATheftIsShownThoughHomeLearnsOfThePurseOnlyFromItsCorrections(t *testing.T) {
	d := beforeDisaster(t)
	backup := d.skerry.Books.Clone()
	_, his := d.thiefAtAdasPurse()
	his.Pay(d.cai, 20)
	d.announce(d.Cure(1))
	d.holm.Unload(d.restore(d.skerry, backup))
	d.order(d.skerry, order.Reconcile{Fence: d.skerry.Fence().Number}, ledger.Accepted)
	d.Settle()
	d.correct(d.skerry)
	d.wantsJudged(20)
}

func TestTheAuditDoesNotBlameAnOwnerForAForgedLoadThatHerPurseIgnored(t *testing.T) {
	d := beforeDisaster(t)
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 60})
	d.skerry.Sail(d.holm)
	d.ada.Order(order.AddKey{Key: d.Secret("reader").Key(), ReadOnly: true}) // Home's word of this changes nothing.
	d.skerry.Sail(d.holm)
	stale := certificate.Export{Payer: d.ada.Account, Amount: 5, Purpose: certificate.Purse, Keys: []charter.Key{d.Secret("thief").Key()}}
	d.forge(d.skerry, d.holm, certificate.Exports, 99, stale.AppendLeaf(nil))
	d.ada.In(d.holm).Pay(d.cai, 20)
	d.announce(d.Cure(1))
	d.Settle()
	d.correct(d.holm)
	d.ends(40, 100, 120)
}
