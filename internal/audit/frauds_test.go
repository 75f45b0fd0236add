package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/knownbug"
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

func TestATheftIsRepaidThoughARestoreHasLostItsEvidence(t *testing.T) {
	if knownbug.StillFails(t, "a-theft-is-not-repaid-if-a-restore-lost-its-evidence", `(?s)Eve has 30 of 50.*Ada has 40 of 60`) {
		return
	}
	enter := func(d *disaster, owner ledgertest.Member) ledgertest.Member {
		his := owner.In(d.holm)
		his.Secret = d.Secret("thief")
		change := certificate.VisitorChange{Home: owner.Account, Keys: []charter.Key{owner.Secret.Key(), his.Secret.Key()}}
		d.forge(d.skerry, d.holm, certificate.Controls, 99, change.AppendLeaf(nil))
		return his
	}
	d := beforeDisaster(t)
	backup := d.skerry.Books.Clone()
	eve := d.skerry.Member("eve", 0)
	d.ada.Pay(eve, 50)
	eve.Order(order.LoadPurse{Region: 2, Amount: 50})
	d.Settle()
	purse := enter(d, eve)
	purse.Pay(d.cai, 20)
	d.announce(d.Cure(1))
	d.recover(d.skerry, backup)
	if d.correct(d.holm); purse.Balance() != 50 {
		t.Errorf("with her home restored, Eve has %d of 50", purse.Balance())
	}

	d = beforeDisaster(t)
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 60})
	d.Settle()
	backup = d.holm.Books.Clone()
	purse = enter(d, d.ada)
	purse.Pay(d.ben, 20)
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
	d.recover(d.holm, backup)
	d.announce(d.Cure(1))
	d.Settle()
	if d.correct(d.holm); purse.Balance() != 60 {
		t.Errorf("with her purse's region restored, Ada has %d of 60", purse.Balance())
	}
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
