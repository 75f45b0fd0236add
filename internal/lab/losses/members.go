package losses

import (
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

const (
	firstLoad  charter.Amount = 40
	laterLoad  charter.Amount = 7
	price      charter.Amount = 15 // of Cai's one sale
	partRefund charter.Amount = 5
	snack      charter.Amount = 6 // at Dee's stall
	present    charter.Amount = 4 // from an aunt
	// An allowance keeps the purse at its first load, and runs out in the third snack.
	allowanceCap charter.Amount = 14
)

func (w *world) load(amount charter.Amount) bool {
	return w.tell("load", amount, w.sign(w.atHome(), order.LoadPurse{Region: holder, Amount: amount}))
}

func (w *world) recall() bool {
	return w.tell("ask", 0, w.sign(w.atHome(), order.SendHome{Region: holder}))
}

func (w *world) sendHome() bool {
	sent := w.tell("home", 0, w.sign(w.purse(), order.SendHome{Region: holder}))
	if sent && !w.troubled() && !w.ever("allow") && len(slices.Collect(w.region(home).View.Pending(w.ada.Account))) == 0 {
		w.told[len(w.told)-1].afterEveryLoad = true
	}
	return sent
}

func (w *world) allow() bool {
	terms := order.Standing{Region: holder, Cap: allowanceCap, Low: firstLoad, High: firstLoad}
	return w.tell("allow", allowanceCap, w.sign(w.atHome(), terms))
}

func (w *world) disallow() bool {
	return w.submit(w.sign(w.atHome(), order.EndStanding{Region: holder}))
}

// spend pays Dee's stall in a region from the purse. The memo tells each such payment from the others.
func (w *world) spend(at *ledgertest.Region, amount charter.Amount) bool {
	return w.tell("spend", amount, w.sign(w.purse(), order.Pay{To: w.stalls[at.ID-1].Address, Amount: amount, Memo: fmt.Sprint("snack ", w.step)}))
}

// give has the aunt in a region pay into the purse.
func (w *world) give(from *ledgertest.Region) bool {
	purse := w.purse()
	given := purse.Account != charter.MaxAccounts && w.tell("gift", present, w.sign(w.aunts[from.ID-1], order.Pay{To: purse.Address, Amount: present}))
	if given {
		w.told[len(w.told)-1].afterLoad = w.lastLoadSeen()
	}
	return given
}

// closeShop has Cai's region refuse all further payments to him.
func (w *world) closeShop() bool {
	r := w.region(w.cai.Region)
	return !w.account(w.cai).Closed && w.submit(r.Sign(charter.Treasury, order.Close{Account: w.cai.Account}, w.Regions[r.ID].Registrars...))
}

// signSale is sign for a payment of a till's code.
func (w *world) signSale(payer person, sale byte, pay order.Pay) *order.Signed {
	unsigned := w.sign(payer, pay).Order
	unsigned.ID = order.ID{'s', 'a', 'l', 'e', sale, 15: byte(w.step)}
	return must(unsigned.Sign(payer.secret))
}

func (w *world) paySale(payer person) bool {
	return w.tell("sale", price, w.signSale(payer, 1, order.Pay{To: w.cai.Address, Amount: price}))
}

// refund gives back some of the last payment that Cai's history shows.
func (w *world) refund(verb string, amount charter.Amount) bool {
	for _, line := range slices.Backward(w.region(w.cai.Region).Books.Postings(w.cai.Account)) {
		if line.Amount == price && line.Kind != ledger.Returned {
			return w.tell(verb, amount, w.sign(w.cai, order.Refund{Posting: line.Seq, Amount: amount}))
		}
	}
	return false
}

// cancel asks for the payer's oldest pending export back.
func (w *world) cancel(payer person) bool {
	pending := slices.Collect(w.region(payer.Region).View.Pending(payer.Account))
	return len(pending) > 0 && w.submit(w.sign(payer, order.Cancel{Destination: pending[0].Destination, Index: pending[0].Index}))
}

// retract asks for a payment of her purse's back. It leaves a homecoming on its way.
func (w *world) retract() bool {
	purse := w.purse()
	pending := slices.Collect(w.region(holder).View.Pending(purse.Account))
	at := slices.IndexFunc(pending, func(e ledger.Export) bool { return e.Record.Purpose == certificate.Payment })
	return at >= 0 && w.submit(w.sign(purse, order.Cancel{Destination: pending[at].Destination, Index: pending[at].Index}))
}

func (w *world) payAll(from, to person) bool {
	return w.balance(from) > 0 && w.submit(w.sign(from, order.Pay{To: to.Address, Amount: w.balance(from)}))
}

// mostDevices keeps Ada below the revocations at which a loss freezes an account whatever it forgot.
const mostDevices = 16

func (w *world) newDevice() charter.Key {
	w.devices = append(w.devices, w.Secret("device", len(w.devices)))
	return w.devices[len(w.devices)-1].Key()
}

func (w *world) addDevice() bool { return w.addDeviceBy(w.atHome()) }

// addDeviceByOldest uses the key that a loss is likeliest to have revived.
func (w *world) addDeviceByOldest() bool {
	return w.addDeviceBy(person{w.ada.Address, w.ownDevices()[0]})
}

func (w *world) addDeviceBy(ada person) bool {
	return len(w.devices) < mostDevices && w.tell("add", 0, w.sign(ada, order.AddKey{Key: w.newDevice()}))
}

// swapDevice adds a device, and revokes the oldest.
func (w *world) swapDevice() bool {
	return w.addDevice() && w.revokeOldest()
}

func (w *world) revokeOldest() bool {
	return w.tell("revoke", 0, w.sign(w.atHome(), order.RevokeKey{Key: w.ownDevices()[0].Key()}))
}

// swapDevices does so four times, which half fills the deed of her purse.
func (w *world) swapDevices() bool {
	for range 4 {
		if !w.swapDevice() {
			return false
		}
	}
	return true
}

func (w *world) revokeAtPurse() bool {
	return w.tell("drop", 0, w.sign(w.purse(), order.RevokeKey{Key: w.ownDevices()[0].Key()}))
}

func (w *world) asRegistrars(verb string, body order.Body) bool {
	r := w.region(home)
	return w.tell(verb, 0, r.Sign(charter.Treasury, r.View.Replacing(body), w.Regions[home].Registrars...))
}

func (w *world) recoverAccount() bool {
	return w.asRegistrars("recover", order.Recover{Account: w.ada.Account, Key: w.newDevice()})
}

func (w *world) freeze(verb string, frozen bool) bool {
	return w.account(w.ada).Frozen != frozen && w.asRegistrars(verb, order.Freeze{Account: w.ada.Account, Frozen: frozen})
}

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}
