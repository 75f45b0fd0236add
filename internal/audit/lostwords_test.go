package audit_test

import (
	"fmt"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

// stolenPhone gives Ada another device, at home.
func (d *disaster) stolenPhone() ledgertest.Member {
	thief := ledgertest.Member{Region: d.skerry, Account: d.ada.Account, Secret: d.Secret("stolen")}
	d.ada.Order(order.AddKey{Key: thief.Secret.Key()})
	return thief
}

// correctOnTrust makes Skerry's unproved stops too.
func (d *disaster) correctOnTrust() {
	d.Helper()
	for _, reconcile := range recovery.WithStops(nil, d.plan(d.skerry).UnprovedStops, "fire") {
		d.order(d.skerry, reconcile, ledger.Accepted)
	}
	if again := d.plan(d.skerry).UnprovedStops; len(again) > 0 {
		d.Fatalf("still to stop: %+v", again)
	}
	d.correct(d.skerry)
}

// restoreAndCure is for a region whose machines were stolen.
func (d *disaster) restoreAndCure(backup *ledgertest.Books) {
	d.skerry.Restart(backup.Clone())
	d.skerry.PutUpFence()
	d.skerry.NumberFence(uint64(d.Now))
	d.announce(d.Cure(1))
}

func TestARevocationThatOnlyVoidKeysToldOfIsOfferedToTheTrustees(t *testing.T) {
	purses := map[string]func(d *disaster, revoke order.Body){
		"a credited load": func(d *disaster, revoke order.Body) {
			d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
			d.ada.Order(revoke)
			d.Settle()
		},
		"a load at sea": func(d *disaster, revoke order.Body) {
			d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
			d.ada.Order(revoke)
			d.holm.Unload(d.skerry.Load(d.holm, certificate.Controls))
		},
		"a load under a cap": func(d *disaster, revoke order.Body) {
			d.holm.AsTrustees(order.SetCap{Source: 1, Cap: 1})
			d.ada.Order(revoke)
			d.ada.Order(order.LoadPurse{Region: 2, Amount: 50})
			d.Settle()
		},
	}
	losses := map[string]func(d *disaster, backup *ledgertest.Books){
		"a rotation and a restore": func(d *disaster, backup *ledgertest.Books) {
			d.announce(d.Rotate(1))
			d.holm.Unload(d.restore(d.skerry, backup))
		},
		"a rotation and a rollback": func(d *disaster, backup *ledgertest.Books) {
			d.skerry.Restart(backup)
			d.announce(d.Rotate(1))
			d.rollBack(d.skerry, d.skerry.Books)
		},
		"a restore with a cure": (*disaster).restoreAndCure,
	}
	for purse, tell := range purses {
		for loss, lose := range losses {
			t.Run(purse+", "+loss, func(t *testing.T) {
				d := beforeDisaster(t)
				thief := d.stolenPhone()
				backup := d.skerry.Books.Clone()
				tell(d, order.RevokeKey{Key: thief.Secret.Key()})

				lose(d, backup)
				if stops := d.plan(d.skerry).Stops; len(stops) > 0 {
					t.Errorf("void keys are taken to prove %+v", stops)
				}
				d.correctOnTrust()
				_ = tries(thief, d.ben)
				d.ada.Pay(d.ben, 9)
				d.Settle()
				d.ends(100-9-d.inAdasPurse(), 109, 100)
			})
		}
	}
}

func (d *disaster) inAdasPurse() charter.Amount {
	if purse, found := d.holm.View.Visitor(d.ada.Address()); found {
		return d.holm.Balance(purse)
	}
	return 0
}

func TestALossThatVoidsKeysRevivesNoKeyAtAPurseThatHomeRemembers(t *testing.T) {
	losses := map[string]func(d *disaster, backup *ledgertest.Books){
		"a rollback":            func(d *disaster, backup *ledgertest.Books) { d.rollBack(d.skerry, backup) },
		"a restore with a cure": (*disaster).restoreAndCure,
		"a cure, and a restore before any boat": func(d *disaster, backup *ledgertest.Books) {
			d.announce(d.Cure(1))
			d.holm.Unload(d.restore(d.skerry, backup))
		},
		"a cure, a rollback, and then a boat": func(d *disaster, backup *ledgertest.Books) {
			d.skerry.Restart(backup)
			d.announce(d.Cure(1))
			d.rollBack(d.skerry, d.skerry.Books)
			d.Settle()
		},
	}
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			d := beforeDisaster(t)
			atPurse := d.secondKey()
			atHome := ledgertest.Member{Region: d.skerry, Account: d.ada.Account, Secret: atPurse.Secret}
			d.announce(d.Rotate(1))
			d.Settle()
			backup := d.skerry.Books.Clone()
			d.ada.Order(order.RevokeKey{Key: atHome.Secret.Key()})
			d.Settle()

			lose(d, backup)
			d.correctOnTrust()
			_ = tries(atHome, d.ben)
			_ = tries(atPurse, d.cai)
			d.ends(99, 100, 100)
		})
	}
}

// An account is stopped only once after a loss, so nothing may be left for a second stop.
func TestAProvedStopTakesTheDoubtedKeysToo(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewAtLevel3(2)) // From level 4 the purse's report leaves nothing to prove.
	spare := d.Secret("spare").Key()
	d.ada.Order(order.AddKey{Key: spare})
	thief := d.secondKey()
	thief.Region, thief.Account = d.skerry, d.ada.Account
	backup := d.skerry.Books.Clone()
	d.ada.Order(order.RevokeKey{Key: thief.Secret.Key()})
	d.Settle()
	d.ada.In(d.holm).Order(order.RevokeKey{Key: spare})

	d.restoreAndCure(backup)
	d.reopen(d.skerry) // Home's new word shows that the purse is no thief's, which proves what was revoked there.
	d.correct(d.skerry)
	_ = tries(thief, d.ben)
	d.ends(99, 100, 100)
}

// In each story home has told the purse that the account is open, before Holm confirms.
func TestAFreezeOutlastsTheWordOfAHomeThatHasLostIt(t *testing.T) {
	losses := map[string]func(d *disaster, backup *ledgertest.Books){
		"a rollback": func(d *disaster, backup *ledgertest.Books) { d.rollBack(d.skerry, backup) },
		"two rollbacks": func(d *disaster, backup *ledgertest.Books) {
			d.rollBack(d.skerry, backup)
			d.Settle()
			d.rollBack(d.skerry, d.skerry.Books)
		},
		"a restore with a cure": (*disaster).restoreAndCure,
	}
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			d := beforeDisaster(t)
			spare := d.secondKey()
			backup := d.skerry.Books.Clone()
			d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true})
			d.Settle()

			lose(d, backup)
			d.ada.Order(order.RevokeKey{Key: spare.Secret.Key()})
			d.skerry.Sail(d.holm)
			d.correctOnTrust()
			_ = tries(d.ada, d.ben)
			_ = tries(d.ada.In(d.holm), d.cai)
			d.ends(99, 100, 100)

			d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account})
			d.Settle()
			d.holm.Unload(d.restore(d.skerry, d.skerry.Books))
			if plan := d.plan(d.skerry); len(plan.Stops)+len(plan.UnprovedStops) > 0 {
				t.Errorf("after a true thaw, the next restore has the plan %+v", plan)
			}
		})
	}
}

func TestAForgedWordDoesNotHideAPurseThatHomeHasForgotten(t *testing.T) {
	d := beforeDisaster(t)
	thief := d.stolenPhone()
	backup := d.skerry.Books.Clone()
	d.ada.Order(order.RevokeKey{Key: thief.Secret.Key()})
	d.ada.Order(order.Standing{Region: 2, Cap: 1, Low: 1, High: 1})
	d.holm.Unload(d.skerry.Load(d.holm, certificate.Controls))
	d.announce(d.restore(d.skerry, backup)[0])
	d.reopen(d.skerry)
	d.makeUpAPurse()
	d.announce(d.Cure(1))
	d.finish()
	_ = tries(thief, d.ben)
	d.ends(100, 100, 100)
}

func TestARevocationOutlastsACureWhoseWordsARestoreOvertook(t *testing.T) {
	d := beforeDisaster(t)
	thief := d.stolenPhone()
	backup := d.skerry.Books.Clone()
	d.ada.Order(order.RevokeKey{Key: thief.Secret.Key()})
	d.ada.Order(order.Standing{Region: 2, Cap: 1, Low: 1, High: 1})
	d.holm.Unload(d.skerry.Load(d.holm, certificate.Controls))
	d.announce(d.Cure(1))
	d.announce(d.restore(d.skerry, backup)[0])
	d.finish()
	_ = tries(thief, d.ben)
	d.ends(100, 100, 100)
}

func TestAFreezeOutlastsAWordFromBehindTheFenceAndAnEarlyLift(t *testing.T) {
	d := beforeDisaster(t)
	spare := d.secondKey()
	backup := d.skerry.Books.Clone()
	d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true})
	d.Settle()
	d.announce(d.restore(d.skerry, backup)[0])
	d.ada.Order(order.RevokeKey{Key: spare.Secret.Key()})
	d.reopen(d.skerry)
	d.finish()
	_ = tries(d.ada, d.ben)
	d.ends(99, 100, 100)
}

// A doubted freeze is left out of the corrections, unless the trustees ask for it.
func TestAFreezeOutlastsAWordFromBehindTheFenceUndoubted(t *testing.T) {
	d := beforeDisaster(t)
	spare := d.secondKey()
	backup := d.skerry.Books.Clone()
	d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true})
	d.Settle()
	d.announce(d.restore(d.skerry, backup)[0])
	d.ada.Order(order.RevokeKey{Key: spare.Secret.Key()})
	d.reopen(d.skerry)
	d.Settle()
	purse, _ := d.holm.Account(d.ada.In(d.holm).Account)
	if memory := d.holm.View.Memory(purse); !memory.Frozen {
		t.Errorf("the purse remembers %+v", memory)
	}
}

func TestAForgedLoadDoesNotHideAPurseThatHomeLaterForgets(t *testing.T) {
	d := beforeDisaster(t)
	thief := d.stolenPhone()
	hers := certificate.Export{Payer: d.ada.Account, Amount: 500, Purpose: certificate.Purse, Keys: []charter.Key{d.ada.Secret.Key(), thief.Secret.Key()}}
	hers = certificatetest.FoundingLoad(d.skerry.ID, hers) // It opens the very purse that she will found.
	d.forgeNext(&hers)
	d.announce(d.Cure(1))
	d.Settle()
	d.correct(d.holm)
	backup := d.skerry.Books.Clone()
	d.ada.Order(order.Standing{Region: 2, Cap: 1, Low: 1, High: 1})
	d.ada.Order(order.RevokeKey{Key: thief.Secret.Key()})
	d.holm.Unload(d.skerry.Load(d.holm, certificate.Controls))

	d.announce(d.restore(d.skerry, backup)[0])
	if plan := d.plan(d.skerry); len(plan.Stops) != 1 {
		t.Errorf("sound keys have signed for the revocation, and the plan is %+v", plan)
	}
	d.correct(d.skerry)
	_ = tries(thief, d.ben)
	d.ends(100, 100, 100)
}

// twins have one hash. It took a minute to find them.
var twins = [2]charter.Key{{0xe8, 0xc6, 0xf2, 0x12, 0xa3, 0x91, 0x5c, 0x2d}, {0xa5, 0xe3, 0x03, 0xb9, 0x2d, 0xd0, 0x8b, 0x48}}

// He fills the row so that his key is the next to leave it, and the 32 that are left would pass for a whole list of 31.
func TestAThiefCannotBuryHisRevocationUnderKeysThatShareAHash(t *testing.T) {
	if twins[0].Hash() != twins[1].Hash() {
		t.Fatal("the twins have different hashes")
	}
	d := beforeDisaster(t)
	decoys := twins[:]
	for i := range certificate.MaxKeysEver {
		decoys = append(decoys, d.Secret("decoy", i).Key())
	}
	fillRowTo := func(keys int, revoked bool) {
		for row, _ := d.skerry.Account(d.ada.Account); len(row.Keys) < keys; row, _ = d.skerry.Account(d.ada.Account) {
			d.ada.Order(order.AddKey{Key: decoys[0], ReadOnly: true})
			if revoked {
				d.ada.Order(order.RevokeKey{Key: decoys[0]})
			}
			decoys = decoys[1:]
		}
	}
	fillRowTo(certificate.MaxKeys, true)
	thief := d.stolenPhone()
	fillRowTo(certificate.MaxKeysEver-certificate.MaxKeys+2, true)
	fillRowTo(certificate.MaxKeysEver, false)
	backup := d.skerry.Books.Clone()
	d.ada.Order(order.RevokeKey{Key: thief.Secret.Key()})
	d.ada.Order(order.AddKey{Key: d.Secret("new phone").Key()})
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
	d.Settle()

	d.recover(d.skerry, backup)
	_ = tries(thief, d.ben)
	d.endsWithPurse(100, 100, 100)
}

func TestNoRecoveryGivesAKeyThatPursesWouldTakeForARevokedOne(t *testing.T) {
	d := beforeDisaster(t)
	d.ada.Order(order.AddKey{Key: twins[0]})
	if got := d.skerry.AsRegistrars(order.Recover{Account: d.ada.Account, Key: twins[1]}).Refusal; got != ledger.KeyKnown {
		t.Errorf("the recovery got %s", got.Code())
	}
	d.ends(100, 100, 100)
}

// pursesOn opens every page of one direction of a region's confirmation.
func (d *disaster) pursesOn(region, peer *ledgertest.Region, outward bool) (pages int, purses []certificate.PurseKeys) {
	d.Helper()
	for file := region.Confirm(peer); len(file) > 0; {
		page, _, rest, err := certificate.OpenConfirmation(d.Charter, file)
		if err != nil {
			d.Fatal(err)
		}
		if page.Outward == outward {
			pages++
			purses = append(purses, page.Purses...)
		}
		file = rest
	}
	return pages, purses
}

func TestMoreStopsThanAPageHoldsAreEachConfirmedOnce(t *testing.T) {
	d := beforeDisaster(t)
	d.secondKey()
	d.holm.Unload(d.restore(d.skerry, d.skerry.Books))
	want := []charter.AccountID{d.ada.Account}
	var stops []order.Stop
	for i := range charter.AccountID(certificate.MaxRecords + 2) {
		stops = append(stops, order.Stop{Peer: 2, Account: d.ben.Account + i})
		want = append(want, d.ben.Account+i)
	}
	for _, reconcile := range recovery.WithStops(nil, stops, "fire") {
		d.order(d.skerry, reconcile, ledger.Accepted)
	}

	pages, purses := d.pursesOn(d.skerry, d.holm, true)
	agrees := func(purse certificate.PurseKeys, account charter.AccountID) bool {
		return purse.Home == account && purse.Stopped == (account != d.ada.Account)
	}
	if pages < 2 || !slices.EqualFunc(purses, want, agrees) {
		t.Errorf("%d pages list %d accounts of %d", pages, len(purses), len(want))
	}
}

// Neighbours' last words are in different slices, so each has to be read again.
func TestForgottenPursesAreProvedOnEveryPageThatTheirProofsCutShort(t *testing.T) {
	d := beforeDisaster(t)
	members := slices.Repeat([]order.Member{{Key: d.ada.Secret.Key(), Name: "traveller"}}, 1024)
	first := charter.AccountID(d.skerry.AsRegistrars(order.Open{Members: members}).Number)
	backup := d.skerry.Books.Clone()
	for parity := range 2 {
		for i := parity; i < len(members); i += 2 {
			traveller := ledgertest.Member{Region: d.skerry, Account: first + charter.AccountID(i), Secret: d.ada.Secret}
			traveller.Order(order.Standing{Region: 2, Cap: 1, Low: 1, High: 1})
			d.skerry.AsRegistrars(order.Freeze{Account: traveller.Account, Frozen: true})
		}
		d.holm.Unload(d.skerry.Load(d.holm, certificate.Controls))
	}

	d.holm.Unload(d.restore(d.skerry, backup))
	pages, _ := d.pursesOn(d.holm, d.skerry, false)
	if plan := d.plan(d.skerry); pages < 2 || len(plan.Stops) != len(members) {
		t.Errorf("%d pages lead to %d stops of %d", pages, len(plan.Stops), len(members))
	}
}

func TestAStopThatPassedAnAccountByDoesNotExcuseItAfterTheNextLoss(t *testing.T) {
	d := beforeDisaster(t)
	d.startsAfter(1, d.holm.Books)
	snapshot := d.holm.Books.Clone()
	eve := d.holm.Member("eve", 7)
	eve.Order(order.LoadPurse{Region: 1, Amount: 7})
	d.holm.AsRegistrars(order.Freeze{Account: eve.Account, Frozen: true})
	d.Settle()
	d.startsAfter(5, snapshot)
	stranger := d.drawsTheNumberOf(eve)
	d.cai.Pay(stranger, 10)
	d.rollBack(d.holm, d.holm.Books)
	d.correct(d.holm)

	thief := ledgertest.Member{Region: d.holm, Account: stranger.Account, Secret: d.Secret("stolen")}
	stranger.Order(order.AddKey{Key: thief.Secret.Key()})
	backup := d.holm.Books.Clone()
	stranger.Order(order.RevokeKey{Key: thief.Secret.Key()})
	stranger.Order(order.LoadPurse{Region: 1, Amount: 1})
	d.Settle()
	d.recover(d.holm, backup)
	if _ = tries(thief, d.cai); stranger.Balance() != 9 {
		t.Errorf("the stranger is left %d of 9", stranger.Balance())
	}
}

// The account has two keys, so each field has an effect of its own.
func TestAStopThatWasNotCarriedOutAsSignedIsFound(t *testing.T) {
	stolen := beforeDisaster(t).Secret("stolen").Key()
	stops := []order.Stop{{}, {Frozen: true}, {MustRecover: true}, {Hashes: []charter.KeyHash{stolen.Hash()}}}
	for i, done := range stops {
		for j, signed := range stops {
			t.Run(fmt.Sprint(i, " for ", j), func(t *testing.T) {
				d := beforeDisaster(t)
				d.stolenPhone()
				reconcile := func(stop order.Stop) order.Reconcile {
					stop.Peer = 2
					stop.Account = d.ada.Account
					return order.Reconcile{Stops: []order.Stop{stop}}
				}
				d.order(d.skerry, reconcile(done), ledger.Accepted)
				swapOrder(d.skerry, func(o *order.Order) { o.Body = reconcile(signed) }, d.Trustees...)

				found := slices.DeleteFunc(codes(d.deep(d.skerry)), func(code audit.Code) bool { return code == audit.NotAsStated })
				if (len(found) == 0) != (i == j) {
					t.Errorf("%+v was done for %+v, and the audit finds %v", done, signed, found)
				}
			})
		}
	}
}

func TestABackupThatDropsWhatOnlyAPurseRemembersDoesNotVerify(t *testing.T) {
	load := order.LoadPurse{Region: 2, Amount: 1}
	for _, namedByALoad := range []bool{true, false} {
		d := beforeDisaster(t)
		thief := d.stolenPhone()
		if !namedByALoad {
			d.ada.Order(load)
			d.Settle()
		}
		snapshot := d.skerry.Books.Clone()
		d.ada.Order(order.RevokeKey{Key: thief.Secret.Key()})
		if namedByALoad {
			d.ada.Order(load)
		}
		d.Settle()
		d.rollBack(d.skerry, snapshot)
		d.skerry.MarkReconciled()
		d.ada.Order(load)
		d.Settle()
		if found := d.deep(d.holm); len(found) > 0 {
			t.Fatalf("in the true books the audit finds %v", found)
		}

		d.doctorEachRow(d.holm, func(view ledger.View) any { return view.Indexes().NamedKeys })
	}
}
