package roll

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

const memo = "Opening balance"

// fund plans a draft for each group that has accounts to fund. It finds them by their placeholders, and never by
// a name or a card, which one registrar could put on an account of her own.
func (p *planner) fund(ctx context.Context, books Books) error {
	due := map[uint32][]order.Share{}
	var total charter.Amount
	for _, account := range p.accounts {
		total += account.proposed
		if member := p.memberOf(account); member != nil && member.state() == opened {
			due[account.group()] = append(due[account.group()], order.Share{To: account.ID, Amount: member.balance, Memo: memo})
			total += member.balance
		}
		total = min(total, charter.MaxAmount)
	}
	for group := range due {
		if slices.ContainsFunc(p.waiting, func(draft *order.Signed) bool { return draft.ID == p.nextID[group] }) {
			p.plan.Obstacle = "earlier opening balances await approval, and must be approved or declined first"
			return nil
		}
	}
	if balance, err := books.Treasury(ctx); err != nil {
		return err
	} else if balance < total {
		p.plan.Obstacle = fmt.Sprintf("the balances need %s, and until the trustees issue more the treasury has %s", p.money(total), p.money(balance))
		return nil
	}
	for _, group := range slices.Sorted(maps.Keys(due)) {
		p.addPart(p.nextID[group], order.PayMany{Shares: due[group]})
	}
	return nil
}

// judgeDrafts returns those that pay just what this file says is due, and warns of the rest.
func (p *planner) judgeDrafts() (agreed []*order.Signed) {
	for _, draft := range p.waiting {
		warned, seen := len(p.plan.Warnings), map[charter.AccountID]bool{}
		for _, share := range draft.Body.(order.PayMany).Shares {
			if seen[share.To] || !p.isDue(share, draft.ID) {
				p.warn("the treasurer %.16s has proposed %s for %s, which is not due by this file. Decline that proposal", draft.Signers[0].Key, p.money(share.Amount), p.address(share.To))
			}
			seen[share.To] = true
		}
		if len(p.plan.Warnings) == warned {
			agreed = append(agreed, draft)
		}
	}
	return agreed
}

// isDue holds only under the id of the payee's own group, since two groups' drafts can both be paid.
func (p *planner) isDue(share order.Share, under order.ID) bool {
	account := p.byID[share.To]
	member := p.memberOf(account)
	return member != nil && account.paid == 0 && !account.Closed && under == p.nextID[account.group()] &&
		share == order.Share{To: account.ID, Amount: member.balance, Memo: memo}
}

// approve offers one draft under each id, since two treasurers may have proposed the same.
func (p *planner) approve(agreed []*order.Signed, by charter.Key) {
	if len(agreed) < len(p.waiting) {
		p.plan.Obstacle = "what was proposed does not agree with this file"
		return
	}
	taken := map[order.ID]bool{}
	for _, draft := range agreed {
		if draft.Signers[0].Key != by && !taken[draft.ID] {
			taken[draft.ID] = true
			p.plan.Drafts = append(p.plan.Drafts, draft.Bytes())
		}
	}
	if len(taken) == 0 && len(agreed) > 0 {
		p.plan.Obstacle = "this key proposed the balances, and only another treasurer or a registrar can approve them"
	}
}
