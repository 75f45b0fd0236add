package audit_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/knownbug"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// thiefAtAdasPurse has Ada put 60 in a purse, which a thief then gives his own key too.
func (d *disaster) thiefAtAdasPurse() (hers, his ledgertest.Member) {
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 60})
	d.Settle()
	hers = d.ada.In(d.holm)
	his = ledgertest.Member{Region: d.holm, Account: hers.Account, Secret: d.Secret("thief")}
	change := certificate.VisitorChange{Home: d.ada.Account, Keys: []charter.Key{hers.Secret.Key(), his.Secret.Key()}}
	d.forge(d.skerry, d.holm, certificate.Controls, 99, change.AppendLeaf(nil))
	return hers, his
}

func oneOfThese[T any](dice *rand.Rand, choices ...T) T { return choices[dice.IntN(len(choices))] }

func TestAPurseIsNotRepaidWhatItsOwnerSpentWithAKeySinceRevoked(t *testing.T) {
	d := beforeDisaster(t)
	old := d.secondKey()
	d.Now += 1000
	old.Pay(d.cai, 1)
	d.ada.Order(order.RevokeKey{Key: old.Secret.Key()})
	d.announce(d.Cure(1))
	d.Settle()
	if plan := d.plan(d.holm); len(plan.Corrections)+len(plan.Unproved) > 0 {
		t.Errorf("the plan is %+v", plan)
	}
}

func TestAThiefsRevocationIsUndoneWhicheverRecordComesFirst(t *testing.T) {
	for _, backwards := range []bool{true, false} {
		d := beforeDisaster(t)
		hers, his := d.thiefAtAdasPurse()
		his.Order(order.RevokeKey{Key: hers.Secret.Key()})
		d.announce(d.Cure(1))
		for at := d.skerry.Size(d.skerry.Stream(2, certificate.Controls)); backwards && at > certificate.Floor(1); at-- {
			d.holm.Unload([][]byte{d.skerry.Slice(d.holm, certificate.Controls, at-1, at)})
		}
		d.Settle()
		if err := tries(hers, d.cai); err != nil {
			t.Errorf("backwards %t, Ada is told %v", backwards, err)
		}
		d.ends(40, 100, 160)
	}
}

func TestAThiefsRevocationIsUndoneThoughHomeWasRestoredToo(t *testing.T) {
	if knownbug.StillFails(t, "a-thiefs-revocation-stands-if-home-was-restored-too", `Ada is locked out of her purse`) {
		return
	}
	d := beforeDisaster(t)
	hers, his := d.thiefAtAdasPurse()
	his.Order(order.RevokeKey{Key: hers.Secret.Key()})
	d.recover(d.skerry, d.skerry.Books)
	d.announce(d.Cure(1))
	d.Settle()
	if err := tries(hers, d.cai); err != nil {
		t.Errorf("Ada is locked out of her purse: %v", err)
	}
}

// In each story the key that made the revocation is gone from home's word, as a thief's would be.
func TestNoCureBringsBackAKeyThatItsOwnerRevokedAtAPurse(t *testing.T) {
	for name, lose := range map[string]func(d *disaster, backup *ledgertest.Books, revoker charter.Key){
		"revoked": func(d *disaster, _ *ledgertest.Books, revoker charter.Key) {
			d.ada.Order(order.RevokeKey{Key: revoker})
		},
		"forgotten": func(d *disaster, backup *ledgertest.Books, _ charter.Key) { d.recover(d.skerry, backup) },
		"disowned by a thief": func(d *disaster, _ *ledgertest.Books, _ charter.Key) {
			history := certificate.KeyHistory{Home: d.ada.Account, Keys: []charter.Key{d.ada.Secret.Key()}}
			d.forge(d.skerry, d.holm, certificate.Controls, 99, history.AppendLeaf(nil))
		},
	} {
		d := beforeDisaster(t)
		backup := d.skerry.Books.Clone()
		revoker := d.secondKey()
		stolen := d.ada.In(d.holm)
		revoker.Order(order.RevokeKey{Key: stolen.Secret.Key()})
		lose(d, backup, revoker.Secret.Key())
		d.announce(d.Cure(1))
		d.Settle()
		if err := tries(stolen, d.cai); !errors.Is(err, ledger.ErrNotEntitled) {
			t.Errorf("with its revoker %s, the stolen phone is told %v", name, err)
		}
	}
}

func TestNoAmendsThatTheTrusteesSignBreakTheBooks(t *testing.T) {
	carriedOut := map[order.Remedy]int{}
	for seed := range uint64(4) {
		d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
		hers, _ := d.thiefAtAdasPurse()
		d.announce(d.Cure(1))
		trustees := recklessTrustees{rand.New(rand.NewPCG(seed, 0))}
		for range 150 {
			amends := order.ExportCorrection{
				Remedy: oneOf(trustees, order.RepayPurse, order.ChargePurse), Peer: 1, Generation: 1, Amount: trustees.amount(),
				Index: d.holm.View.Indexes().Amends[hers.Account].Count, Payee: oneOf(trustees, hers.Account, trustees.account()),
			}
			reconcile := trustees.reconciliation()
			reconcile.Exports = slices.Repeat([]order.ExportCorrection{amends}, oneOf(trustees, 1, 1, 2))
			if d.holm.AsTrustees(reconcile).Refusal == ledger.Accepted {
				carriedOut[amends.Remedy]++
			}
			if loss := d.holm.View.Totals().Loss; max(loss, -loss) > charter.MaxAmount {
				t.Fatalf("with seed %d the loss has come to %d", seed, loss)
			}
		}
		d.Settle()
		d.plan(d.holm)
		if found := d.deep(d.holm); len(found) > 0 {
			t.Fatalf("with seed %d the deep audit finds %v", seed, found)
		}
	}
	if len(carriedOut) != 2 {
		t.Errorf("only these were carried out: %v", carriedOut)
	}
}
