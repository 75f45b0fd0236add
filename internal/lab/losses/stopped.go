package losses

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// bar has the holder's registrars freeze or thaw one of her purses.
func (w *world) bar(verb string, purse person, frozen bool) bool {
	r := w.region(holder)
	freeze := r.View.Replacing(order.Freeze{Account: purse.Account, Frozen: frozen})
	return w.account(purse).Frozen != frozen && w.tell(verb, 0, r.Sign(charter.Treasury, freeze, w.Regions[holder].Registrars...))
}

// barFirst freezes her oldest purse, which may have been replaced since the registrars looked it up.
func (w *world) barFirst() bool {
	purses, _ := w.purses()
	return len(purses) > 0 && w.bar("bar", purses[0], true)
}

// refound has home replace her purse, by lending her account to one phone after another. She keeps her first and the last.
func (w *world) refound() bool {
	for lent := range certificate.MaxLinks + 1 {
		if lent > 0 && !w.revokeNewest() || !w.addDeviceByOldest() {
			return lent > 0
		}
	}
	return true
}

func (w *world) revokeNewest() bool {
	oldest := person{w.ada.Address, w.ownDevices()[0]}
	return w.tell("revoke", 0, w.sign(oldest, order.RevokeKey{Key: w.atHome().secret.Key()}))
}

// judgeBar demands that her current purse is frozen just if the holder's registrars last said so, whatever home has done since.
func (w *world) judgeBar() {
	words := slices.DeleteFunc(w.all("bar", "unbar"), func(t told) bool { return !w.remembers(t) })
	if len(words) == 0 {
		return
	}
	id, _ := w.region(holder).View.Visitor(w.ada.Address)
	current, _ := w.region(holder).Account(id)
	demand(current.Frozen == (words[len(words)-1].verb == "bar"), "rights: her purse is not as the holder's registrars left it", current.Frozen)
}

// liftBar thaws her current purse once. That must free all that the freeze has held back.
func (w *world) liftBar() {
	w.judgeBar()
	if w.bar("unbar", w.purse(), false) {
		w.settle()
		w.runbook(w.honestly)
	}
}
