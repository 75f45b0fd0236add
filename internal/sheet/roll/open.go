package roll

import (
	"slices"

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
		} else if member.needsCard() {
			cards = append(cards, order.Card{Account: member.account.ID, Number: member.number, Phone: member.phone})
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
