package roll

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"
	"sort"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/desk"
	"kestrelsound.coop/islandline/order"
)

// An opening is the rows whose keys begin with the same bits. Two files that differ in a few rows agree on all other
// openings, however they are sorted, and the ledger does not open the same list twice under one id.
type opening struct {
	group uint32 // a one, and then those bits
	rows  []*row
	id    order.ID
}

func (r *Roll) openings(ctx context.Context, books Books) (all []opening, err error) {
	all = divide(1, slices.SortedFunc(maps.Values(r.rowOf), func(a, b *row) int { return bytes.Compare(a.key[:], b.key[:]) }))
	for i := range all {
		if all[i].id, err = nextOpening(ctx, books, all[i].group); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// divide halves a group, which is sorted by key, until each part fits in one order.
func divide(group uint32, rows []*row) []opening {
	unused := bits.LeadingZeros32(group)
	if len(rows) <= order.MaxList || unused == 0 {
		return []opening{{group: group, rows: rows}}
	}
	half := sort.Search(len(rows), func(i int) bool { return binary.BigEndian.Uint32(rows[i].key[:])>>unused&1 == 1 })
	return append(divide(group<<1, rows[:half]), divide(group<<1|1, rows[half:])...)
}

// open plans accounts for the rows that have none, and cards for those that have. So it takes two rounds.
func (p *planner) open(groups []opening) {
	for _, group := range groups {
		var open order.Open
		for _, member := range group.rows {
			if member.account == nil {
				open.Members = append(open.Members, order.Member{Key: member.key, Name: member.name})
			}
		}
		if len(open.Members) > 0 {
			p.addPart(group.id, open)
		}
	}
	var cards []order.Card
	for _, account := range p.accounts {
		if member := p.memberOf(account); member != nil && member.needsCard() {
			cards = append(cards, order.Card{Account: account.ID, Number: member.number, Phone: member.phone})
		}
	}
	for some := range slices.Chunk(cards, desk.CardsAtOnce) {
		p.addPart(order.NewID(), order.FileCards{Cards: some})
	}
	for _, spare := range p.spares {
		p.addPart(order.NewID(), order.Close{Account: spare.ID})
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

func (p *planner) addPart(id order.ID, body order.Body) {
	p.plan.Parts = append(p.plan.Parts, client.RollPart{ID: id, Body: order.AppendBody(nil, body)})
}
