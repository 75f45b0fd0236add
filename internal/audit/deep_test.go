package audit_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

func lastOf(books *ledgertest.Books, kind ledger.PostingKind) (last *ledger.Posting) {
	for i := range books.Events {
		if books.Events[i].Posting.Kind == kind {
			last = &books.Events[i].Posting
		}
	}
	return last
}

// repost writes a line again, with a running balance to match.
func repost(books *ledgertest.Books, p ledger.Posting) {
	p.Balance = books.Balance(p.Account) + p.Amount
	books.Post(&p)
}

func TestTheDeepAuditFindsTamperedBooks(t *testing.T) {
	for name, c := range map[string]struct {
		tamper func(n islands)
		want   audit.Code
	}{
		"a running balance": {func(n islands) { lastOf(n.skerry.Books, ledger.Exported).Balance++ }, audit.Unbalanced},
		"a second credit":   {func(n islands) { repost(n.holm.Books, *lastOf(n.holm.Books, ledger.Imported)) }, audit.DecidedTwice},
		"a second refund":   {func(n islands) { repost(n.skerry.Books, *lastOf(n.skerry.Books, ledger.Returned)) }, audit.NeverRefused},
		"a refund of what arrived": {func(n islands) {
			p := *lastOf(n.skerry.Books, ledger.Exported)
			p.Kind, p.Amount = ledger.Returned, -p.Amount
			repost(n.skerry.Books, p)
		}, audit.NeverRefused},
		"a credit from nowhere": {func(n islands) {
			p := *lastOf(n.holm.Books, ledger.Imported)
			p.Index = 9
			repost(n.holm.Books, p)
		}, audit.NeverExported},
		"a payment that nobody ordered": {func(n islands) {
			repost(n.skerry.Books, ledger.Posting{Account: n.ada.Account, Kind: ledger.Paid, Amount: -1})
			repost(n.skerry.Books, ledger.Posting{Kind: ledger.Received, Amount: 1})
		}, audit.UnorderedEntry},
		"an order signed by another member": {func(n islands) {
			last := &n.skerry.Books.Events[len(n.skerry.Books.Events)-2]
			last.Order, _ = last.Order.Sign(n.cai.Secret)
		}, audit.ForgedOrder},
		"a slice that its source never signed": {func(n islands) {
			stream := n.skerry.Stream(2, certificate.Exports)
			unsigned := n.skerry.Checkpoint(stream, 3)
			unsigned.Quorum[0].Bytes[0]++
			n.holm.Books.Kept[1] = n.skerry.Cut(unsigned, certificate.Interval{End: 3})[0]
		}, audit.ForgedCargo},
	} {
		n := trade()
		c.tamper(n)
		var found []audit.Finding
		for _, region := range n.Ledgers {
			report, _ := audit.Deep(t.Context(), n.Founding, region.Books)
			found = append(found, report.Findings...)
		}
		if !slices.Contains(codes(found), c.want) {
			t.Errorf("%s: the findings are %v, want %s", name, found, c.want)
		}
	}
}

// Only the node that receives an order checks its signature, so one lying node
// gets a forgery into all five ledgers.
func TestTheDeepAuditOfABackupFindsWhatALyingNodeLetIn(t *testing.T) {
	n := trade()
	kept, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "store", Charter: n.Founding, Region: 2, Memory: store.Tiny})
	if err != nil {
		t.Fatal(err)
	}
	defer kept.Close()
	theft := n.holm.Sign(n.cai.Account, order.Pay{To: n.ada.Address(), Amount: 70})
	forged, _ := theft.With(order.Signer{Key: n.cai.Secret.Key()})
	for index, c := range []struct {
		entries func(*ledger.Ledger)
		want    []audit.Code
	}{
		{n.replayHolm, nil},
		{func(l *ledger.Ledger) { l.Apply(n.Now, forged) }, []audit.Code{audit.ForgedOrder}},
	} {
		if err := kept.Apply(store.Position{Index: uint64(index + 1)}, c.entries); err != nil {
			t.Fatal(err)
		}
		report, err := audit.Backup(t.Context(), n.Founding, backupOf(t, kept), t.TempDir())
		if err != nil || !slices.Equal(codes(report.Findings), c.want) || report.Slices != 2 {
			t.Fatalf("the report is %+v, error %v; want findings %v", report, err, c.want)
		}
	}
}

func (n islands) replayHolm(l *ledger.Ledger) {
	l.AddEntropy(ledgertest.Entropy(n.holm.ID))
	for event := range n.holm.Books.History() {
		if event.Order != nil {
			l.Apply(n.Now, event.Order)
		}
	}
	for _, raw := range n.holm.Books.Kept {
		l.ApplySlice(n.Now, raw)
	}
}

func backupOf(t *testing.T, kept *store.Store) *bytes.Reader {
	t.Helper()
	snapshot, err := kept.Snapshot()
	if err != nil {
		t.Fatal(err)
	}
	defer snapshot.Close()
	var backup bytes.Buffer
	if _, err := snapshot.WriteTo(&backup); err != nil {
		t.Fatal(err)
	}
	return bytes.NewReader(backup.Bytes())
}

func TestTheDeepAuditAsksWhoHeldAKeyWhenItSigned(t *testing.T) {
	resign := func(region *ledgertest.Region, secret *charter.Secret) {
		last := &region.Books.Events[len(region.Books.Events)-1]
		last.Order, _ = last.Order.Sign(secret)
	}
	for name, story := range map[string]func(n islands, phone *charter.Secret){
		"before it was added": func(n islands, phone *charter.Secret) {
			n.ada.Pay(n.cai, 1)
			resign(n.skerry, phone)
			n.ada.Order(order.AddKey{Key: phone.Key()})
		},
		"after it was revoked": func(n islands, phone *charter.Secret) {
			n.ada.Order(order.AddKey{Key: phone.Key()})
			n.skerry.Order(n.ada.Account, order.RevokeKey{Key: phone.Key()}, phone)
			n.ada.Pay(n.cai, 1)
			resign(n.skerry, phone)
		},
		"after a recovery": func(n islands, phone *charter.Secret) {
			n.skerry.AsRegistrars(order.Recover{Account: n.ada.Account, Key: phone.Key()})
			n.skerry.Order(n.ada.Account, order.Pay{To: n.cai.Address(), Amount: 1}, phone)
			resign(n.skerry, n.ada.Secret)
		},
		"after its revocation reached a purse": func(n islands, phone *charter.Secret) {
			n.ada.Order(order.AddKey{Key: phone.Key()})
			n.ada.Order(order.LoadPurse{Region: 2, Amount: 5})
			n.Settle()
			n.holm.Order(n.ada.In(n.holm).Account, order.Pay{To: n.cai.Address(), Amount: 1}, phone)
			n.ada.Order(order.RevokeKey{Key: phone.Key()})
			n.Settle()
			n.ada.In(n.holm).Pay(n.cai, 1)
			resign(n.holm, phone)
		},
	} {
		n := trade()
		story(n, n.Secret("phone"))
		var found []audit.Finding
		for _, region := range n.Ledgers {
			report, _ := audit.Deep(t.Context(), n.Founding, region.Books)
			found = append(found, report.Findings...)
		}
		if !slices.Equal(codes(found), []audit.Code{audit.ForgedOrder}) {
			t.Errorf("%s: the findings are %v, want one forged order", name, found)
		}
	}
}

func TestTheDeepAuditAsksWhoHeldAnOfficeWhenItSigned(t *testing.T) {
	for name, c := range map[string]struct {
		forge func(before, after *ledger.Event, retired, appointed *charter.Secret)
		want  []audit.Code
	}{
		"each in their own term": {func(_, _ *ledger.Event, _, _ *charter.Secret) {}, nil},
		"before the appointment": {func(before, _ *ledger.Event, _, appointed *charter.Secret) {
			before.Order, _ = before.Order.Sign(appointed)
		}, []audit.Code{audit.ForgedOrder}},
		"after retiring": {func(_, after *ledger.Event, retired, _ *charter.Secret) {
			after.Order, _ = after.Order.Sign(retired)
		}, []audit.Code{audit.ForgedOrder}},
	} {
		n := trade()
		retired, appointed := n.skerry.Treasury().Secret, n.Secret("successor")
		spend := func(treasurer *charter.Secret) (event int) {
			n.skerry.Order(charter.Treasury, order.Pay{To: n.ada.Address(), Amount: charter.MaxAmount}, treasurer) // Refusals count too.
			return len(n.skerry.Books.Events) - 1
		}
		before, skerry := spend(retired), *n.Charter.Region(n.skerry.ID)
		skerry.Treasurers = []charter.Key{appointed.Key()}
		n.skerry.Unload([][]byte{n.Amend(skerry)})
		after := spend(appointed)
		c.forge(&n.skerry.Books.Events[before], &n.skerry.Books.Events[after], retired, appointed)
		if report, _ := audit.Deep(t.Context(), n.Founding, n.skerry.Books); !slices.Equal(codes(report.Findings), c.want) {
			t.Errorf("%s: the findings are %v, want %v", name, report.Findings, c.want)
		}
	}
}
