package sim

import (
	"maps"
	"reflect"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// A wisher is an account, with a key that may spend it or once could.
type wisher struct {
	*region
	account charter.AccountID
	secret  *charter.Secret
	view    *store.View
}

// wishes are what members, officers and trustees may take it into their heads to do.
var wishes = map[string]func(wisher){
	"pay": func(w wisher) {
		w.orders(order.Pay{To: charter.Address{Region: w.id, Account: w.payee()}, Amount: w.amount()})
	},
	"export": func(w wisher) {
		there := w.anyOther()
		pay := order.Pay{To: charter.Address{Region: there.id, Account: there.payee()}, Amount: w.amount()}
		if w.chance(25) {
			pay.DeliverBy, pay.Memo = charter.Time(epoch+w.now+w.leapt+pick[int64](w.world, 2*second, 30*day)), "perishable"
		}
		w.orders(pay)
	},
	"cancel": func(w wisher) {
		if pending := slices.Collect(w.view.Pending(w.account)); len(pending) > 0 {
			export := pick(w.world, pending...)
			w.orders(order.Cancel{Destination: export.Destination, Index: export.Index})
		}
	},
	"payroll": func(w wisher) {
		w.orders(order.PayMany{Shares: []order.Share{{To: w.payee(), Amount: w.amount()}, {To: w.payee(), Amount: w.amount()}}})
	},
	"refund": wisher.refund,
	"purse": func(w wisher) {
		if w.chance(70) {
			w.orders(order.LoadPurse{Region: w.anyOther().id, Amount: w.amount()})
		} else {
			w.orders(order.SendHome{Region: w.anyRegion().id})
		}
	},
	"standing": func(w wisher) {
		if w.chance(75) {
			w.orders(order.Standing{Region: w.anyOther().id, Cap: pick[charter.Amount](w.world, 130, 300), Low: 50, High: 120})
		} else {
			w.orders(order.EndStanding{Region: w.anyOther().id})
		}
	},
	"devices": func(w wisher) {
		key := w.device(w.account, w.IntN(devices)).Key()
		w.orders(pick[order.Body](w.world, order.AddKey{Key: key}, order.RevokeKey{Key: key}))
	},
	"bookkeeper": wisher.hireBookkeeper,
	"new device": wisher.payFromANewDevice,
	"invitation": wisher.invite,
	"registrars": func(w wisher) {
		w.give(charter.Treasury, w.afterTheLast(pick[order.Body](w.world,
			order.Freeze{Account: w.account, Frozen: true}, order.Freeze{Account: w.account}, order.Freeze{Account: w.account},
			order.Close{Account: w.account}, order.Recover{Account: w.account, Key: w.device(w.account, w.IntN(devices)).Key()},
		)), w.network.Regions[w.id].Registrars...)
	},
	"issue": func(w wisher) {
		w.issues -= w.Uint64N(2) // Sometimes a number is used again.
		w.issue(w.amount())
	},
	"cap":   func(w wisher) { w.setCap(w.anyOther(), pick[charter.Amount](w.world, 0, 40, 200)) },
	"retry": func(w wisher) { pick(w.world, w.errands...).send() },
	"reuse": func(w wisher) { pick(w.world, w.errands...).reuse() },
}

// devices is how many keys each member ever has.
const devices = 3

// wish has some account of the region want something.
func (r *region) wish() {
	r.witness.look(func(view *store.View) {
		account := pick(r.world, slices.Collect(view.Accounts())...)
		if account.Visitor() && !slices.ContainsFunc(account.Keys, func(held ledger.AccountKey) bool { return !held.ReadOnly }) {
			return // Its keys are still on a boat.
		}
		if !account.Unclaimed() {
			wishNamed(pick(r.world, r.settings.Wishes...))(wisher{r, account.ID, r.secretOf(account), view})
		}
	})
}

func (r *region) secretOf(account ledger.Account) *charter.Secret {
	if account.ID == charter.Treasury {
		return r.network.Regions[r.id].Treasurer
	}
	keys := slices.DeleteFunc(account.Keys, func(held ledger.AccountKey) bool {
		_, isPlaceholder := order.ParsePlaceholder(held.Key)
		return held.ReadOnly || isPlaceholder
	})
	return r.secrets[keys[max(0, len(keys)-1-r.IntN(2))].Key]
}

func (w wisher) orders(body order.Body) { w.give(w.account, body, w.secret) }

// refund mostly gives back the newest payment received, in two parts that may be too much.
func (w wisher) refund() {
	line, most := w.Uint64N(w.view.Postings(w.account)+2), w.amount()
	recent := w.view.Before(w.account, 0, 8)
	if i := slices.IndexFunc(recent, func(line ledger.Posting) bool { return line.Amount > 0 }); i >= 0 && w.chance(70) {
		line, most = recent[i].Seq, recent[i].Amount
	}
	var received charter.Time
	if i := slices.IndexFunc(recent, func(paid ledger.Posting) bool { return paid.Seq == line }); i >= 0 {
		received = recent[i].Time
	}
	for range 2 {
		w.orders(order.Refund{Posting: line, Amount: 1 + charter.Amount(w.Int64N(int64(most))), Received: received})
	}
}

// payee sometimes names an account that does not exist, and sometimes one whose number was drawn.
func (r *region) payee() charter.AccountID {
	if all := r.witness.accounts; len(all) > r.settings.Accounts+1 && r.chance(20) {
		return pick(r.world, all[r.settings.Accounts+1:]...).id
	}
	return charter.AccountID(r.IntN(r.settings.Accounts + 2))
}

func (w wisher) amount() charter.Amount {
	return charter.Amount(w.between(1, pick[int64](w.world, 20, 20, 100, 2*opening)))
}

func (r *region) setCap(source *region, limit charter.Amount) *errand {
	return r.decree(r.afterTheLast(order.SetCap{Source: source.id, Cap: limit}))
}

// afterTheLast has an order name the last about its subject. Another may yet overtake it.
func (r *region) afterTheLast(body order.Body) order.Body {
	r.witness.look(func(view *store.View) { body = view.Replacing(body) })
	return body
}

// liftCap tries again if the trustees or the cap change meanwhile.
func (r *region) liftCap(source *region) {
	lifting := r.setCap(source, 0)
	lifting.then = func() {
		if lifting.answer.Err == ledger.ErrNotEntitled || lifting.answer.Receipt.Refusal == ledger.Superseded {
			r.liftCap(source)
		}
	}
}

// someOf returns a random selection of a table's names, never none.
func someOf[Item any](w *world, table map[string]Item) []string {
	names := slices.Sorted(maps.Keys(table))
	w.Shuffle(len(names), reflect.Swapper(names))
	return names[:1+w.IntN(len(names))]
}
