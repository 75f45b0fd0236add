package audit_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// adasPurseIn returns what Holm's confirmation says of it.
func (d *disaster) adasPurseIn(view ledger.View) (purse certificate.PurseKeys) {
	page, _, err := view.Confirm(d.Charter, ledger.Page{Peer: 1})
	if err != nil {
		panic(err)
	}
	if len(page.Purses) > 0 {
		purse = page.Purses[0]
	}
	return purse
}

// eachLoss has Skerry forget an order, of which Holm has heard.
func eachLoss(t *testing.T, forgotten func(d *disaster, stolen charter.Key), check func(*disaster)) {
	losses := map[string]func(d *disaster, backup *ledgertest.Books){
		"a rollback": func(d *disaster, backup *ledgertest.Books) { d.rollBack(d.skerry, backup) },
		"a restore":  func(d *disaster, backup *ledgertest.Books) { d.holm.Unload(d.restore(d.skerry, backup)) },
		"a rollback and a cure": func(d *disaster, backup *ledgertest.Books) {
			d.rollBack(d.skerry, backup)
			d.announce(d.Cure(1))
		},
	}
	for name, lose := range losses {
		for _, boats := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", boats ", boats), func(t *testing.T) {
				t.Parallel()
				d := beforeDisaster(t)
				stolen := d.secondKey().Secret.Key()
				backup := d.skerry.Books.Clone()
				forgotten(d, stolen)
				d.Settle()
				lose(d, backup)
				if boats {
					d.skerry.Sail(d.holm)
				}
				if found := d.deep(d.holm); len(found) > 0 {
					t.Fatalf("in the true books the audit finds %v", found)
				}
				check(d)
			})
		}
	}
}

func TestABackupThatDropsAFreezeThatOnlyAPurseRemembersDoesNotVerify(t *testing.T) {
	freeze := func(d *disaster, _ charter.Key) {
		d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true})
	}
	eachLoss(t, freeze, func(d *disaster) {
		d.doctorEachRow(d.holm, func(view ledger.View) any {
			purse := d.adasPurseIn(view)
			return purse.Frozen || purse.DoubtedFreeze
		})
	})
}

func TestABackupThatDropsAFreezeThatVoidKeysToldAgainDoesNotVerify(t *testing.T) {
	t.Parallel()
	d := beforeDisaster(t)
	d.secondKey()
	backup := d.skerry.Books.Clone()
	freeze := func(frozen bool) {
		d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: frozen})
		d.Settle()
	}
	freeze(true)
	d.rollBack(d.skerry, backup)
	freeze(true)
	freeze(false)
	d.announce(d.Cure(1))
	if found := d.deep(d.holm); len(found) > 0 || !d.adasPurseIn(d.holm.View).DoubtedFreeze {
		t.Fatalf("the true books list %+v, and the audit finds %v", d.adasPurseIn(d.holm.View), found)
	}
	d.doctorEachRow(d.holm, func(view ledger.View) any { return d.adasPurseIn(view).DoubtedFreeze })
}

func TestABackupWhoseConfirmationWouldLackAForgottenRevocationDoesNotVerify(t *testing.T) {
	revoke := func(d *disaster, stolen charter.Key) { d.ada.Order(order.RevokeKey{Key: stolen}) }
	eachLoss(t, revoke, func(d *disaster) {
		stolen := d.Secret("stolen").Key()
		d.doctorEachRow(d.holm, func(view ledger.View) any {
			purse := d.adasPurseIn(view)
			return slices.Contains(purse.Keys, stolen) || slices.Contains(slices.Concat(purse.Hashes, purse.Doubted), stolen.Hash())
		})
	})
}

// haltsBefore has Holm take a slice in Skerry's name, whose first record halts the stream.
func (d *disaster) haltsBefore(change certificate.VisitorChange) {
	d.Helper()
	var stream certificate.Memory
	stream.Append(certificate.CancelRequest{Index: certificate.Floor(9)}.AppendLeaf(nil))
	stream.Append(change.AppendLeaf(nil))
	checkpoint := certificate.Checkpoint{Network: d.Charter.Network, Stream: d.skerry.Stream(2, certificate.Controls), Head: stream.Head()}
	signed := certificate.SignedCheckpoint{Checkpoint: checkpoint, Quorum: d.Quorum(1, checkpoint)}
	raw, _, err := certificate.CutSlice(&stream, signed, certificate.Interval{End: checkpoint.Size})
	if err != nil {
		d.Fatal(err)
	}
	if _, err := d.holm.Take(raw); len(d.holm.View.Halts()) != 1 {
		d.Fatalf("the stream has not halted: %v", err)
	}
}

func TestARevocationBehindAHaltIsRememberedAndTheAuditDemandsNoMore(t *testing.T) {
	d := beforeDisaster(t)
	thief := d.stolenPhone()
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
	d.holm.Unload(d.skerry.Load(d.holm, certificate.Exports))
	d.haltsBefore(certificate.VisitorChange{
		Home: d.ada.Account, Keys: []charter.Key{d.ada.Secret.Key()}, Revoked: []charter.KeyHash{thief.Secret.Key().Hash()}, Frozen: true,
	})
	d.rollBack(d.skerry, d.skerry.Books)
	d.correct(d.skerry)
	_ = tries(thief, d.ben)
	_ = tries(thief.In(d.holm), d.cai)
	d.ends(99, 100, 100)
}

func TestTheAuditPassesWhateverATruePurseRemembers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		d := beforeDisaster(t)
		dice := rand.New(rand.NewPCG(seed, 0))
		d.stolenPhone()
		backup := d.skerry.Books.Clone()
		var atSea [][]byte
		freeze := func(frozen bool) { d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: frozen}) }
		sail := func() {
			for _, kind := range []certificate.Kind{certificate.Exports, certificate.Controls} {
				atSea = append(atSea, d.skerry.Load(d.holm, kind)...)
			}
		}
		land := func() {
			if len(atSea) > 0 {
				_, _ = d.holm.Take(oneOfThese(dice, atSea...)) // It may be of a closed generation.
			}
		}
		steps := []func(){
			func() { freeze(true) },
			func() { freeze(dice.IntN(3) == 0) },
			func() {
				_, _, _ = d.skerry.Submit(d.skerry.Sign(d.ada.Account, order.LoadPurse{Region: 2, Amount: 1}, d.ada.Secret))
			},
			func() {
				key := d.Secret("phone", dice.IntN(5)).Key()
				for _, body := range []order.Body{order.AddKey{Key: key}, order.RevokeKey{Key: key}} {
					_, _, _ = d.skerry.Submit(d.skerry.Sign(d.ada.Account, body, d.ada.Secret))
				}
			},
			sail, land, land,
			func() { d.skerry.Sail(d.holm) },
			func() { d.skerry.Sail(d.holm) },
			func() { d.holm.Sail(d.skerry) },
			func() { backup = d.skerry.Books.Clone() },
			func() { d.restartSkerry(dice, backup) },
			func() { d.cai.Pay(d.ben, 1) }, // Skerry's outcomes could halt its stream.
		}
		d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
		for step := range 40 {
			oneOfThese(dice, steps...)()
			if step%8 != 7 {
				continue
			}
			if found := d.deep(d.holm); len(found) > 0 {
				t.Fatalf("with seed %d, after step %d the audit finds %v", seed, step, found)
			}
		}
	}
}

// restartSkerry begins a new generation in any of the ways that there are.
func (d *disaster) restartSkerry(dice *rand.Rand, backup *ledgertest.Books) {
	d.Now += 1000
	cures := dice.IntN(3) == 0
	if !cures || dice.IntN(2) == 0 {
		knewAll := len(slices.Collect(ledger.View{Reader: backup}.NoticesOf(ledger.Amendment, 0))) == int(d.Charter.Number)
		d.skerry.Restart(backup.Clone())
		if !knewAll || dice.IntN(3) == 0 {
			d.skerry.PutUpFence()
			d.skerry.NumberFence(uint64(d.Now))
		}
		for _, amendment := range slices.Collect(d.holm.View.NoticesOf(ledger.Amendment, 0)) {
			_, _ = d.skerry.Take(amendment.Raw)
		}
	}
	if cures {
		d.announce(d.Cure(1))
	} else {
		d.announce(d.NewGeneration(1))
	}
	if fence := d.skerry.Fence(); fence.Up {
		if dice.IntN(2) == 0 { // A stop makes it speak from behind the fence.
			stop := order.Stop{Peer: 2, Account: d.ada.Account, Keys: []charter.Key{d.Secret("stolen").Key()}}
			d.skerry.AsTrustees(order.Reconcile{Stops: []order.Stop{stop}})
		}
		d.skerry.AsTrustees(order.Reconcile{Fence: fence.Number})
	}
	d.skerry.Unload(nil)
}

func oneOfThese[T any](dice *rand.Rand, choices ...T) T { return choices[dice.IntN(len(choices))] }
