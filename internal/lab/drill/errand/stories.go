package errand

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/order"
)

var stories = []struct {
	topic record.Topic
	tell  func(*errand)
}{
	{record.Payrolls, (*errand).payStaff},
	{record.Refunds, (*errand).refundInParts},
	{record.Keys, (*errand).loseAPhone},
	{record.Keys, (*errand).freeze},
	{record.Keys, (*errand).recoverAnAccount},
	{record.Accounts, (*errand).closeAnAccount},
	{record.Accounts, (*errand).raceToEnrol},
	{record.Purses, (*errand).travel},
	{record.Allowances, (*errand).spendAnAllowance},
	{record.Certificates, (*errand).carryByHand},
}

// Stories is how many errands it takes to tell each once.
var Stories = len(stories)

func pay(to member, amount charter.Amount) order.Pay {
	return order.Pay{To: to.address(), Amount: amount}
}

func (e *errand) payStaff() {
	boss, first, second := e.cast[0], e.cast[1], e.cast[2]
	payroll := order.PayMany{Shares: []order.Share{{To: first.account, Amount: 25}, {To: second.account, Amount: 35}}}
	e.expect("payrolls of 60 applied, of three on a balance of 100", e.race(boss, payroll, 3), 1)
	payroll.Shares[1] = order.Share{To: 1 << 30, Amount: 1}
	e.does("a payroll with one unknown payee", boss, payroll, refused)
	e.expect("balances", e.balances(e.cast...), []int{40, 125, 135})
}

func (e *errand) refundInParts() {
	buyer, seller := e.cast[0], e.cast[1]
	if !e.does("a purchase", buyer, pay(seller, 50), applied) {
		return
	}
	sale := e.newestLine(seller)
	if e.network.Charter.NetworkLevel() < charter.Floor {
		sale.Time = 0 // Its nodes may be unable to read a refund that is dated.
	}
	e.expect("refunds of 20 applied, of four on a sale of 50", e.race(seller, order.Refund{Posting: sale.Seq, Amount: 20, Received: sale.Time}, 4), 2)
	e.does("a refund of the last 10", seller, order.Refund{Posting: sale.Seq, Amount: 10, Received: sale.Time}, applied)
	e.does("a refund of one more", seller, order.Refund{Posting: sale.Seq, Amount: 1, Received: sale.Time}, refused)
	e.expect("balances", e.balances(buyer, seller), []int{100, 100})
}

func (e *errand) loseAPhone() {
	owner, shop := e.cast[0], e.cast[1]
	phone, bookkeeper := owner.with(charter.NewSecret()), owner.with(charter.NewSecret())
	e.does("adding a key", owner, order.AddKey{Key: phone.secret.Key()}, applied)
	e.does("adding a read-only key", owner, order.AddKey{Key: bookkeeper.secret.Key(), ReadOnly: true}, applied)
	e.does("a payment by the new key", phone, pay(shop, 10), applied)
	e.does("a payment by the read-only key", bookkeeper, pay(shop, 10), refused)
	e.does("revoking the key", owner, order.RevokeKey{Key: phone.secret.Key()}, applied)
	e.expect("a read by the revoked key is refused", e.isShutOut(phone), true)
	e.does("a payment by the revoked key", phone, pay(shop, 10), refused)
	e.expect("balances", e.balances(bookkeeper, shop), []int{90, 110})
}

// purse waits for a member's visitor account to open in the other region.
func (e *errand) purse(traveller member) (purse member, found bool) {
	purse = member{region: e.away, secret: traveller.secret}
	found = e.await("the purse arrives", func() bool {
		addresses, _ := purse.client().FindAccounts(e.ctx)
		for _, text := range addresses {
			address, _ := e.network.Charter.ParseAddress(text)
			purse.account = address.Account
		}
		return len(addresses) == 1
	})
	return purse, found
}

func (e *errand) holds(m member, balance charter.Amount) func() bool {
	return func() bool { return e.balances(m)[0] == balance }
}

func (e *errand) travel() {
	traveller, friend := e.cast[0], e.cast[1]
	e.does("loading a purse", traveller, order.LoadPurse{Region: e.away.ID, Amount: 40}, applied)
	e.does("spending the purse's money at home", traveller, pay(friend, 61), refused)
	purse, arrived := e.purse(traveller)
	if !arrived {
		return
	}
	e.expect("payments of 15 applied, of four from a purse of 40", e.race(purse, pay(friend, 15), 4), 2)
	e.does("sending the rest home, from home", traveller, order.SendHome{Region: e.away.ID}, applied)
	if e.await("the rest comes home", e.holds(traveller, 70)) && e.await("the friend is paid", e.holds(friend, 130)) {
		e.does("spending the same money away", purse, pay(friend, 1), refused)
	}
}

// carryByHand hands a certificate in again and again, while the link brings it too.
func (e *errand) carryByHand() {
	payer, traveller := e.cast[0], e.cast[1]
	e.does("loading a purse, to have someone to pay", traveller, order.LoadPurse{Region: e.away.ID, Amount: 1}, applied)
	payee, arrived := e.purse(traveller)
	if !arrived {
		return
	}
	receipt, answer := e.send(payer, pay(payee, 30))
	if !e.expect("an export", answer, applied) {
		return
	}
	raw, err := payer.client().Certificate(e.ctx, payer.account, *receipt.Export)
	if !e.expect("fetching its certificate", err, nil) {
		return
	}
	slice, err := certificate.Verify(e.network.Amended(), raw)
	if e.expect("verifying it with only the charter", err, nil) {
		export := slice.Exports()[0]
		e.expect("what it says", []any{export.Payer, export.Payee, export.Amount}, []any{payer.account, payee.account, 30})
	}
	for _, region := range append(slices.Clone(e.network.Regions), e.away) {
		delivery, err := e.handIn(region, raw)
		if region == e.away {
			e.expect("handing it in", err, nil)
			e.expect("the payee's balance", e.balances(payee)[0], 31)
		} else {
			e.expect("credits from handing it in elsewhere", delivery.Imported, 0)
		}
	}
}
