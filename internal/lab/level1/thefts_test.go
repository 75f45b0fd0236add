package level1

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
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

// Whatever the thief, the boats and the trustees do, and in whatever order, Ada bears just what she spent herself.
func TestAPurseEndsWithItsOwnMoneyAndNoOther(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		robPurseAtRandom(t, seed, func(d *disaster) { d.correct(d.holm) })
	}
}

// robPurseAtRandom leaves the last corrections to finish.
func robPurseAtRandom(t *testing.T, seed uint64, finish func(*disaster)) {
	dice := rand.New(rand.NewPCG(seed, 0))
	d := beforeDisaster(t)
	hers, his := d.thiefAtAdasPurse()
	forged := certificate.Export{Payer: d.ben.Account, Payee: hers.Account, Amount: 25}
	d.forge(d.skerry, d.holm, certificate.Exports, 99, slices.Repeat([][]byte{forged.AppendLeaf(nil)}, 1+dice.IntN(3))...)
	imported := slices.IndexFunc(d.holm.Books.Postings(hers.Account), func(p ledger.Posting) bool { return p.Kind == ledger.Imported })
	want := charter.Amount(60)
	for range 6 {
		amount := 1 + charter.Amount(dice.IntN(10))
		spender := oneOfThese(dice, hers, his, his)
		switch dice.IntN(4) {
		case 0:
			if spender.Pay(d.cai, amount).Refusal == ledger.Accepted && spender == hers {
				want -= amount
			}
		case 1:
			his.Pay(d.ben, 3*amount)
		case 2:
			spender.Order(order.Refund{Posting: uint64(imported + 1), Amount: amount})
		default:
			d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
		}
	}
	d.announce(d.Cure(1))
	d.Now += 1000
	for range 3 {
		drafted := d.plan(d.holm).Corrections
		if dice.IntN(2) == 0 {
			d.Settle()
		}
		d.order(d.holm, order.Reconcile{Exports: drafted[:dice.IntN(len(drafted)+1)]}, ledger.Accepted)
	}
	d.Settle()
	finish(d)
	if hers.Balance() != want {
		t.Errorf("with seed %d the purse holds %d, want %d", seed, hers.Balance(), want)
	}
	d.ends(40, d.ben.Balance(), d.cai.Balance())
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
	if plan := d.plan(d.holm); len(plan.Corrections)+len(plan.Unproved)+len(plan.Provisional) > 0 {
		t.Errorf("the plan is %+v", plan)
	}
}

func TestMoneyThatAThiefSentRoundAndRoundIsNotRepaidUnasked(t *testing.T) {
	d := beforeDisaster(t)
	hers, his := d.thiefAtAdasPurse()
	for range 3 {
		his.Pay(d.cai, 60)
		d.cai.Pay(hers, 60)
	}
	d.announce(d.Cure(1))
	d.Settle()
	if plan := d.plan(d.holm); len(plan.Corrections) > 0 || len(plan.Unproved) != 1 {
		t.Errorf("the plan is %+v", plan)
	}
}

func TestAPurseBearsAPaymentWhoseRefusalWasForgedOnlyIfItsOwnerMadeIt(t *testing.T) {
	for _, story := range []struct{ byThief, restated bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		d := beforeDisaster(t)
		hers, his := d.thiefAtAdasPurse()
		payer, want := hers, charter.Amount(40)
		if story.byThief {
			payer, want = his, 60
		}
		payer.Pay(d.ben, 20)
		d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
		refusal := certificate.Outcome{
			Judged: d.holm.Checkpoint(d.holm.Stream(1, certificate.Exports), 1).Head,
			Runs:   []certificate.Run{{Count: 1, Verdict: certificate.Overflow}},
		}
		d.forge(d.skerry, d.holm, certificate.Controls, 200, refusal.AppendLeaf(nil))
		d.announce(d.Cure(1))
		if !story.restated {
			d.correct(d.holm)
		}
		d.Settle()
		d.correct(d.holm)
		if d.ends(40, 120, 100); hers.Balance() != want {
			t.Errorf("in %+v the purse holds %d, want %d", story, hers.Balance(), want)
		}
	}
}

func TestATheftIsRepaidOnceThoughItsHomeIsCuredAgain(t *testing.T) {
	d := beforeDisaster(t)
	hers, his := d.thiefAtAdasPurse()
	his.Pay(d.cai, 20)
	for range 2 {
		d.announce(d.Cure(1))
		d.correct(d.holm)
		d.correct(d.holm)
	}
	if loss := d.ends(40, 100, 120).Loss; hers.Balance() != 60 || loss != -20 {
		t.Errorf("the purse holds %d of 60, and the loss is %d", hers.Balance(), loss)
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
