package audit_test

import (
	"bytes"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// Most of these tests make the real ledger do wrong, by hiding from it what it must
// remember. So its rows, sums and statements all agree, as they would after a bug.

// forgetful are books that keep no receipt at hand, and so no id is ever used up.
type forgetful struct{ *ledgertest.Books }

func (forgetful) ReceiptUpTo(charter.AccountID, order.ID, int) (ledger.Receipt, *order.Signed, bool) {
	return ledger.Receipt{}, nil, false
}

func (forgetful) Used(charter.AccountID, order.ID) bool { return false }

// Get hides the ledger's own summaries of the treasury's orders, which are kept by id.
func (f forgetful) Get(t ledger.Table, key []byte) []byte {
	if t > ledger.TableBreaks[1] && len(key) == len(order.ID{}) {
		return nil
	}
	return f.Books.Get(t, key)
}

// blind are books in which a single row is never found, though scans see it.
type blind struct{ *ledgertest.Books }

func (b blind) Get(t ledger.Table, key []byte) []byte {
	if t < ledger.TableBreaks[0]+1 {
		return b.Books.Get(t, key)
	}
	return nil
}

// through runs a region's ledger on other books for a while.
func (d *disaster) through(region *ledgertest.Region, books ledger.Books, story func()) {
	opened, err := ledger.Open(books, d.Founding, region.ID, region.Books.Balances())
	if err != nil {
		d.Fatal(err)
	}
	opened.AddEntropy(ledger.Entropy{}) // Blind books have hidden what there was.
	region.Ledger = opened
	story()
	region.Restart(region.Books)
}

// swapOrder puts another order, truly signed, in the place of the last one.
func swapOrder(region *ledgertest.Region, change func(*order.Order), secrets ...*charter.Secret) {
	last := &region.Books.Events[len(region.Books.Events)-1]
	o := last.Order.Order
	change(&o)
	last.Order, _ = o.Sign(secrets...)
}

// rewrite replaces some bytes in every row that has them.
func rewrite(books *ledgertest.Books, old, new []byte) {
	for table := range ledger.Table(100) {
		rows := map[string][]byte{}
		for key, value := range books.Scan(table, nil, nil) {
			rows[string(key)] = bytes.ReplaceAll(value, old, new)
		}
		for key, value := range rows {
			books.Put(table, []byte(key), value)
		}
	}
}

func (d *disaster) finds(region *ledgertest.Region, want audit.Code) {
	d.Helper()
	if found := d.deep(region); !slices.Contains(codes(found), want) {
		d.Errorf("the findings are %v, want %s", found, want)
	}
}

func TestOneSignatureAppliedTwiceIsFoundHoweverManyPassesItTakes(t *testing.T) {
	for _, most := range []int{1 << 20, 4} {
		audit.KeepHashes(t, most)
		d := beforeDisaster(t)
		var orders []*order.Signed
		for range 30 {
			orders = append(orders, d.skerry.Sign(d.ada.Account, order.Pay{To: d.ben.Address(), Amount: 1}, d.ada.Secret))
		}
		d.through(d.skerry, forgetful{d.skerry.Books}, func() {
			for _, signed := range slices.Concat(orders, orders[:20]) {
				d.skerry.Submit(signed)
			}
		})
		if found := d.deep(d.skerry); !slices.Equal(codes(found), slices.Repeat([]audit.Code{audit.UsedTwice}, 20)) {
			t.Errorf("with room for %d hashes, the findings are %v", most, found)
		}
	}
}

func TestTheDeepAuditFindsWhatTheLedgerMustNeverDo(t *testing.T) {
	for name, c := range map[string]struct {
		wrong func(d *disaster)
		want  audit.Code
	}{
		"an issue number used twice": {func(d *disaster) {
			d.through(d.skerry, blind{d.skerry.Books}, func() { d.skerry.AsTrustees(order.Issue{Number: 1, Amount: 5}) })
		}, audit.UsedTwice},
		"an invitation used twice": {func(d *disaster) {
			invitation := d.Secret("invitation")
			d.skerry.AsRegistrars(order.Invite{Invitation: invitation.Key(), Name: "dee"})
			enrol(d.skerry, invitation, d.Secret("dee").Key())
			d.through(d.skerry, forgetful{d.skerry.Books}, func() { enrol(d.skerry, invitation, d.Secret("eve").Key()) })
		}, audit.UsedTwice},
		"refunds beyond their payment": {func(d *disaster) {
			d.ada.Pay(d.ben, 10)
			d.ben.Order(order.Refund{Posting: 2, Amount: 6})
			d.through(d.skerry, blind{d.skerry.Books}, func() { d.ben.Order(order.Refund{Posting: 2, Amount: 6}) })
		}, audit.ForbiddenOrder},
		"a revoked key added again": {func(d *disaster) {
			phone := d.Secret("phone").Key()
			d.ada.Order(order.AddKey{Key: phone})
			d.ada.Order(order.RevokeKey{Key: phone})
			d.through(d.skerry, blind{d.skerry.Books}, func() { d.ada.Order(order.AddKey{Key: phone}) })
		}, audit.ForbiddenOrder},
		"an older recovery undoing a newer": {func(d *disaster) {
			d.skerry.AsRegistrars(order.Recover{Account: d.ada.Account, Key: d.Secret("new").Key()})
			d.through(d.skerry, blind{d.skerry.Books}, func() {
				d.skerry.Order(charter.Treasury, order.Recover{Account: d.ada.Account, Key: d.Secret("lost").Key()}, d.Regions[1].Registrars...)
			})
		}, audit.ForbiddenOrder},
		"an order past its time": {func(d *disaster) {
			d.ada.Pay(d.ben, 10)
			swapOrder(d.skerry, func(o *order.Order) { o.NotAfter = d.Now - 1 }, d.ada.Secret)
		}, audit.ForbiddenOrder},
		"a payment by a frozen account": {func(d *disaster) {
			d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true})
			d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account})
			d.ada.Pay(d.ben, 10)
			events := d.skerry.Books.Events // The thaw's two move behind the payment's three.
			last := len(events) - 3
			copy(events[last-2:], slices.Concat(events[last:], events[last-2:last]))
		}, audit.ForbiddenOrder},
		"an enrolment's key given to an old account": {func(d *disaster) {
			invitation, eve := d.Secret("invitation"), d.Secret("eve")
			d.skerry.AsRegistrars(order.Invite{Invitation: invitation.Key(), Name: "ada"})
			enrol(d.skerry, invitation, eve.Key())
			d.skerry.Books.Events[len(d.skerry.Books.Events)-1].Receipt.Number = uint64(d.ada.Account)
			d.ada.Pay(d.ben, 100)
			swapOrder(d.skerry, func(*order.Order) {}, eve)
		}, audit.ForgedOrder},
		"money moved by two lines about keys": {func(d *disaster) {
			abroad, key := d.cai.Address(), d.Secret("any").Key().String()
			repost(d.skerry.Books, ledger.Posting{Account: d.ada.Account, Kind: ledger.KeyRevoked, Amount: -90, Counterparty: abroad, Memo: key})
			repost(d.skerry.Books, ledger.Posting{Account: d.ben.Account, Kind: ledger.KeyRevoked, Amount: 90, Counterparty: abroad, Memo: key})
		}, audit.UnorderedEntry},
		"a member's account given a key as if it were a purse": {func(d *disaster) {
			eve := d.Secret("eve")
			repost(d.skerry.Books, ledger.Posting{Account: d.ada.Account, Kind: ledger.KeyAdded, Counterparty: d.cai.Address(), Memo: eve.Key().String()})
			d.ada.Pay(d.ben, 100)
			swapOrder(d.skerry, func(*order.Order) {}, eve)
		}, audit.ForgedOrder},
		"a key slipped into a row, and not yet used": {func(d *disaster) {
			ada, eve := d.ada.Secret.Key(), d.Secret("eve").Key()
			rewrite(d.skerry.Books, ada[:], eve[:])
		}, audit.ForgedAccount},
		"a purse that no home asked for": {func(d *disaster) {
			d.cai.Order(order.Standing{Region: 1, Cap: 5, Low: 1, High: 5})
			d.holm.Sail(d.skerry)
			d.cai.Order(order.Cancel{Destination: 1, Index: d.cai.Pay(d.ada, 1).Number})
			d.skerry.Books.Kept[0] = d.holm.Slice(d.skerry, certificate.Controls, 2, 3)
		}, audit.ForgedAccount},
		"a purse given a key that its home never listed": {func(d *disaster) {
			d.cai.Order(order.LoadPurse{Region: 1, Amount: 50})
			d.Settle()
			eve := d.Secret("eve")
			added := *lastOf(d.skerry.Books, ledger.KeyAdded)
			added.Memo = eve.Key().String()
			repost(d.skerry.Books, added)
		}, audit.UnorderedEntry},
		"a purse spent by a key that home had dropped, with no line to say so": {func(d *disaster) {
			phone := d.Secret("phone")
			d.cai.Order(order.AddKey{Key: phone.Key()})
			d.cai.Order(order.LoadPurse{Region: 1, Amount: 50})
			d.Settle()
			d.cai.Order(order.RevokeKey{Key: phone.Key()})
			d.cai.Pay(d.ada, 1)
			d.Settle()
			d.cai.In(d.skerry).Pay(d.ben, 50)
			swapOrder(d.skerry, func(*order.Order) {}, phone)
			d.skerry.Books.Events = slices.DeleteFunc(d.skerry.Books.Events, func(e ledger.Event) bool { return e.Posting.Kind == ledger.KeyRevoked })
		}, audit.ForgedOrder},
		"a load sent abroad with a stranger's key": {func(d *disaster) {
			d.ada.Order(order.LoadPurse{Region: 2, Amount: 50})
			ada, eve := d.ada.Secret.Key(), d.Secret("eve").Key()
			rewrite(d.skerry.Books, ada[:], eve[:])
		}, audit.UnorderedEntry},
	} {
		t.Run(name, func(t *testing.T) {
			d := beforeDisaster(t)
			c.wrong(d)
			d.finds(d.skerry, c.want)
		})
	}
}

func TestABackupMustPassThroughTheStatementSignedBeforeIt(t *testing.T) {
	d := beforeDisaster(t)
	old := d.Open(1, d.skerry.Books.Clone())
	d.ada.Pay(d.cai, 10)
	stated := audit.Statements(d.Founding, d.skerry.Notices()).Regions[0].Statement
	d.ada.Pay(d.cai, 20)
	d.Settle()

	if report, _ := audit.Deep(t.Context(), d.Founding, d.skerry.Books, stated); len(report.Findings) > 0 || report.Statement < stated.Number {
		t.Errorf("on the true books, the report is %+v", report)
	}
	for range 2 {
		if found := d.deep(old, stated); !slices.Equal(codes(found), []audit.Code{audit.NotAsStated}) {
			t.Errorf("on other books, the findings are %v", found)
		}
		old.Order(d.ada.Account, order.Pay{To: d.cai.Address(), Amount: 5}, d.ada.Secret)
		old.Order(d.ada.Account, order.Pay{To: d.cai.Address(), Amount: 5}, d.ada.Secret) // The same sum, in other exports.
	}
}
