package sim

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// firstWithClaims and every third seed after it bring members in, which shorter seeds must not draw. The deep audit judges each claim too.
const firstWithClaims = 40_001

const moveIn = "move in"

func (w *world) planClaims(seed uint64) {
	if seed >= firstWithClaims && seed%3 == firstWithClaims%3 {
		w.settings.Wishes = append(w.settings.Wishes, moveIn, moveIn, moveIn, "retry")
	}
}

// moveIn has two desks open one of a few members at once, or else race over an account that is unclaimed.
func (w wisher) moveIn() {
	if w.view.Level() < charter.GateClaims {
		return // As "members open" does.
	}
	unclaimed := slices.DeleteFunc(slices.Collect(w.view.Accounts()), func(account ledger.Account) bool { return !account.Unclaimed() })
	if len(unclaimed) > 0 && w.chance(70) {
		account := pick(w.world, unclaimed...).ID
		w.printAndClaim(account, w.view.Letter(account).Number+1)
		return
	}
	open := order.Open{Members: []order.Member{{Key: order.MemberHash{byte(w.IntN(4))}.Placeholder()}}}
	for _, desk := range w.network.Regions[w.id].Registrars {
		w.give(charter.Treasury, open, desk)
	}
}

// printAndClaim has every registrar try the letter, each for another key.
func (r *region) printAndClaim(account charter.AccountID, number uint32) {
	officers, letter := r.network.Regions[r.id], r.network.Secret("letter", r.Uint64())
	printer := pick(r.world, officers.Treasurer, officers.Registrars[0])
	r.give(charter.Treasury, order.Letters{Letters: []order.Letter{{Account: account, Number: number, Key: letter.Key()}}}, printer).then = func() {
		for i, desk := range officers.Registrars {
			claim := order.NewClaim(r.charter.Network, charter.Address{Region: r.id, Account: account}, r.device(account, i%devices).Key(), letter)
			claimed := r.give(charter.Treasury, claim, desk)
			claimed.then = func() {
				if claimed.accepted() && desk == printer {
					r.fail("in r%d, the officer who printed a letter has used it", r.id)
				}
			}
		}
	}
}

// judgeClaims goes by the final books.
func (r *region) judgeClaims(view ledger.View) {
	open := map[charter.Key]bool{}
	for account := range view.Accounts() {
		if account.Visitor() || account.Closed || len(account.Keys) == 0 {
			continue
		}
		first := account.Keys[0].Key
		if _, is := order.ParsePlaceholder(first); is && open[first] {
			r.fail("in r%d, account %d is a member's second", r.id, account.ID)
		}
		open[first] = true
	}
}
