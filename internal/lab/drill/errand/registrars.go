package errand

import (
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

func (e *errand) registrar() member { return member{e.home, charter.Treasury, e.home.Registrars[0]} }

func (e *errand) isShutOut(m member) bool {
	_, err := e.account(m)
	return client.Declined(err)
}

func (e *errand) freeze() {
	owner, shop, registrar := e.cast[0], e.cast[1], e.registrar()
	e.does("a registrar spending a member's money", owner.with(registrar.secret), pay(shop, 1), refused)
	e.does("an operator spending a member's money", owner.with(e.home.Operator), pay(shop, 1), refused)
	freeze := order.NewID()
	_, answer := e.sendAs(freeze, registrar, order.Freeze{Account: owner.account, Frozen: true})
	e.expect("freezing", answer, applied)
	e.does("a payment while frozen", owner, pay(shop, 10), refused)
	e.does("a thaw that does not name the freeze", registrar, order.Freeze{Account: owner.account}, refused)
	e.does("a thaw that names only the freeze's id", registrar, order.Freeze{Account: owner.account, Replaces: freeze}, refused)
	e.does("thawing", registrar, e.thawOf(owner, registrar), applied)
	e.does("a payment once thawed", owner, pay(shop, 20), applied)
	e.expect("balances", e.balances(owner, shop), []int{80, 120})
}

// recoverAnAccount takes an account, and its purse abroad, back from a thief.
func (e *errand) recoverAnAccount() {
	thief, shop := e.cast[0], e.cast[1]
	owner := thief.with(charter.NewSecret())
	e.does("loading a purse", thief, order.LoadPurse{Region: e.away.ID, Amount: 40}, applied)
	purse, arrived := e.purse(thief)
	recovery := order.Recover{Account: owner.account, Key: owner.secret.Key()}
	e.does("a recovery by one registrar", e.registrar(), recovery, refused)
	_, answer := e.send(e.registrar(), recovery, e.home.Registrars[1])
	e.expect("a recovery by two", answer, applied)
	e.cast[0] = owner
	e.expect("a read by the lost key is refused", e.isShutOut(thief), true)
	e.does("a payment by the lost key", thief, pay(shop, 1), refused)
	e.does("a payment by the new key", owner, pay(shop, 10), applied)
	if arrived && e.await("the purse hears of the recovery", e.holds(purse.with(owner.secret), 40)) {
		e.does("a payment from the purse by the lost key", purse, pay(shop, 1), refused)
		e.expect("balances", e.balances(owner, shop, purse.with(owner.secret)), []int{50, 110, 40})
	}
}

// closeAnAccount has it paid from both regions, and then emptied.
func (e *errand) closeAnAccount() {
	leaver, friend := e.cast[0], e.cast[1]
	e.does("loading a purse, to pay from abroad", friend, order.LoadPurse{Region: e.away.ID, Amount: 40}, applied)
	e.does("closing", e.registrar(), order.Close{Account: leaver.account}, applied)
	e.does("paying a closed account", friend, pay(leaver, 5), refused)
	e.does("emptying it", leaver, pay(friend, openingBalance), applied)
	purse, arrived := e.purse(friend)
	if arrived && e.does("paying it from abroad", purse, pay(leaver, 15), applied) {
		e.await("the payment comes back", e.holds(purse, 40))
		e.expect("balances", e.balances(leaver, friend), []int{0, 160})
	}
}

// raceToEnrol has several phones scan one invitation at once.
func (e *errand) raceToEnrol() {
	const phones = 3
	invitation := e.registrar().with(charter.NewSecret())
	e.does("inviting", e.registrar(), order.Invite{Invitation: invitation.secret.Key(), Name: "Newcomer"}, applied)
	var keys [phones]*charter.Secret
	enrolled := inParallel(phones, func(i int) string {
		keys[i] = charter.NewSecret()
		_, answer := e.sendAs(order.EnrolID(invitation.secret.Key()), invitation, order.Enrol{Key: keys[i].Key()})
		return answer
	})
	e.expect("enrolments applied, of three on one invitation", enrolled, 1)
	opened := 0
	for _, key := range keys {
		accounts, _ := invitation.with(key).client().FindAccounts(e.ctx)
		opened += len(accounts)
	}
	e.expect("accounts opened", opened, 1)
}

// thawOf asks the region which freeze a thaw must name, until it answers or the errand ends.
func (e *errand) thawOf(owner, registrar member) order.Body {
	thaw := order.Freeze{Account: owner.account}
	for {
		named, err := registrar.client().Replacing(e.ctx, thaw)
		if err == nil {
			return named
		}
		if !e.pause(50 * time.Millisecond) {
			return thaw
		}
	}
}
