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

func TestALoadThatMisplacesItsKeysAmongTheChangesIsFound(t *testing.T) {
	for name, keysAsOf := range map[string]uint64{"before an earlier change": 0, "after a later one": 3, "beyond the stream": 100} {
		t.Run(name, func(t *testing.T) {
			d := beforeDisaster(t)
			d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
			d.ada.Order(order.AddKey{Key: d.Secret("tablet").Key()})
			d.ada.Order(order.AddKey{Key: d.Secret("laptop").Key()})
			d.ada.Order(order.LoadPurse{Region: 2, Amount: 40})
			if keysAsOf < 100 {
				d.ada.Order(order.RevokeKey{Key: d.Secret("laptop").Key()})
			}
			if found := d.deep(d.skerry); len(found) > 0 {
				t.Fatalf("the true books have findings: %v", found)
			}
			load, _ := d.skerry.View.Export(2, 1)
			forged := load.Record
			forged.KeysAsOf = keysAsOf
			rewrite(d.skerry.Books, load.Record.AppendLeaf(nil), forged.AppendLeaf(nil))
			d.finds(d.skerry, audit.UnorderedEntry)
		})
	}
}

func TestARecalledPurseComesHomeThoughItsExportIsStranded(t *testing.T) {
	for name, reloaded := range map[string]bool{"left empty": false, "loaded again": true} {
		t.Run(name, func(t *testing.T) {
			d := beforeDisaster(t)
			d.ada.Order(order.LoadPurse{Region: 2, Amount: 40})
			d.Settle()
			d.ada.Order(order.SendHome{Region: 2})
			d.holm.Unload(d.skerry.Load(d.holm, certificate.Controls))
			restart := [][]byte{d.NewGeneration(1)}
			d.skerry.Unload(restart)
			d.holm.Unload(restart)
			if reloaded {
				d.skerry.MarkReconciled()
				d.ada.Order(order.LoadPurse{Region: 2, Amount: 7})
				d.holm.Unload(d.skerry.Load(d.holm, certificate.Exports))
			}
			d.Settle()
			if reloaded {
				d.ends(93, 100, 100)
			} else {
				d.ends(100, 100, 100)
			}
		})
	}
}

// The backup holds a recall that waits for a thaw, and has forgotten that it was honoured.
func TestAThawBehindAFenceDoesNotSendAPurseHomeTwice(t *testing.T) {
	d := beforeDisaster(t)
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 40})
	d.Settle()
	thaw := order.Freeze{Account: d.ada.In(d.holm).Account}
	d.holm.AsRegistrars(order.Freeze{Account: thaw.Account, Frozen: true})
	d.ada.Order(order.SendHome{Region: 2})
	d.Settle()
	backup := d.holm.Books.Clone()
	d.holm.AsRegistrars(thaw)
	d.Settle()

	d.skerry.Unload(d.restore(d.holm, backup))
	if refusal := d.holm.AsRegistrars(thaw).Refusal; refusal != ledger.Accepted {
		t.Fatalf("the thaw got %s", refusal.Code())
	}
	d.holdsAndOwes("the purse, behind the fence,", d.ada.In(d.holm), 40, 0)
	d.correct(d.holm)
	d.ends(100, 100, 100)
}

func TestAStrandedRecallThatMetAFreezeIsSentAgainAtTheThaw(t *testing.T) {
	d := beforeDisaster(t)
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 40})
	d.Settle()
	d.ada.Order(order.SendHome{Region: 2})
	d.holm.Unload(d.skerry.Load(d.holm, certificate.Controls))
	purse := d.ada.In(d.holm).Account
	d.holm.AsRegistrars(order.Freeze{Account: purse, Frozen: true})
	restart := [][]byte{d.NewGeneration(1)}
	d.skerry.Unload(restart)
	d.holm.Unload(restart)
	d.Settle()
	d.skerry.MarkReconciled()
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 7})
	d.Settle()
	d.ends(53, 100, 100)

	d.holm.Restart(d.holm.Books)
	d.holm.AsRegistrars(order.Freeze{Account: purse})
	d.Settle()
	d.ends(93, 100, 100)
}

// misremembering are books that change the amount of a load that overtook a recall. That row
// is known by its value, which is the amount alone.
type misremembering struct {
	*ledgertest.Books
	amount, as byte
}

// recallTable is where the ledger keeps that.
const recallTable = 80

func (m misremembering) Put(t ledger.Table, key, value []byte) {
	if rest, ends := bytes.CutSuffix(value, []byte{m.amount}); ends && t == recallTable {
		value = append(slices.Clone(rest), m.as)
	}
	m.Books.Put(t, key, value)
}

func TestARecallThatLeavesMoreOrLessThanTheLaterLoadsIsFound(t *testing.T) {
	for _, left := range []byte{0, 26, 27, 28, 50} {
		d := beforeDisaster(t)
		d.ada.Order(order.LoadPurse{Region: 2, Amount: 40})
		d.Settle()
		d.ada.Order(order.SendHome{Region: 2})
		d.ada.Order(order.LoadPurse{Region: 2, Amount: 27})
		d.through(d.holm, misremembering{d.holm.Books, 27, left}, func() {
			d.holm.Unload(d.skerry.Load(d.holm, certificate.Exports, certificate.Controls))
		})
		if balance := d.ada.In(d.holm).Balance(); balance != charter.Amount(left) {
			t.Fatalf("the recall was to leave %d, and left %d", left, balance)
		}
		if found := d.deep(d.holm); (len(found) == 0) != (left == 27) {
			t.Errorf("a recall left %d of a later load of 27, and the findings are %v", left, found)
		}
	}
}
