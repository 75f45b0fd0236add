// Story is for the migration's test. It runs two regions of an earlier release, leaves money and news on their way
// between them, and cuts the power. It prints what its members were told: story DIR PROGRAM PORT.
package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/order"
)

type member struct {
	Address charter.Address
	Secret  *charter.Secret
	Lines   []client.Line
	region  *localnet.Region
}

type answered struct {
	Signed  []byte
	Receipt client.Receipt
}

var (
	ctx  context.Context
	net  *localnet.Network
	told = struct {
		Members map[string]*member
		Secrets map[string]*charter.Secret
		Exports map[string]client.ExportID
		Orders  []answered
	}{map[string]*member{}, map[string]*charter.Secret{}, map[string]client.ExportID{}, nil}
)

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func await(done func() bool) {
	for !done() {
		check(ctx.Err())
		time.Sleep(50 * time.Millisecond)
	}
}

func secret(name string) *charter.Secret {
	told.Secrets[name] = charter.NewSecret()
	return told.Secrets[name]
}

func populate(region *localnet.Region, names ...string) (members []*member) {
	var keys []charter.Key
	for _, name := range names {
		told.Members[name] = &member{Secret: charter.NewSecret(), region: region}
		members, keys = append(members, told.Members[name]), append(keys, told.Members[name].Secret.Key())
	}
	first := must(region.Populate(ctx, keys, 1000))
	for i, m := range members {
		m.Address = charter.Address{Region: region.ID, Account: first + charter.AccountID(i)}
	}
	return members
}

func send(to *localnet.Region, account charter.AccountID, id order.ID, body order.Body, signers ...*charter.Secret) (client.Receipt, error) {
	signed := must(order.Order{Network: net.Charter.Network, Region: to.ID, Account: account, ID: id, Body: body}.Sign(signers...))
	receipt, err := to.Client().Submit(ctx, signed)
	told.Orders = append(told.Orders, answered{signed.Bytes(), receipt})
	return receipt, err
}

func (m *member) order(body order.Body) client.Receipt {
	return must(send(m.region, m.Address.Account, order.NewID(), body, m.Secret))
}

func (m *member) export(name string, body order.Body) client.ExportID {
	told.Exports[name] = *m.order(body).Export
	return told.Exports[name]
}

// buy pays a till's code under the id that the first or the second release's wallet gave it.
func (m *member) buy(wallet int, from *member, amount charter.Amount, item, reference string) {
	hash := func(parts ...any) [sha256.Size]byte { return sha256.Sum256(must(json.Marshal(parts))) }
	memo := strings.TrimSpace(item + " #" + reference)
	id := hash("islandline sale", net.Charter.FormatAddress(from.Address), fmt.Sprintf("0.%02d", amount), memo, reference, 1)
	if wallet == 2 {
		sale := hash("islandline sale", from.Address.Region, from.Address.Account, amount, memo, reference)
		id = hash(fmt.Sprintf("%x", sale), net.Charter.FormatAddress(m.Address), 1)
	}
	must(send(m.region, m.Address.Account, order.ID(id[:]), order.Pay{To: from.Address, Amount: amount, Memo: memo}, m.Secret))
}

func (m *member) client() *client.Client { return m.region.Client().As(m.Secret) }

func (m *member) state() client.Account { return must(m.client().Account(ctx, m.Address.Account)) }

func (m *member) settle() { await(func() bool { return m.state().PendingCount == 0 }) }

// purse waits until the member's purse holds so much.
func (m *member) purse(name string, in *localnet.Region, balance charter.Amount) *member {
	purse := &member{Secret: m.Secret, region: in}
	await(func() bool {
		found := must(purse.client().FindAccounts(ctx))
		if len(found) > 0 {
			purse.Address = must(net.Charter.ParseAddress(found[0]))
		}
		return len(found) > 0 && purse.state().Balance == balance
	})
	m.settle()
	told.Members[name] = purse
	return purse
}

func main() {
	var cancel func()
	ctx, cancel = context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	net = must(localnet.Create(localnet.Plan{Dir: os.Args[1], Regions: localnet.Regions(2), BasePort: must(strconv.Atoi(os.Args[3]))}))
	net.Binary = os.Args[2]
	defer net.Close()
	check(net.Start(ctx))
	tell(net.Regions[0], net.Regions[1])

	for _, m := range told.Members {
		m.Lines = must(m.client().History(ctx, m.Address.Account, client.HistoryQuery{})).Lines
	}
	for _, node := range net.Nodes() {
		check(node.Kill())
	}
	check(json.NewEncoder(os.Stdout).Encode(told))
}

func tell(here, there *localnet.Region) {
	locals := populate(here, "payer", "grocer", "traveller", "recaller", "robbed", "saver", "frozen", "recovered")
	payer, grocer, traveller, recaller, robbed, saver, frozen, recovered := locals[0], locals[1], locals[2], locals[3], locals[4], locals[5], locals[6], locals[7]
	trader := populate(there, "trader")[0]
	nobody := charter.Address{Region: there.ID, Account: 999}
	office := func(body order.Body) { must(send(here, charter.Treasury, order.NewID(), body, here.Registrars...)) }

	// All of this settles.
	payer.order(order.Pay{To: grocer.Address, Amount: 50, Memo: "bread, \"rye\" é"})
	grocer.order(order.Refund{Posting: 2, Amount: 20})
	if _, err := send(here, payer.Address.Account, order.NewID(), order.Pay{To: grocer.Address, Amount: 5000}, payer.Secret); !errors.Is(err, client.ErrRefused) {
		log.Panic("a payment beyond the balance: ", err)
	}
	payer.export("delivered", order.Pay{To: trader.Address, Amount: 100, Memo: "wool"})
	payer.export("refused", order.Pay{To: nobody, Amount: 3})
	payer.settle()
	trader.order(order.Refund{Posting: 2, Amount: 30})
	trader.settle()
	for _, m := range []*member{traveller, recaller, robbed, frozen} {
		m.order(order.LoadPurse{Region: there.ID, Amount: 100})
	}
	travellers := traveller.purse("traveller's purse", there, 100)
	recaller.purse("recaller's purse", there, 100)
	robbeds := robbed.purse("robbed's purse", there, 100)
	frozen.purse("frozen's purse", there, 100)
	saver.order(order.Standing{Region: there.ID, Cap: 120, Low: 20, High: 50})
	savers := saver.purse("saver's purse", there, 50)
	for _, name := range []string{"unused invitation", "used invitation", "withdrawn invitation"} {
		office(order.Invite{Invitation: secret(name).Key(), Name: name, Days: 30})
	}
	office(order.Withdraw{Invitation: told.Secrets["withdrawn invitation"].Key()})
	used := told.Secrets["used invitation"]
	must(send(here, charter.Treasury, order.EnrolID(used.Key()), order.Enrol{Key: secret("newcomer").Key()}, used))
	told.Secrets["lost phone"], recovered.Secret = recovered.Secret, charter.NewSecret()
	office(order.Recover{Account: recovered.Address.Account, Key: recovered.Secret.Key()})
	shoppers := populate(here, "shopper", "stall")
	shopper, stall, farStall := shoppers[0], shoppers[1], populate(there, "far stall")[0]
	shopper.order(order.LoadPurse{Region: there.ID, Amount: 100})
	shoppersPurse := shopper.purse("shopper's purse", there, 100)
	shopper.buy(1, stall, 1, `"rye" é`, "0000000a")
	shopper.buy(2, farStall, 2, "", "0000000b")
	shopper.settle()
	shoppersPurse.buy(1, farStall, 2, "", "0000000b") // The first release let both pay.
	shoppersPurse.buy(2, farStall, 3, "wool", "0000000c")
	check(here.Nodes[0].Rotate(false))
	check(here.Nodes[0].Stop())
	check(here.Amend("a new key"))
	check(net.Start(ctx))
	check(here.Submit(ctx))

	// One boat sails, and does not come back.
	for _, region := range net.Regions {
		check(region.Client().As(region.Operator).SetLinks(ctx, true))
	}
	check(there.Cap(ctx, here, 60))
	payer.export("credited", order.Pay{To: trader.Address, Amount: 7})
	payer.export("refused there", order.Pay{To: nobody, Amount: 11})
	payer.export("held", order.Pay{To: trader.Address, Amount: 200})
	boat := must(here.Client().As(here.Operator).LoadCargo(ctx, cargo.Wanted{}))
	must(there.Client().As(there.Operator).StreamCargo(ctx, boat))

	// None of this leaves.
	payer.export("unsent", order.Pay{To: trader.Address, Amount: 13, Memo: "rope"})
	payer.export("regretted", order.Pay{To: trader.Address, Amount: 170})
	cancelled := payer.export("cancelled", order.Pay{To: trader.Address, Amount: 19})
	payer.order(order.Cancel{Destination: there.ID, Index: cancelled.Index})
	trader.export("refund", order.Refund{Posting: 2, Amount: 25})
	shopper.buy(1, farStall, 4, "rope", "0000000d")
	shopper.buy(2, farStall, 5, "rope", "0000000e")
	for range 2 {
		shopper.order(order.Pay{To: farStall.Address, Amount: 6, Memo: "no sale #20270108"})
	}
	traveller.export("load", order.LoadPurse{Region: there.ID, Amount: 5})
	travellers.export("from a purse", order.Pay{To: grocer.Address, Amount: 9})
	recaller.export("recalled load", order.LoadPurse{Region: there.ID, Amount: 6})
	recaller.order(order.SendHome{Region: there.ID})
	frozen.export("frozen load", order.LoadPurse{Region: there.ID, Amount: 4})
	office(order.Freeze{Account: frozen.Address.Account, Frozen: true})
	savers.order(order.Pay{To: trader.Address, Amount: 45})
	told.Secrets["stolen phone"] = robbed.Secret
	robbed.order(order.AddKey{Key: secret("new phone").Key()})
	robbed.Secret = told.Secrets["new phone"]
	robbed.order(order.RevokeKey{Key: robbeds.Secret.Key()})
	payer.order(order.Pay{To: grocer.Address, Amount: 1, Memo: "the last"})
}
