package audit_test

import (
	"errors"
	"flag"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/audit/audittest"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func (d *disaster) follow(auditor *audittest.Auditor, region *ledgertest.Region) *audittest.Auditor {
	d.Helper()
	if err := auditor.Follow(d.Founding, region.Books, false); err != nil {
		d.Fatal(err)
	}
	return auditor
}

func (d *disaster) checkpointOf(region *ledgertest.Region) *audittest.Auditor {
	return d.follow(new(audittest.Auditor), region)
}

var doctorStride = flag.Int("doctor-stride", 61, "change one byte in so many, of the rows that an audit carries on with")

// This holds a new rule to the premises: if it judges an old line by a row, that row cannot be changed unseen.
func TestEveryDoctoredRowThatAWholeAuditFindsStopsOneThatCarriesOn(t *testing.T) {
	t.Parallel()
	d, _ := everything(t)
	d.ada.Pay(d.holm.Treasury(), 1) // It is pending at the checkpoint.
	for _, region := range d.Ledgers {
		auditor, found := d.checkpointOf(region), 0
		passes := func(run func() (audit.DeepReport, error)) bool {
			defer func() { _ = recover() }() // A row that cannot be read is no danger.
			report, err := run()
			return err == nil && len(report.Findings) == 0
		}
		try := func(table ledger.Table, key, value []byte) {
			books := region.Books.Clone()
			if books.Delete(table, key); value != nil {
				books.Put(table, key, value)
			}
			if !passes(func() (audit.DeepReport, error) {
				report, _, err := auditor.CarryOn(d.Founding, books)
				return report, err
			}) {
				found++
			} else if !passes(func() (audit.DeepReport, error) { return audit.Deep(t.Context(), d.Founding, books) }) {
				t.Errorf("region %d passes with row %x of table %d as %x, and not %x", region.ID, key, table, value, region.Books.Get(table, key))
			}
		}
		changedRows(new(ledgertest.Books), region.Books, func(table ledger.Table, key, value []byte) {
			try(table, key, nil)
			if next := slices.Clone(key); len(next) > 0 {
				next[len(next)-1]++
				try(table, next, value)
			}
			for at := found % *doctorStride; at < len(value); at += *doctorStride {
				changed := slices.Clone(value)
				changed[at] ^= 1
				try(table, key, changed)
			}
		})
		if found < 100 {
			t.Errorf("only %d changes were found in region %d", found, region.ID)
		}
	}
}

func TestAnAuditThatCarriesOnHoldsNewLinesToOldOnes(t *testing.T) {
	// again writes one of Skerry's orders and its two lines into the history once more.
	again := func(d *disaster, kind order.Kind, change func(*order.Signed) *order.Signed) {
		events := d.skerry.Books.Events
		at := slices.IndexFunc(events, func(e ledger.Event) bool {
			return e.Order != nil && e.Order.Account == d.ben.Account && e.Order.Body.Kind() == kind
		})
		signed, receipt := change(events[at].Order), events[at].Receipt
		for _, event := range events[at-2 : at] {
			event.Posting.Order = signed.ID
			repost(d.skerry.Books, event.Posting)
		}
		d.skerry.Books.PutReceipt(signed, receipt)
	}
	for name, c := range map[string]struct {
		tamper func(*disaster)
		want   audit.Code
	}{
		"an old id": {func(d *disaster) { again(d, order.KindRefund, func(s *order.Signed) *order.Signed { return s }) }, audit.UsedTwice},
		"refunds beyond the payment": {func(d *disaster) {
			for range 4 {
				again(d, order.KindRefund, func(s *order.Signed) *order.Signed { return d.skerry.Sign(s.Account, s.Body, d.ben.Secret) })
			}
		}, audit.ForbiddenOrder},
		"a second credit": {func(d *disaster) { repost(d.holm.Books, *lastOf(d.holm.Books, ledger.Imported)) }, audit.DecidedTwice},
		"a second return": {func(d *disaster) { repost(d.skerry.Books, *lastOf(d.skerry.Books, ledger.Returned)) }, audit.NeverRefused},
		"a credit of what was refused": {func(d *disaster) {
			credit, returned := *lastOf(d.holm.Books, ledger.Imported), lastOf(d.skerry.Books, ledger.Returned)
			credit.Index, credit.Amount, credit.Memo = returned.Index, returned.Amount, returned.Memo
			repost(d.holm.Books, credit)
		}, audit.DecidedTwice},
	} {
		t.Run(name, func(t *testing.T) {
			d, _ := everything(t)
			skerrys, holms := d.checkpointOf(d.skerry), d.checkpointOf(d.holm)
			c.tamper(d)
			d.follow(skerrys, d.skerry)
			d.follow(holms, d.holm)
			if found := append(d.deep(d.skerry), d.deep(d.holm)...); !slices.Contains(codes(found), c.want) {
				t.Errorf("the findings are %v, want %s", found, c.want)
			}
		})
	}
}

func TestAnAuditThatCarriesOnReadsNoOldPaymentOrShelvedRecord(t *testing.T) {
	d := beforeDisaster(t)
	skerrys, holms := d.checkpointOf(d.skerry), d.checkpointOf(d.holm)
	step := func(receipt ledger.Receipt) {
		t.Helper()
		if receipt.Refusal != ledger.Accepted {
			t.Fatal(receipt.Refusal.Code())
		}
		for range 2 {
			d.follow(skerrys, d.skerry)
			d.follow(holms, d.holm)
			d.Settle()
		}
	}
	step(d.ada.Pay(d.ben, 2))
	step(d.ada.Pay(d.cai, 2))
	bens, cais := d.skerry.Books.Posted(d.ben.Account), d.holm.Books.Posted(d.cai.Account)
	for range 2 {
		for range 40 {
			d.ada.Pay(d.cai, 1)
			d.Settle()
			d.cai.Pay(d.ada, 1)
		}
		step(d.ada.Pay(d.cai, 1))
	}
	if d.skerry.View.FirstUnshelved(2, 0) == 0 || d.skerry.View.FirstUnshelved(2, 1) == 0 {
		t.Fatal("some stream has nothing shelved")
	}
	step(d.ben.Order(order.Refund{Posting: bens, Amount: 1}))
	step(d.cai.Order(order.Refund{Posting: cais, Amount: 1}))
	step(d.holm.AsTrustees(order.SetCap{Source: 1, Cap: 1}))
	had := d.cai.Balance()
	step(d.ada.Pay(d.cai, 5))
	if d.cai.Balance() != had {
		t.Fatal("the payment did not wait under the cap")
	}
	step(d.holm.AsTrustees(order.SetCap{Source: 1, Cap: 50}))
	if found := append(d.deep(d.skerry), d.deep(d.holm)...); len(found) > 0 || d.cai.Balance() != had+5 {
		t.Errorf("Cai has gained %d, and the findings are %v", d.cai.Balance()-had, found)
	}
}

func TestAnotherRegionsOrNetworksCheckpointIsOfNoUse(t *testing.T) {
	d := beforeDisaster(t)
	auditor, other := d.checkpointOf(d.skerry), ledgertest.New(3)
	if _, _, err := auditor.CarryOn(d.Founding, d.holm.Books); !errors.As(err, new(audit.Unusable)) {
		t.Errorf("in another region the error is %v", err)
	}
	if _, _, err := auditor.CarryOn(other.Founding, d.skerry.Books); !errors.As(err, new(audit.Unusable)) {
		t.Errorf("under another charter the error is %v", err)
	}
}

func TestAnAuditThatCarriesOnKnowsWhatPaidASaleBefore(t *testing.T) {
	d, purse := atCaisTill(t)
	d.paySale(d.ada, 0)
	d.Settle()
	auditor := d.checkpointOf(d.holm)
	d.cai.Order(order.Refund{Posting: d.holm.Books.Posted(d.cai.Account), Amount: 15})
	if refusal := d.paySale(purse, 1); refusal != ledger.Accepted {
		t.Fatal(refusal.Code())
	}
	d.follow(auditor, d.holm)
}

func TestAnExportThatIsDeliveredAfterACheckpointMakesRoomUnderItsCap(t *testing.T) {
	d := beforeDisaster(t)
	d.holm.AsTrustees(order.SetCap{Source: 1, Cap: 1})
	had := d.cai.Balance()
	d.cai.Pay(d.ada, 20)
	auditor := d.checkpointOf(d.holm)
	d.Settle()
	d.ada.Pay(d.cai, 20)
	d.Settle()
	if d.follow(auditor, d.holm); d.cai.Balance() != had {
		t.Errorf("Cai has %d, and had %d", d.cai.Balance(), had)
	}
}

func TestARecallThatComesAfterACheckpointLeavesALaterLoadThatCameBefore(t *testing.T) {
	d := beforeDisaster(t)
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 10})
	d.Settle()
	d.ada.Order(order.SendHome{Region: 2})
	d.Now += 1000
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 7})
	d.holm.Unload(d.skerry.Load(d.holm, certificate.Exports))
	auditor := d.checkpointOf(d.holm)
	both := d.ada.In(d.holm).Balance()
	d.Settle()
	if d.follow(auditor, d.holm); both != 17 || d.ada.In(d.holm).Balance() != 7 {
		t.Errorf("the purse held %d, and then %d", both, d.ada.In(d.holm).Balance())
	}
}
