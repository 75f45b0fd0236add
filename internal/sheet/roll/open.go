package roll

import (
	"slices"
	"strings"

	"kestrelsound.coop/islandline/internal/membersearch"
	"kestrelsound.coop/islandline/order"
)

// open plans accounts for the rows that have none, and cards for those that have. So it takes two rounds.
// The ledger refuses a list that has a member whom another desk has opened meanwhile, and the next round leaves her out.
func (p *planner) open() {
	var members []order.Member
	var cards []order.Card
	for _, member := range p.rows {
		if member.account == nil {
			members = append(members, order.Member{Key: member.key, Name: member.name})
		} else if card, isNew := p.cardOf(member); isNew {
			cards = append(cards, card)
		}
	}
	for some := range slices.Chunk(members, order.MaxList) {
		p.addPart(order.Open{Members: some})
	}
	for some := range slices.Chunk(cards, membersearch.CardsAtOnce) {
		p.addPart(order.FileCards{Cards: some})
	}
	for _, spare := range p.spares {
		p.addPart(order.Close{Account: spare.ID})
	}
}

// cardOf lets the file decide a card until the member claims the account. After that the desk does.
// A copy that has lost something to a spreadsheet, such as a leading zero or the column of phones, takes nothing from the card.
func (p *planner) cardOf(member *row) (card order.Card, isNew bool) {
	account := member.account
	if account == nil || account.Claimed || account.Closed {
		return card, false
	}
	filed := order.Card{Account: account.ID, Number: account.Number, Phone: account.Phone}
	card = filed
	if card.Number != member.number && membersearch.NumberKey(card.Number) != membersearch.NumberKey(member.number) {
		card.Number = member.number
	}
	if p.hasPhones && card.Phone != member.phone &&
		(membersearch.PhoneKey(card.Phone) != membersearch.PhoneKey(member.phone) || hasPrefix(member.phone) && !hasPrefix(card.Phone)) {
		card.Phone = member.phone
	}
	return card, card != filed
}

// hasPrefix reports whether a phone begins with what a spreadsheet drops from a number.
func hasPrefix(phone string) bool { return strings.IndexAny(strings.TrimPrefix(phone, "("), "+0") == 0 }

func (p *planner) judgeCard(member *row) {
	if card, isNew := p.cardOf(member); isNew && member.fault == nil {
		p.plan.Cards++
		if filed := member.account.Phone; filed != "" && filed != card.Phone {
			p.warn("line %d: the card has the phone %q, which becomes %q if this file is opened", member.line, filed, card.Phone)
		}
	}
}

// memberOf returns the row whose account this is, or nil.
func (p *planner) memberOf(account *Account) *row {
	if account == nil {
		return nil
	}
	if member := p.rowOf[account.FirstKey]; member != nil && member.account == account {
		return member
	}
	return nil
}

func (p *planner) addPart(body order.Body) {
	p.plan.Parts = append(p.plan.Parts, order.AppendBody(nil, body))
}
