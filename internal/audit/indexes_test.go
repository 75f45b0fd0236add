package audit_test

import (
	"reflect"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// refundedLine is that of the payment of which Ada gives some back.
const refundedLine = 5

// routing is all that the test below may find changed, by what it is a record of.
func routing(books *ledgertest.Books, account charter.AccountID, revoked charter.Key) (records map[string]any) {
	defer func() { _ = recover() }() // A row that cannot be read is no danger.
	view := ledger.View{Reader: books}
	held := view.Indexes()
	var left charter.Amount
	for _, standing := range held.Standings {
		left += standing.Cap - standing.Granted
	}
	peer, _ := view.Peer(2)
	return map[string]any{
		"caps": []any{peer.Cap, view.CapOrder(2)}, "refunds": min(view.Refunded(account, 1, refundedLine, 0), 1),
		"purses here": held.Visitors, "forgotten numbers": held.Forgotten, "debts": held.Debts, "corrections": held.Corrected,
		"invitations": held.Invitations, "allowances": max(left, 20),
		"revocations": view.RevokedForEver(account, revoked), "purses abroad": len(view.Purses(account)),
	}
}

// Nobody signs a backup's rows, and "backup verify" is the deep audit. Its keeper tries each
// row with one byte raised, and without it, and keeps what would change where money goes.
func TestABackupWhoseIndexesWereDoctoredDoesNotVerify(t *testing.T) {
	d := beforeDisaster(t)
	revoked := d.Secret("stolen").Key()
	d.ada.Order(order.AddKey{Key: revoked})
	d.ada.Order(order.RevokeKey{Key: revoked})
	d.ada.Order(order.Standing{Region: 2, Cap: 30, Low: 5, High: 10})
	d.cai.Order(order.LoadPurse{Region: 1, Amount: 1})
	d.skerry.AsRegistrars(order.Invite{Invitation: charter.Key{7}, Name: "invited"})
	d.Settle()
	d.ben.Pay(d.ada, 1)
	if d.ada.Order(order.Refund{Posting: refundedLine, Amount: 1}).Refusal != ledger.Accepted {
		t.Fatal("Ada cannot refund that line")
	}
	d.skerry.AsTrustees(order.SetCap{Source: 2, Cap: 1000})
	backup := d.skerry.Books.Clone()
	d.cai.Pay(d.skerry.Member("newcomer", 0), 8)
	d.ada.Pay(d.ben, 20)
	d.ben.Pay(d.cai, 120)
	d.Settle()
	d.recover(d.skerry, backup)
	d.ends(90, 0, 211)

	truth := routing(d.skerry.Books, d.ada.Account, revoked)
	tried := map[string]bool{}
	try := func(doctor func(*ledgertest.Books)) {
		books := d.skerry.Books.Clone()
		doctor(books)
		for name, record := range routing(books, d.ada.Account, revoked) {
			if reflect.DeepEqual(record, truth[name]) {
				continue
			}
			tried[name] = true
			if report, _ := audit.Deep(t.Context(), d.Founding, books); len(report.Findings) == 0 {
				t.Errorf("a backup verifies whose %s are %v, and not %v", name, record, truth[name])
			}
		}
	}
	for table := ledger.TableBreaks[0] + 1; table < 100; table++ {
		for key, value := range d.skerry.Books.Scan(table, nil, nil) {
			try(func(books *ledgertest.Books) { books.Delete(table, key) })
			for at := range min(len(value), 100) {
				changed := slices.Clone(value)
				changed[at]++
				try(func(books *ledgertest.Books) { books.Put(table, key, changed) })
			}
		}
	}
	if len(tried) != len(truth) {
		t.Errorf("only these were doctored: %v", tried)
	}
}

// verifiesWith reports whether the deep audit passes books with one row put in.
func (d *disaster) verifiesWith(region *ledgertest.Region, table ledger.Table, key, value []byte) bool {
	books := region.Books.Clone()
	books.Put(table, key, value)
	report, _ := audit.Deep(d.Context(), d.Founding, books)
	return len(report.Findings) == 0
}

// changedRows visits the rows of one set of books that another lacks, or has otherwise.
func changedRows(was, is *ledgertest.Books, each func(table ledger.Table, key, value []byte)) {
	for table := ledger.TableBreaks[0] + 1; table < 100; table++ {
		for key, value := range is.Scan(table, nil, nil) {
			if !slices.Equal(was.Get(table, key), value) {
				each(table, key, value)
			}
		}
	}
}

// The keeper rehearses the restore, and copies into the backup the row which says that the stop has been made.
func TestABackupThatWouldExcuseAnAccountFromItsStopDoesNotVerify(t *testing.T) {
	for _, stoppedBefore := range []bool{false, true} {
		d := beforeDisaster(t)
		d.secondKey()
		stop := order.Reconcile{Stops: []order.Stop{{Peer: 2, Account: d.ada.Account}}}
		if stoppedBefore {
			d.recover(d.skerry, d.skerry.Books)
			d.order(d.skerry, stop, ledger.Accepted)
		}
		d.ends(99, 100, 100)
		backup := d.skerry.Books.Clone()
		d.recover(d.skerry, backup)
		restored := d.skerry.Books.Clone()
		d.order(d.skerry, stop, ledger.Accepted)
		rehearsal := d.skerry.Books.Clone()
		d.skerry.Restart(backup)

		tried := 0
		changedRows(restored, rehearsal, func(table ledger.Table, key, value []byte) {
			doctored := restored.Clone()
			doctored.Put(table, key, value)
			page, _, _ := ledger.View{Reader: doctored}.Confirm(d.Charter, ledger.Page{Peer: 2, Outward: true})
			if !page.Purses[0].Stopped {
				return
			}
			tried++
			if d.verifiesWith(d.skerry, table, key, value) {
				t.Error("the backup verifies, and a restore from it would make no stop of Ada's account")
			}
		})
		if tried != 1 {
			t.Errorf("%d rows keep an account out of a confirmation", tried)
		}
	}
}

// A store finds an account's balance by the row that gives its drawn number a slot.
func TestABackupThatGivesADrawnNumberAnothersSlotDoesNotVerify(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewDrawing(2, 1))
	drawn := d.holm.Member("drawn", 0).Account
	tried := 0
	for table := ledger.TableBreaks[1]; table < 100; table++ {
		for key := range d.holm.Books.Scan(table, nil, nil) {
			books := d.holm.Books.Clone()
			books.Put(table, key, []byte{byte(d.cai.Account)})
			if slot, _ := (ledger.View{Reader: books}).Slot(drawn); slot == d.holm.Slot(drawn) {
				continue
			}
			tried++
			if report, _ := audit.Deep(t.Context(), d.Founding, books); len(report.Findings) == 0 {
				t.Error("a backup verifies in which the new account has Cai's slot")
			}
		}
	}
	if tried != 1 {
		t.Errorf("%d rows give the number a slot", tried)
	}
}

// The keeper would have a restore of Skerry revive Ada's stolen key, or revoke her good one.
func TestABackupThatMisstatesWhichKeysAPursesHomeRevokedDoesNotVerify(t *testing.T) {
	d := beforeDisaster(t)
	stolen := d.Secret("stolen").Key()
	d.ada.Order(order.AddKey{Key: stolen})
	d.ada.Order(order.RevokeKey{Key: stolen})
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
	d.Settle()
	d.ends(99, 100, 100)

	d.doctorEachRow(d.holm, func(view ledger.View) any { return view.Indexes().NamedKeys })
}

// These decide which revocations stand, and whose spending is repaid as a thief's.
func TestABackupThatMisstatesWhenAPeerWasRestoredOrRobbedDoesNotVerify(t *testing.T) {
	d := beforeDisaster(t)
	d.announce(d.Cure(1))
	d.recover(d.skerry, d.skerry.Books)
	d.ends(100, 100, 100)

	for bound := range 3 {
		d.doctorEachRow(d.holm, func(view ledger.View) any {
			peer, _ := view.Peer(d.skerry.ID)
			forgot, robbed, doubted := peer.Past()
			return [...]uint64{forgot, robbed, doubted}[bound]
		})
	}
}

// doctorEachRow drops each row, copies it under the next key, and changes each byte. The
// audit must find every change to what read returns.
func (d *disaster) doctorEachRow(region *ledgertest.Region, read func(ledger.View) any) {
	d.Helper()
	truth := read(region.View)
	changes := func(books *ledgertest.Books) bool {
		defer func() { _ = recover() }() // A row that cannot be read is no danger.
		return !reflect.DeepEqual(read(ledger.View{Reader: books}), truth)
	}
	tried := 0
	try := func(doctor func(*ledgertest.Books)) {
		books := region.Books.Clone()
		doctor(books)
		if !changes(books) {
			return
		}
		tried++
		if report, _ := audit.Deep(d.Context(), d.Founding, books); len(report.Findings) == 0 {
			d.Errorf("a backup verifies that has %v, and not %v", read(ledger.View{Reader: books}), truth)
		}
	}
	changedRows(ledgertest.New(2).Ledgers[1].Books, region.Books, func(table ledger.Table, key, value []byte) {
		next := slices.Clone(key)
		next[len(next)-1]++
		try(func(books *ledgertest.Books) { books.Delete(table, key) })
		try(func(books *ledgertest.Books) { books.Put(table, next, value) })
		for at := range min(len(value), 200) {
			changed := slices.Clone(value)
			changed[at] ^= 1
			try(func(books *ledgertest.Books) { books.Put(table, key, changed) })
		}
	})
	if tried < 2 {
		d.Errorf("only %d changes were tried", tried)
	}
}

// These decide whether a sale is paid again, and whether a thief's payment of it is repaid.
func TestABackupThatMisstatesWhichSalesArePaidDoesNotVerify(t *testing.T) {
	d, purse := atCaisTill(t)
	backup := d.holm.Books.Clone()
	d.paySale(d.ada, 0)
	d.Settle()
	d.skerry.Unload(d.restore(d.holm, backup))
	d.order(d.holm, order.Reconcile{Fence: d.holm.Fence().Number}, ledger.Accepted)
	d.Settle()
	d.paySale(purse, 1)
	d.correct(d.holm)
	d.ends(45, 100, 115)

	d.doctorEachRow(d.holm, func(view ledger.View) any {
		paid, givenBack := view.Sales()
		return []any{paid, givenBack, view.LastPayment(d.holm.ID, ledger.Sale{Home: d.ada.Address(), Payee: d.cai.Account, Amount: 15, Name: 1 << 56})}
	})
}

// The keeper would have a theft go unrepaid, or be repaid though the member has the money.
func TestABackupThatMisstatesWhatAPursePaidToItsMembersOtherPurseDoesNotVerify(t *testing.T) {
	d := goOnFrom(t, "one of her purses has paid another")
	if found := d.deep(d.holm); len(found) > 0 {
		t.Fatalf("the true books have findings: %v", found)
	}

	d.doctorEachRow(d.holm, func(view ledger.View) any { return view.OwnPursePayments() })
}

// The place of the cure among a purse's lines decides whose spending is offered as a thief's.
func TestABackupThatMovesTheCureAmongAPursesLinesDoesNotVerify(t *testing.T) {
	d, hers, _ := robbedAtLevel1(t, "a thief spent 7 before the cure, and she spent 20 after it")
	if found := d.deep(d.holm); len(found) > 0 {
		t.Fatalf("the true books have findings: %v", found)
	}
	d.doctorEachRow(d.holm, func(view ledger.View) any {
		purse, _ := view.Account(hers.Account)
		_, lines := view.CureOf(&purse)
		var spent charter.Amount
		for _, line := range d.holm.Books.Postings(hers.Account) {
			if line.Seq <= lines && line.Kind == ledger.Paid {
				spent -= line.Amount
			}
		}
		return spent
	})
}
