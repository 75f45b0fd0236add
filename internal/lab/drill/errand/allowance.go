package errand

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// A trip follows a traveller's purse. If that was opened before the switch, then an
// allowance or a top-up after the switch retires it, and an anchored one takes its place.
type trip struct {
	*errand
	traveller, friend, purse member
	anchored                 bool
}

// spendAnAllowance empties a purse of its load, and each time it is topped up: by 20, 20, and the
// 10 that are left under the cap.
func (e *errand) spendAnAllowance() {
	t := &trip{errand: e, traveller: e.cast[0], friend: e.cast[1]}
	e.does("loading a purse", t.traveller, order.LoadPurse{Region: e.away.ID, Amount: 20}, applied)
	// Granted sooner, the allowance could overtake the load and find the purse empty.
	if !t.findPurse() {
		return
	}
	e.does("granting an allowance", t.traveller, order.Standing{Region: e.away.ID, Cap: 50, Low: 5, High: 20}, applied)
	var cameHome charter.Amount
	switch t.spend(20) {
	case astray:
		return
	case replaced:
		cameHome = 20
	}
	for _, topUp := range []charter.Amount{20, 20, 10} {
		ending := t.spend(topUp)
		if ending == replaced { // The old purse was empty, so the whole top-up is in the new one.
			ending = t.spend(topUp)
		}
		if ending != spent {
			return
		}
	}
	e.await("the friend is paid", e.holds(t.friend, 170-cameHome))
	if cameHome != 0 {
		e.await("the retired purse's load comes home", e.holds(t.traveller, 30+cameHome))
	}
	e.expect("balances at home and away", e.balances(t.traveller, t.purse), []charter.Amount{30 + cameHome, 0})
}

func (t *trip) findPurse() (found bool) {
	if t.purse, found = t.errand.purse(t.traveller); !found {
		return false
	}
	account, err := t.account(t.purse)
	t.anchored = !account.Anchor.IsZero()
	return t.expect("reading the purse", err, nil)
}

// An ending is how a try at emptying the purse ended.
type ending int

const (
	spent    ending = iota
	replaced        // nothing was spent
	astray          // the record has the wrong step
)

// spend waits until the purse holds something, which must be so much, and pays it to the friend.
func (t *trip) spend(held charter.Amount) ending {
	var account client.Account
	var err error
	if !t.await("the purse is topped up", func() bool {
		account, err = t.account(t.purse)
		return err != nil || account.Balance != 0 || isRetired(account)
	}) {
		return astray
	}
	if err == nil && isRetired(account) && !t.anchored {
		return t.followPurse()
	}
	if !t.expect("the purse", []any{account.Balance, err}, []any{held, nil}) {
		return astray
	}
	_, answer := t.send(t.purse, pay(t.friend, held))
	if answer == refused && !t.anchored {
		if account, err := t.account(t.purse); err == nil && isRetired(account) {
			return t.followPurse()
		}
	}
	if !t.expect("spending it", answer, applied) {
		return astray
	}
	return spent
}

// isRetired goes by a purse's keys, which it loses though its owner may still read it.
func isRetired(purse client.Account) bool { return len(purse.Keys) == 0 }

// followPurse demands an anchored purse in place of the retired one.
func (t *trip) followPurse() ending {
	old := t.purse.account
	if !t.findPurse() || !t.expect("another purse, and anchored", []bool{t.purse.account != old, t.anchored}, []bool{true, true}) {
		return astray
	}
	return replaced
}
