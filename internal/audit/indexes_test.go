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
		"caps": peer.Cap, "refunds": min(view.Refunded(account, 1, refundedLine), 1),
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
