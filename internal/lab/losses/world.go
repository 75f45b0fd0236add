package losses

import (
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

const (
	home   charter.RegionID = 1 // Ada's
	holder charter.RegionID = 2 // of her purse
)

// What each begins with.
const (
	adasFunds     charter.Amount = 1000
	caisFunds     charter.Amount = 100
	auntsFunds    charter.Amount = 100
	treasuryFunds charter.Amount = 500
)

// A person has an account, and a key.
type person struct {
	charter.Address
	secret *charter.Secret
}

// A world is a network, and all that its people have done and been told.
type world struct {
	*ledgertest.Network
	ada, cai, savings    person   // The savings are Cai's.
	stalls, aunts, mules []person // by region, as is the next
	fates                []fate

	// Only some families have these.
	firm              person
	agents, merchants []person // by region
	desks             desks

	step    int
	told    []told
	devices []*charter.Secret // all that Ada has ever had

	amendments [][]byte
	split      bool // An amendment reaches only the region that it is about.
	boat       []parcel

	honours    bool // The trustees make good each forged payment.
	spares     bool // Cai, if he disowns a refund that nothing proves
	thief      thief
	liars      bool // Each draft is also made from false confirmations.
	mostRounds int  // that the runbook has taken
}

// A fate is what has befallen a region.
type fate struct {
	backup *backup
	forked bool // It was rolled back, and has not been restarted since.
	// robbedSince is when a thief got the keys that it has now, or zero.
	robbedSince charter.Time
	// lost is set if it has ever lost history, and robbed if its keys have ever been stolen.
	lost, robbed bool
	// setbacks counts the times that its books went back to a backup, and lastSetback is the step of the last.
	setbacks, lastSetback int
	// cap is the trustees' last word on its inflow from Ada's other region.
	cap charter.Amount
	// rolledBack is set if it ever went back with no fence.
	rolledBack bool
	rollbacks  int
	// leftHalfDone is set if a round of its corrections was ever cut short.
	leftHalfDone bool
}

// A told is an order that was carried out in some history, or else a cure of Ada's home.
type told struct {
	verb    string
	step    int
	signed  *order.Signed
	amount  charter.Amount
	byThief bool // It was given to a thief's copy of the region.
	// heard is set if cargo has flowed freely from home to the purse after it, in the holder's present history.
	heard bool
	// afterLoad is, for a gift, the step of the last load that had been seen to arrive.
	afterLoad int
	// afterEveryLoad is set if she sent the purse home from there while no load could still be on its way.
	afterEveryLoad bool
}

// A wrong is a clause of the oracle that a story breaks. The search panics with it.
type wrong struct{ clause, detail string }

func demand(holds bool, clause string, detail ...any) {
	if !holds {
		panic(wrong{clause, fmt.Sprintf("%+v", detail)})
	}
}

func enrol(r *ledgertest.Region, name string, funds charter.Amount) person {
	member := r.Member(name, funds)
	return person{member.Address(), member.Secret}
}

func newWorld(network *ledgertest.Network) *world {
	w := &world{Network: network, fates: make([]fate, len(network.Ledgers))}
	last := w.Ledgers[len(w.Ledgers)-1]
	w.ada, w.cai, w.savings = enrol(w.region(home), "ada", adasFunds), enrol(last, "cai", caisFunds), enrol(last, "savings", 0)
	w.devices = append(w.devices, w.ada.secret)
	for _, r := range w.Ledgers {
		w.stalls, w.mules = append(w.stalls, enrol(r, "dee", 0)), append(w.mules, enrol(r, "mule", 0))
		w.aunts = append(w.aunts, enrol(r, "aunt", auntsFunds))
		r.AsTrustees(order.Issue{Number: 99, Amount: treasuryFunds})
	}
	return w
}

func (w *world) clone() *world {
	clone := *w
	clone.Network = w.Network.Clone()
	clone.fates, clone.told, clone.devices = slices.Clone(w.fates), slices.Clone(w.told), slices.Clone(w.devices)
	clone.amendments, clone.boat = slices.Clone(w.amendments), slices.Clone(w.boat)
	clone.thief.anchors = slices.Clone(w.thief.anchors)
	clone.desks.errands = slices.Clone(w.desks.errands)
	return &clone
}

func (w *world) region(id charter.RegionID) *ledgertest.Region { return w.Ledgers[id-1] }

func (w *world) fate(id charter.RegionID) *fate { return &w.fates[id-1] }

func (w *world) balance(of person) charter.Amount { return w.region(of.Region).Balance(of.Account) }

func (w *world) debt(of person) charter.Amount {
	return w.region(of.Region).View.Debt(of.Account)
}

func (w *world) account(of person) ledger.Account {
	account, _ := w.region(of.Region).Account(of.Account)
	return account
}

// liveDevices are those that Ada's home account takes, oldest first.
func (w *world) liveDevices() []*charter.Secret {
	keys := w.account(w.ada).Keys
	return slices.DeleteFunc(slices.Clone(w.devices), func(device *charter.Secret) bool {
		return !slices.Contains(keys, ledger.AccountKey{Key: device.Key()})
	})
}

// ownDevices are those that she would try. If a stop or a report has taken her last, none can give an order.
func (w *world) ownDevices() []*charter.Secret {
	if live := w.liveDevices(); len(live) > 0 {
		return live
	}
	return w.devices
}

// atHome is Ada with her newest device.
func (w *world) atHome() person {
	live := w.ownDevices()
	return person{w.ada.Address, live[len(live)-1]}
}

// purse is the one that her wallet would find. If there is none, it can give no order.
func (w *world) purse() person {
	account, found := w.region(holder).View.Visitor(w.ada.Address)
	purse := person{charter.Address{Region: holder, Account: account}, w.atHome().secret}
	if !found || w.thief.founded(w.account(purse)) {
		purse.Account = charter.MaxAccounts
	}
	return purse
}

// purses returns all that bear her address: those that are hers, and those that a thief founded.
func (w *world) purses() (hers, his []person) {
	for account := range w.region(holder).View.Accounts() {
		purse := person{Address: charter.Address{Region: holder, Account: account.ID}}
		switch {
		case account.Home != w.ada.Address:
		case w.thief.founded(account):
			his = append(his, purse)
		default:
			hers = append(hers, purse)
		}
	}
	return hers, his
}

func (w *world) sign(by person, body order.Body) *order.Signed {
	return w.region(by.Region).Sign(by.Account, body, by.secret)
}

// submit reports whether an order was carried out.
func (w *world) submit(signed *order.Signed) bool {
	receipt, _, err := w.region(signed.Region).Submit(signed)
	return err == nil && receipt.Refusal == ledger.Accepted
}

// tell is submit for an order that the oracle must know of.
func (w *world) tell(verb string, amount charter.Amount, signed *order.Signed) bool {
	done := w.submit(signed)
	if done {
		w.told = append(w.told, told{verb: verb, step: w.step, signed: signed, amount: amount})
	}
	return done
}

// all returns the orders of some kinds, of whatever history, oldest first.
func (w *world) all(verbs ...string) []told {
	return slices.DeleteFunc(slices.Clone(w.told), func(t told) bool { return !slices.Contains(verbs, t.verb) })
}

func (w *world) ever(verbs ...string) bool { return len(w.all(verbs...)) > 0 }

// remembers reports whether an order is in its region's present history.
func (w *world) remembers(t told) bool {
	return w.region(t.signed.Region).Books.Used(t.signed.Account, t.signed.ID)
}
