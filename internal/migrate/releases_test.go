package migrate_test

import (
	"crypto/sha256"
	"encoding/json"
	"path/filepath"
	"reflect"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

func TestANetworkOfTheFirstReleaseGoesOnWhole(t *testing.T)  { goesOnWhole(t, "59ff19d") }
func TestANetworkOfTheSecondReleaseGoesOnWhole(t *testing.T) { goesOnWhole(t, "e59a708") }

func goesOnWhole(t *testing.T, release string) {
	n := oldNetwork(t, release)
	n.migrate()
	n.Members["robbed's purse"].Secret = n.Secrets["new phone"]
	here, there := n.Regions[0], n.Regions[1]
	n.keepsEveryLineAndReceipt()

	// The old cap holds the two large payments still, and an old name cancels one of them.
	must(n.send("payer", order.Cancel{Destination: there.ID, Index: n.Exports["regretted"].Index}))(t)
	n.refused("already_settled", "payer", order.Cancel{Destination: there.ID, Index: n.Exports["credited"].Index})
	payer, account := n.as("payer")
	if held := must(payer.Export(n.ctx, account, n.Exports["held"]))(t); held.State != client.ExportPending {
		t.Errorf("an export beyond the old cap is %s", held.State)
	}
	n.awaitState("regretted", client.ExportRefunded)
	check(t, there.Cap(n.ctx, here, 10_000))

	n.await(map[string]charter.Amount{
		"payer":     1000 - 50 + 20 - 100 + 30 - 7 - 200 - 13 + 25 - 1,
		"trader":    1000 + 100 - 30 + 7 + 200 + 13 - 25 + 45,
		"grocer":    1000 + 50 - 20 + 9 + 1,
		"traveller": 895, "traveller's purse": 96,
		"recaller": 1000, "recaller's purse": 0,
		"frozen": 896, "frozen's purse": 104,
		"robbed": 900, "robbed's purse": 100,
	})
	for name, state := range map[string]string{
		"delivered": client.ExportImported, "credited": client.ExportImported, "held": client.ExportImported, "unsent": client.ExportImported,
		"refused": client.ExportRefunded, "refused there": client.ExportRefunded, "cancelled": client.ExportRefunded,
	} {
		n.awaitState(name, state)
	}
	if _, err := payer.Refusal(n.ctx, account, n.Exports["refused"]); client.CodeOf(err) != client.CodeNotFound {
		t.Errorf("asking for an old refusal: %v", err)
	}
	n.keepsItsRules()
	n.paysNoSaleAgain()

	n.run(n.Binary, "--dir", n.dir, "--timeout", "2m", "audit", "--settled", "--wait")
	for _, region := range n.Regions {
		n.run(n.Binary, "--dir", n.dir, "--timeout", "2m", "audit", "--deep", "--wait", "--as", region.Name+"-operator")
	}
}

func (n *network) awaitState(export string, want string) {
	n.Helper()
	payer, account := n.as("payer")
	for must(payer.Export(n.ctx, account, n.Exports[export]))(n.T).State != want {
	}
}

func (n *network) keepsEveryLineAndReceipt() {
	retried := 0
	for _, old := range n.Orders {
		signed, err := order.Parse(old.Signed)
		if err != nil {
			continue // The first release's recoveries and freezes had another form.
		}
		retried++
		sender, want := n.Regions[signed.Region-1].Client(), old.Receipt
		want.Replayed, want.Balance, want.BalanceWithheld = true, 0, true
		for _, m := range n.Members {
			if m.Secret.Key() == signed.Keys()[0] {
				sender, want.Balance, want.BalanceWithheld = sender.As(m.Secret), old.Receipt.Balance, false
			}
		}
		if receipt, _ := sender.Submit(n.ctx, signed); !reflect.DeepEqual(receipt, want) {
			n.Errorf("a retry of a %s got %+v, and the first answer was %+v", signed.Body.Kind(), receipt, old.Receipt)
		}
	}
	if retried < len(n.Orders)-2 {
		n.Errorf("only %d of %d old orders can be retried", retried, len(n.Orders))
	}
	for name, m := range n.Members {
		c, account := n.as(name)
		lines := must(c.History(n.ctx, account, client.HistoryQuery{Before: uint64(len(m.Lines)) + 1}))(n.T).Lines
		for i := range lines {
			lines[i].History, lines[i].Name, lines[i].Meaning = "", "", client.Meaning{} // The old releases had none of these.
			if lines[i].Kind == "exported" || lines[i].Kind == "returned" {              // Nor did these say what they refund.
				lines[i].Refunds = 0
			}
		}
		if len(lines) == 0 || !reflect.DeepEqual(lines, m.Lines) {
			n.Errorf("the history of %s is\n%+v\nand was\n%+v", name, lines, m.Lines)
		}
	}
}

func (n *network) keepsItsRules() {
	here, there := n.Regions[0], n.Regions[1]
	grocer, trader := n.Members["grocer"].Address, n.Members["trader"].Address

	// Refunds count what was given back before.
	n.refused("refund_too_large", "grocer", order.Refund{Posting: 2, Amount: 31})
	must(n.send("grocer", order.Refund{Posting: 2, Amount: 30}))(n.T)
	n.refused("refund_too_large", "trader", order.Refund{Posting: 2, Amount: 46})
	must(n.send("trader", order.Refund{Posting: 2, Amount: 45}))(n.T)

	// What was taken away stays so, though word of it never reached the purse.
	n.refused("account_frozen", "frozen", order.Pay{To: grocer, Amount: 1})
	n.refused("account_frozen", "frozen's purse", order.Pay{To: trader, Amount: 1})
	n.Members["thief"] = &member{Address: n.Members["robbed's purse"].Address, Secret: n.Secrets["stolen phone"]}
	n.Members["finder"] = &member{Address: n.Members["recovered"].Address, Secret: n.Secrets["lost phone"]}
	n.refused(client.CodeNotEntitled, "thief", order.Pay{To: trader, Amount: 1})
	n.refused(client.CodeNotEntitled, "finder", order.Pay{To: grocer, Amount: 1})
	must(n.send("robbed's purse", order.Pay{To: trader, Amount: 1}))(n.T)

	// A purse takes a new key and a new load, and goes home.
	phone := charter.NewSecret()
	must(n.send("traveller", order.AddKey{Key: phone.Key()}))(n.T)
	must(n.send("traveller", order.LoadPurse{Region: there.ID, Amount: 4}))(n.T)
	n.await(map[string]charter.Amount{"traveller's purse": 100})
	n.Members["traveller's purse"].Secret = phone
	must(n.send("traveller's purse", order.Pay{To: trader, Amount: 10}))(n.T)
	must(n.send("traveller", order.SendHome{Region: there.ID}))(n.T)
	n.await(map[string]charter.Amount{"traveller": 981, "traveller's purse": 0})

	// An allowance goes on to its old cap, and no further.
	n.await(map[string]charter.Amount{"saver's purse": 50})
	must(n.send("saver's purse", order.Pay{To: trader, Amount: 50}))(n.T)
	n.await(map[string]charter.Amount{"saver's purse": 25, "saver": 880})

	for name, want := range map[string]client.Code{"unused invitation": "", "used invitation": "invitation_used", "withdrawn invitation": "invitation_ended"} {
		invitation := n.Secrets[name]
		_, err := here.Client().As(invitation).Send(n.ctx, charter.Treasury, order.EnrolID(invitation.Key()), order.Enrol{Key: charter.NewSecret().Key()})
		if client.CodeOf(err) != want {
			n.Errorf("enrolling by the %s: %v", name, err)
		}
	}
	_, err := here.Client().As(n.Trustees[0]).Send(n.ctx, charter.Treasury, order.NewID(), order.Issue{Number: 1, Amount: 5}, n.Trustees[1])
	if client.CodeOf(err) != "already_issued" {
		n.Errorf("issuing under an old number: %v", err)
	}
}

// scan pays a till's link as today's wallet does.
func (n *network) scan(payer, payee string, amount charter.Amount, memo string) error {
	to, id := n.Members[payee].Address, order.NewID()
	sale := sha256.Sum256(must(json.Marshal([]any{"islandline sale", to.Region, to.Account, amount, memo, memo[len(memo)-8:]}))(n.T))
	copy(id[:], "sale"+string(sale[:8]))
	c, account := n.as(payer)
	signed := must(order.Order{
		Network: n.Charter.Network, Region: n.Members[payer].Address.Region, Generation: n.Charter.Region(n.Members[payer].Address.Region).Generation,
		Account: account, ID: id, Body: order.Pay{To: to, Amount: amount, Memo: memo},
	}.Sign(n.Members[payer].Secret))(n.T)
	_, err := c.Submit(n.ctx, signed)
	return err
}

func (n *network) paysNoSaleAgain() {
	paid := map[string]charter.Amount{"shopper": 900 - 1 - 2 - 4 - 5 - 6 - 6, "shopper's purse": 95, "stall": 1001, "far stall": 1000 + 2 + 2 + 3 + 4 + 5 + 6 + 6}
	n.await(paid)
	for _, memo := range []string{`"rye" é #0000000a`, "#0000000a"} {
		if err := n.scan("shopper", "stall", 1, memo); client.CodeOf(err) != "already_paid" {
			n.Errorf("paying %s again: %v", memo, err)
		}
	}
	for amount, memo := range map[charter.Amount]string{2: "#0000000b", 3: "wool #0000000c", 4: "rope #0000000d", 5: "rope #0000000e"} {
		if err := n.scan("shopper's purse", "far stall", amount, memo); client.CodeOf(err) != "already_paid" {
			n.Errorf("paying %s again from the purse: %v", memo, err)
		}
		check(n.T, n.scan("shopper", "far stall", amount, memo)) // It comes back.
	}
	n.await(paid)

	// A sale that has been refunded is owed again.
	must(n.send("stall", order.Refund{Posting: 2, Amount: 1}))(n.T)
	// From level 4 this one's line has the payment's amount, which its certificate lacks. The deep audit must bear with that.
	n.run(n.Binary, "--dir", n.dir, "--timeout", "2m", "upgrade", "activate", "--region", n.Regions[1].Name, "--yes", "-o", filepath.Join(n.TempDir(), "activation"))
	must(n.send("far stall", order.Refund{Posting: 2, Amount: 2}))(n.T)
	check(n.T, n.scan("shopper", "stall", 1, "#0000000a"))
	check(n.T, n.scan("shopper's purse", "far stall", 2, "#0000000b"))
	paid["shopper"] += 2
	paid["shopper's purse"] -= 2
	n.await(paid)
}
