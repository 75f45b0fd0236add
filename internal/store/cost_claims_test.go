package store

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func replaceLettersAndClaim(v *victim) {
	if v.network.Charter.NetworkLevel() < charter.GateClaims {
		return
	}
	var open order.Open
	for i := range order.MaxList {
		open.Members = append(open.Members, order.Member{Key: order.MemberHash{byte(i), byte(i >> 8)}.Placeholder()})
	}
	first, letter := charter.AccountID(v.asRegistrars(open).Number), v.network.Secret("letter")
	for number := range uint32(3) {
		var given order.Letters
		for i := range charter.AccountID(order.MaxList) {
			given.Letters = append(given.Letters, order.Letter{Account: first + i, Number: number + 1, Key: letter.Key()})
		}
		v.submit(check(v.unsigned(charter.Treasury, given).Sign(v.network.Regions[home].Treasurer)))
	}
	v.asRegistrars(order.NewClaim(v.network.Charter.Network, charter.Address{Region: home, Account: first}, keyOf(first, 0), letter))
}
