package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/audit"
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
