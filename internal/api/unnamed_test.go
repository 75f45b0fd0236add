package api

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/replica/replicatest"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

func TestARefundsLineIsTheSameWithoutItsPaymentsVolume(t *testing.T) {
	network, r, key := replicatest.Network, replicatest.Lone(t), charter.NewSecret()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	open := order.Open{Members: []order.Member{{Key: key.Key(), Name: "Ada"}}}
	check(replicatest.ApplyNext(r, replica.ProposeOrders(replicatest.InTreasury(3, open, network.Regions[1].Registrars[0]))))
	ada := charter.Address{Region: 1}
	check(r.View(func(view *store.View) error { ada.Account = view.AccountsOf(key.Key(), 1)[0]; return nil }))
	check(replicatest.ApplyNext(r, replica.ProposeOrders(replicatest.InTreasury(4, order.Pay{To: ada, Amount: 9}, network.Regions[1].Treasurer))))
	check(replicatest.ApplyNext(r, replica.ProposeCloseVolume(1)))
	refund, err := order.Order{Network: network.Charter.Network, Region: 1, Account: ada.Account, ID: order.ID{5}, Body: order.Refund{Posting: 1, Amount: 2}}.Sign(key)
	check(err)
	proposal, next := replica.ProposeOrders(refund), r.Store.Applied().Index+1
	results, err := r.Apply(consensus.Run{Entries: []consensus.Entry{{Index: next, Proposals: [][]byte{proposal}}}, Index: next})
	check(err)
	proposal, err = r.WithExhibits(proposal, replica.WantedBy(results[0])) // Its payment is in a closed volume.
	check(err)
	check(replicatest.ApplyNext(r, proposal))

	// Each read is as a node's first, which remembers no answer.
	read := func(asBeforeLevel4 bool) (meaning client.Meaning) {
		check(r.View(func(view *store.View) error {
			reader := glosser{here: 1, network: network.Charter, view: view, refunds: refundReader{lines: view, known: new(memory[refundKey, client.About])}}
			line := view.After(charter.Treasury, view.Postings(charter.Treasury)-1, 1)[0]
			if asBeforeLevel4 {
				line.Explained, line.Note = false, ""
			}
			meaning = reader.gloss(&line).Meaning
			return nil
		}))
		return meaning
	}
	whole := read(false)
	if old := read(true); whole.About.Amount != 9 || old != whole {
		t.Fatalf("with all history, the refund means %+v, and an older one %+v", whole, old)
	}
	check(r.Store.DropVolume(1))
	if meaning := read(false); meaning != whole {
		t.Errorf("without the volume, the refund means %+v, and not %+v", meaning, whole)
	}
	if old := read(true); old != (client.Meaning{Purpose: client.PurposeRefund, Incomplete: true}) {
		t.Errorf("without the volume, an older refund means %+v", old)
	}
}
