package audit_test

import (
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func TestAKeyThatAPursesRegionKnowsWasStoppedCannotSpendAtARestoredHome(t *testing.T) {
	revoke := func(by, thief ledgertest.Member) { by.Order(order.RevokeKey{Key: thief.Secret.Key()}) }
	stories := map[string]func(d *disaster, thief ledgertest.Member){
		"revoked at home":      func(d *disaster, thief ledgertest.Member) { revoke(d.ada, thief) },
		"revoked at the purse": func(d *disaster, thief ledgertest.Member) { revoke(d.ada.In(d.holm), thief) },
		"frozen": func(d *disaster, _ ledgertest.Member) {
			d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true})
		},
		"recovered": func(d *disaster, _ ledgertest.Member) {
			d.skerry.AsRegistrars(order.Recover{Account: d.ada.Account, Key: d.Secret("new phone").Key()})
		},
	}
	for name, stop := range stories {
		for _, purseForgotten := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", purse forgotten ", purseForgotten), func(t *testing.T) {
				d := beforeDisaster(t)
				thief := ledgertest.Member{Region: d.skerry, Account: d.ada.Account, Secret: d.Secret("stolen")}
				d.ada.Order(order.AddKey{Key: thief.Secret.Key()})
				backup := d.skerry.Books.Clone()
				d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
				d.Settle()
				if !purseForgotten {
					backup = d.skerry.Books.Clone()
				}
				stop(d, thief)
				d.Settle()

				d.recover(d.skerry, backup)
				_ = tries(thief, d.ben)
				d.endsWithPurse(100, 100, 100)
			})
		}
	}
}

func TestAnAccountThatWasStoppedAndThawedIsNotFrozenAgainOnTheSameWord(t *testing.T) {
	d := beforeDisaster(t)
	d.secondKey()
	backup := d.skerry.Books.Clone()
	d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true})
	d.Settle()
	d.holm.Unload(d.restore(d.skerry, backup))
	holms := d.holm.Confirm(d.skerry)
	earlyThaw := d.skerry.Sign(0, order.Freeze{Account: d.ada.Account}, d.Regions[1].Registrars...)
	d.correct(d.skerry)

	if receipt, _, _ := d.skerry.Submit(earlyThaw); receipt.Refusal != ledger.Superseded {
		t.Errorf("a thaw from before the stop got %s", receipt.Refusal.Code())
	}
	d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account})
	if stops := d.planFrom(d.skerry, d.skerry.Confirm(d.holm), holms).Stops; len(stops) > 0 {
		t.Errorf("the plan has %+v", stops)
	}
	d.ada.Pay(d.ben, 9)
	d.Settle()
	d.ends(90, 109, 100)
}

func TestACapturedPeerCanOnlySendItsOwnVisitorsToARegistrar(t *testing.T) {
	d := beforeDisaster(t)
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
	d.Settle()
	d.holm.Unload(d.restore(d.skerry, d.skerry.Books))
	lie, proofs, _ := d.holm.View.Confirm(d.Charter, ledger.Page{Peer: 1})
	for _, member := range []ledgertest.Member{d.skerry.Treasury(), d.ada, d.ben} {
		keys := certificate.PurseKeys{Home: member.Account}
		keys.Keys = append(keys.Keys, member.Secret.Key(), d.Secret("captor").Key())
		lie.Purses = append(lie.Purses, keys)
	}
	plan := d.planFrom(d.skerry, d.skerry.Confirm(d.holm), d.holm.Confirm(d.skerry), lie.Seal(d.Quorum(2, lie), proofs))
	if len(plan.Stops) != 1 {
		t.Fatalf("only Ada has a purse there, and the plan has %+v", plan.Stops)
	}
	d.order(d.skerry, order.Reconcile{Stops: plan.Stops, Fence: d.skerry.Fence().Number}, ledger.Accepted)

	d.ada.Secret = d.Secret("new phone")
	d.skerry.AsRegistrars(order.Recover{Account: d.ada.Account, Key: d.ada.Secret.Key()})
	d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account})
	d.ada.Pay(d.ben, 9)
	d.Settle()
	d.ends(91, 109, 100) // Her purse was left with no key, and came home.
}

func TestAThawDoesNotReviveTheKeyThatAForgottenRecoveryReplaced(t *testing.T) {
	d := beforeDisaster(t)
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
	d.Settle()
	thief := d.ada
	backup := d.skerry.Books.Clone()
	d.skerry.AsRegistrars(order.Recover{Account: d.ada.Account, Key: d.Secret("new phone").Key()})
	d.Settle()
	d.recover(d.skerry, backup)
	d.skerry.Restart(d.skerry.Books)

	if got := d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account}).Refusal; got != ledger.RecoverFirst {
		t.Errorf("the thaw got %s", got.Code())
	}
	_ = tries(thief, d.ben)
	d.Settle()
	d.ends(99, 100, 100)
}

func TestRevocationsAreFoundOnEveryPageOfALongConfirmation(t *testing.T) {
	d := beforeDisaster(t)
	var last ledgertest.Member
	for range certificate.MaxRecords/512 + 1 {
		members := make([]order.Member, 512)
		for i := range members {
			members[i] = order.Member{Key: d.ada.Secret.Key(), Name: "traveller"}
		}
		first := d.skerry.AsRegistrars(order.Open{Members: members}).Number
		for i := range members {
			last = ledgertest.Member{Region: d.skerry, Account: charter.AccountID(first) + charter.AccountID(i), Secret: d.ada.Secret}
			last.Order(order.Standing{Region: 2, Cap: 1, Low: 1, High: 1})
		}
	}
	d.ada.Pay(d.cai, 1)
	backup := d.skerry.Books.Clone()
	d.skerry.AsRegistrars(order.Freeze{Account: last.Account, Frozen: true})
	d.skerry.Sail(d.holm)

	d.holm.Unload(d.restore(d.skerry, backup))
	if plan := d.plan(d.skerry); len(plan.Stops) != 1 || plan.Stops[0].Account != last.Account || len(plan.Missing)+len(plan.Corrections) > 0 {
		t.Errorf("account %d was frozen, and the plan is %+v", last.Account, plan)
	}
}

func TestAKeyThatAForgottenFirstLoadLeftOutStaysRevoked(t *testing.T) {
	d := beforeDisaster(t)
	thief := ledgertest.Member{Region: d.skerry, Account: d.ada.Account, Secret: d.Secret("stolen")}
	d.ada.Order(order.AddKey{Key: thief.Secret.Key()})
	backup := d.skerry.Books.Clone()
	d.ada.Order(order.RevokeKey{Key: thief.Secret.Key()})
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
	d.Settle()

	d.recover(d.skerry, backup)
	_ = tries(thief, d.ben)
	if d.ada.Balance() != 99 {
		t.Errorf("the revoked key has spent %d", 99-d.ada.Balance())
	}
	d.Settle()
	d.ends(99, 100, 100)
}

func TestAForgottenLoadStopsNoKeyThatWasGivenAfterTheRestore(t *testing.T) {
	for _, recovered := range []bool{true, false} {
		d := beforeDisaster(t)
		d.recover(d.holm, d.holm.Books) // So the pair's generation is not Skerry's.
		backup := d.skerry.Books.Clone()
		d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
		d.Settle()

		d.holm.Unload(d.restore(d.skerry, backup))
		d.order(d.skerry, order.Reconcile{Fence: d.skerry.Fence().Number}, ledger.Accepted)
		phone := d.Secret("new phone")
		if recovered {
			d.skerry.AsRegistrars(order.Recover{Account: d.ada.Account, Key: phone.Key()})
		} else {
			d.ada.Order(order.AddKey{Key: phone.Key()})
		}
		plan := d.plan(d.skerry)
		d.order(d.skerry, order.Reconcile{Exports: plan.Corrections, Stops: plan.Stops}, ledger.Accepted)
		d.ada.Secret = phone
		_ = tries(d.ada, d.ben)
		d.Settle()
		d.endsWithPurse(1, 199, 100)
	}
}

func TestAForgottenLoadStopsNoStrangerWhoHasItsPayersNumber(t *testing.T) {
	d := beforeDisaster(t)
	d.startsAfter(1, d.holm.Books)
	snapshot := d.holm.Books.Clone()
	eve := d.holm.Member("eve", 7)
	newPhone := ledgertest.Member{Region: d.holm, Account: eve.Account, Secret: d.Secret("new phone")}
	eve.Order(order.AddKey{Key: newPhone.Secret.Key()})
	newPhone.Order(order.RevokeKey{Key: eve.Secret.Key()}) // The stranger will have it.
	newPhone.Order(order.LoadPurse{Region: 1, Amount: 7})
	d.Settle()
	d.startsAfter(5, snapshot)
	stranger := d.drawsTheNumberOf(eve)
	d.cai.Pay(stranger, 10)
	d.rollBack(d.holm, d.holm.Books)
	d.correct(d.holm)
	if got := stranger.Pay(d.cai, 10).Refusal; got != ledger.Accepted || len(d.deep(d.holm)) > 0 {
		t.Errorf("the stranger's payment got %s, and the audit finds %v", got.Code(), d.deep(d.holm))
	}
}

func TestARevocationThatOvertookTheFirstLoadIsRemembered(t *testing.T) {
	for _, loadArrives := range []bool{true, false} {
		d := beforeDisaster(t)
		thief := ledgertest.Member{Region: d.skerry, Account: d.ada.Account, Secret: d.Secret("stolen")}
		d.ada.Order(order.AddKey{Key: thief.Secret.Key()})
		d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
		backup := d.skerry.Books.Clone()
		d.ada.Order(order.RevokeKey{Key: thief.Secret.Key()})
		d.holm.Unload(d.skerry.Load(d.holm, certificate.Controls))
		if loadArrives {
			d.Settle()
		}

		d.recover(d.skerry, backup)
		_ = tries(thief, d.ben)
		if spent := d.ben.Balance() - 100; spent != 0 {
			t.Errorf("the revoked key has spent %d", spent)
		}
	}
}

func TestAThiefCannotBuryHisRevocationUnderKeysThatHeAddsAndRevokes(t *testing.T) {
	for _, decoys := range []int{certificate.MaxKeys, certificate.MaxKeysEver} {
		d := beforeDisaster(t)
		thief := d.secondKey()
		thief.Region, thief.Account = d.skerry, d.ada.Account
		backup := d.skerry.Books.Clone()
		for i := range decoys {
			decoy := d.Secret(fmt.Sprint("decoy ", i)).Key()
			thief.Order(order.AddKey{Key: decoy})
			thief.Order(order.RevokeKey{Key: decoy})
		}
		d.ada.Order(order.RevokeKey{Key: thief.Secret.Key()})
		d.Settle()

		d.recover(d.skerry, backup)
		_ = tries(thief, d.ben)
		d.ends(100, 100, 100) // The decoys filled the deed, so the purse was retired.
	}
}

func TestAFrozenMemberCannotHideTheFreezeByARevocationBehindTheFence(t *testing.T) {
	d := beforeDisaster(t)
	spare := d.secondKey()
	backup := d.skerry.Books.Clone()
	d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true})
	d.Settle()

	d.holm.Unload(d.restore(d.skerry, backup))
	d.ada.Order(order.RevokeKey{Key: spare.Secret.Key()})
	d.skerry.Sail(d.holm)
	_ = tries(d.ada.In(d.holm), d.cai)
	d.correct(d.skerry)
	_ = tries(d.ada, d.ben)
	d.ends(99, 100, 100)
}

func TestARevocationThatAPurseLearntFromARestatementIsRemembered(t *testing.T) {
	d := beforeDisaster(t)
	atPurse := d.secondKey()
	atHome := ledgertest.Member{Region: d.skerry, Account: d.ada.Account, Secret: atPurse.Secret}
	backup := d.skerry.Books.Clone()
	d.ada.Order(order.RevokeKey{Key: atHome.Secret.Key()})
	d.announce(d.Cure(2))
	d.Settle()

	d.recover(d.skerry, backup)
	_ = tries(atHome, d.ben)
	_ = tries(atPurse, d.cai)
	d.ends(99, 100, 100)
}

func TestACorrectionTellsAPurseOfNoKeyThatTheSameOrderStops(t *testing.T) {
	d := beforeDisaster(t)
	stolen := d.Secret("stolen")
	d.ada.Order(order.AddKey{Key: stolen.Key()})
	backup := d.skerry.Books.Clone()
	d.ada.Order(order.RevokeKey{Key: stolen.Key()})
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 50})
	d.Settle()
	thief := ledgertest.Member{Region: d.holm, Account: d.ada.In(d.holm).Account, Secret: stolen}

	d.holm.Unload(d.restore(d.skerry, backup))
	plan := d.plan(d.skerry)
	d.order(d.skerry, order.Reconcile{Exports: plan.Corrections, Stops: plan.Stops, Fence: d.skerry.Fence().Number}, ledger.Accepted)
	d.holm.Unload(d.skerry.Notices())
	controls := d.skerry.Stream(2, certificate.Controls)
	for index := certificate.Floor(1); index < d.skerry.Size(controls); index++ {
		d.holm.Unload([][]byte{d.skerry.Slice(d.holm, certificate.Controls, index, index+1)})
		if tries(thief, d.cai) == nil && thief.Balance() != 50 {
			t.Fatalf("the revoked key has emptied the purse after record %d", index-certificate.Floor(1))
		}
	}
	if got := d.ada.In(d.holm).Pay(d.cai, 1).Refusal; got != ledger.Accepted {
		t.Errorf("Ada's own payment from her purse got %s", got.Code())
	}
	d.Settle()
	d.ends(50, 100, 101)
}

func TestARollbackStopsNoKeyThatWasGivenBeforeTheTrusteesRestart(t *testing.T) {
	d := beforeDisaster(t)
	snapshot := d.skerry.Books.Clone()
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
	d.Settle()
	d.skerry.Restart(snapshot)
	thief := d.ada
	d.ada.Secret = d.Secret("new phone")
	d.skerry.AsRegistrars(order.Recover{Account: d.ada.Account, Key: d.ada.Secret.Key()})
	d.rollBack(d.skerry, d.skerry.Books)
	d.correct(d.skerry)

	_ = tries(thief, d.ben)
	d.ada.Pay(d.ben, 9)
	d.loadAdasPurse(1)
	_ = tries(thief.In(d.holm), d.cai)
	d.endsWithPurse(91, 109, 100)
}

// The first restore takes too old a backup, and the second takes the right one.
func TestALoadFromAHistoryThatHadForgottenAKeyDoesNotRevokeIt(t *testing.T) {
	d := beforeDisaster(t)
	older := d.skerry.Books.Clone()
	tablet := ledgertest.Member{Region: d.skerry, Account: d.ada.Account, Secret: d.Secret("tablet")}
	d.ada.Order(order.AddKey{Key: tablet.Secret.Key()})
	newer := d.skerry.Books.Clone()
	d.recover(d.skerry, older)
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
	d.Settle()

	d.recover(d.skerry, newer)
	if err := tries(tablet, d.ben); err != nil {
		t.Fatalf("the key that Ada never revoked cannot spend: %v", err)
	}
	d.ends(0, 200, 100) // The forgotten purse has come home.
}

func TestAKeyThatOnlyAHistoryBetweenTwoRestoresRevokedStaysRevoked(t *testing.T) {
	d := beforeDisaster(t)
	older := d.skerry.Books.Clone()
	tablet := ledgertest.Member{Region: d.skerry, Account: d.ada.Account, Secret: d.Secret("tablet")}
	d.ada.Order(order.AddKey{Key: tablet.Secret.Key()})
	newer := d.skerry.Books.Clone()
	d.recover(d.skerry, older)
	d.ada.Order(order.AddKey{Key: tablet.Secret.Key()})
	d.ada.Order(order.RevokeKey{Key: tablet.Secret.Key()})
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
	d.Settle()

	d.recover(d.skerry, newer)
	_ = tries(tablet, d.ben)
	d.ends(99, 100, 100)
}

func TestARevocationThatOvertookAFirstAllowanceIsRemembered(t *testing.T) {
	d := beforeDisaster(t)
	thief := ledgertest.Member{Region: d.skerry, Account: d.ada.Account, Secret: d.Secret("stolen")}
	d.ada.Order(order.AddKey{Key: thief.Secret.Key()})
	d.ada.Order(order.Standing{Region: 2, Cap: 1, Low: 1, High: 1})
	backup := d.skerry.Books.Clone()
	d.ada.Order(order.RevokeKey{Key: thief.Secret.Key()})
	last := d.skerry.Size(d.skerry.Stream(2, certificate.Controls))
	d.holm.Unload([][]byte{d.skerry.Slice(d.holm, certificate.Controls, last-1, last)})

	d.recover(d.skerry, backup)
	_ = tries(thief, d.ben)
	d.ends(99, 100, 100)
}

// The thief gives an order behind the fence, so that home tells the purse of his key before any stop is booked.
func TestARestoredHomeCannotGiveAPurseAKeyThatItHadNamedAsRevoked(t *testing.T) {
	d := beforeDisaster(t)
	thief := ledgertest.Member{Region: d.skerry, Account: d.ada.Account, Secret: d.Secret("stolen")}
	spare := d.Secret("spare").Key()
	d.ada.Order(order.AddKey{Key: thief.Secret.Key()})
	d.ada.Order(order.AddKey{Key: spare})
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 50})
	backup := d.skerry.Books.Clone()
	d.ada.Order(order.RevokeKey{Key: thief.Secret.Key()})
	d.holm.Unload(d.skerry.Load(d.holm, certificate.Controls))
	d.Settle()

	d.holm.Unload(d.restore(d.skerry, backup))
	thief.Order(order.RevokeKey{Key: spare})
	d.skerry.Sail(d.holm)
	_ = tries(ledgertest.Member{Region: d.holm, Account: d.ada.In(d.holm).Account, Secret: thief.Secret}, d.cai)
	d.correct(d.skerry)
	_ = tries(thief, d.ben)
	d.ends(50, 100, 100)
}

// His key is not among the first, so the row lets it go once he has filled that with readers, by another key of his.
func TestAThiefCannotPushHisRevocationOutOfTheRowBeforeAFirstLoad(t *testing.T) {
	d := beforeDisaster(t)
	readers := 0
	churn := func(count int) {
		for range count {
			readers++
			reader := d.Secret(fmt.Sprint("reader ", readers)).Key()
			d.ada.Order(order.AddKey{Key: reader, ReadOnly: true})
			d.ada.Order(order.RevokeKey{Key: reader})
		}
	}
	churn(certificate.MaxKeys)
	thief := ledgertest.Member{Region: d.skerry, Account: d.ada.Account, Secret: d.Secret("stolen")}
	d.ada.Order(order.AddKey{Key: thief.Secret.Key()})
	backup := d.skerry.Books.Clone()
	d.ada.Order(order.RevokeKey{Key: thief.Secret.Key()})
	churn(certificate.MaxKeysEver)
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
	d.Settle()
	d.ends(99, 100, 100)

	d.recover(d.skerry, backup)
	_ = tries(thief, d.ben)
	d.endsWithPurse(100, 100, 100)
}

func TestAForgottenPursesFreezeStopsNoStrangerWhoHasItsOwnersNumber(t *testing.T) {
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
	if got := stranger.Pay(d.cai, 10).Refusal; got != ledger.Accepted || len(d.deep(d.holm)) > 0 {
		t.Errorf("the stranger's payment got %s, and the audit finds %v", got.Code(), d.deep(d.holm))
	}
}

func TestACureForgetsWhichKeysAThiefNamedAsRevoked(t *testing.T) {
	d := beforeDisaster(t)
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
	d.Settle()
	truth := d.skerry.Books.Clone()
	d.skerry.AsRegistrars(order.Recover{Account: d.ada.Account, Key: d.Secret("thief").Key()})
	d.skerry.Sail(d.holm)
	d.skerry.Restart(truth)
	d.announce(d.Cure(1))
	d.Settle()

	d.recover(d.skerry, d.skerry.Books)
	d.ada.In(d.holm).Pay(d.cai, 1)
	d.ada.Pay(d.ben, 9)
	d.Settle()
	d.ends(90, 109, 101)
}

// No load was ever credited, so only the visitor change shows that the account has a purse.
func TestARevocationIsRememberedThoughItsHomeHasForgottenAPurseThatWasNeverLoaded(t *testing.T) {
	firsts := map[string]order.Body{
		"a load at sea": order.LoadPurse{Region: 2, Amount: 1},
		"an allowance":  order.Standing{Region: 2, Cap: 1, Low: 1, High: 1},
	}
	for name, first := range firsts {
		t.Run(name, func(t *testing.T) {
			d := beforeDisaster(t)
			thief := ledgertest.Member{Region: d.skerry, Account: d.ada.Account, Secret: d.Secret("stolen")}
			d.ada.Order(order.AddKey{Key: thief.Secret.Key()})
			backup := d.skerry.Books.Clone()
			newcomer := d.skerry.Member("newcomer", 1)
			newcomer.Order(first)
			d.skerry.AsRegistrars(order.Freeze{Account: newcomer.Account, Frozen: true})
			d.ada.Order(first)
			d.ada.Order(order.RevokeKey{Key: thief.Secret.Key()})
			d.holm.Unload(d.skerry.Load(d.holm, certificate.Controls))

			d.recover(d.skerry, backup)
			_ = tries(thief, d.ben)
			d.ada.Pay(d.ben, 9)
			d.Settle()
			d.ends(91, 109, 100)
		})
	}
}

func TestTheProofOfOnePurseStopsNoOtherAccount(t *testing.T) {
	d := beforeDisaster(t)
	backup := d.skerry.Books.Clone()
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
	d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true})
	d.holm.Unload(d.skerry.Load(d.holm, certificate.Controls))
	d.holm.Unload(d.restore(d.skerry, backup))
	lie, proofs, _ := d.holm.View.Confirm(d.Charter, ledger.Page{Peer: 1})
	lie.Purses = append(lie.Purses, certificate.PurseKeys{Home: d.ben.Account, Frozen: true})
	plan := d.planFrom(d.skerry, d.skerry.Confirm(d.holm), d.holm.Confirm(d.skerry), lie.Seal(d.Quorum(2, lie), proofs))
	if len(plan.Stops) != 1 || plan.Stops[0].Account != d.ada.Account {
		t.Errorf("only Ada has a purse there, and the plan has %+v", plan.Stops)
	}
}

func TestAKeyThatALoadNamedStaysRevokedThoughACapHeldTheLoad(t *testing.T) {
	d := beforeDisaster(t)
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 1})
	thief := ledgertest.Member{Region: d.skerry, Account: d.ada.Account, Secret: d.Secret("stolen")}
	d.ada.Order(order.AddKey{Key: thief.Secret.Key()})
	backup := d.skerry.Books.Clone()
	d.ada.Order(order.RevokeKey{Key: thief.Secret.Key()})
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 50})
	d.Settle()

	d.recover(d.skerry, backup)
	_ = tries(thief, d.ben)
	d.ada.Pay(d.ben, 9)
	d.Settle()
	d.ends(91, 109, 100)
}
