package roll

import (
	"context"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

const memo = "Opening balance"

// rowsInADraft leave a proposal room for the draft's other fields and its signature.
var rowsInADraft = (order.MaxProposalBytes - 512) / order.RunRow{Memo: memo}.Size()

// payment finds an account by its placeholder, and never by a name or a card, which one registrar could put on an account of her own.
func (p *planner) payment(member *row) order.RunRow {
	return order.RunRow{To: charter.Address{Region: p.region.ID, Account: member.account.ID}, Before: member.account.Paid, Amount: member.balance - member.account.Paid, Memo: memo}
}

// fund plans the drafts that pay what has been neither paid nor proposed.
func (p *planner) fund(ctx context.Context, books Books) error {
	var due []order.RunRow
	var total charter.Amount
	for _, member := range p.rows {
		switch member.state() {
		case opened:
			due = append(due, p.payment(member))
			total += p.payment(member).Amount
		case proposed:
			if total += p.payment(member).Amount; member.account.proposed != p.payment(member).Amount {
				p.plan.LeftOut = append(p.plan.LeftOut, fmt.Sprintf("line %d: %s, %s, is left out until the proposal of another sum is declined", member.line, member.number, member.name))
			}
		case unopened:
			if member.isDue() {
				p.leaveOut(member)
			}
		}
	}
	if balance, err := books.Treasury(ctx); err != nil {
		return err
	} else if balance < total {
		p.plan.Obstacle = fmt.Sprintf("the balances need %s, and until the trustees issue more the treasury has %s", p.money(total), p.money(balance))
		return nil
	}
	for rows := range slices.Chunk(due, rowsInADraft) {
		p.addPart(order.PayRun{Run: Run, Follows: p.RunOrders + uint64(len(p.plan.Parts)), Rows: rows})
	}
	return nil
}

// judgeDrafts returns those that pay just what this file says is due, and warns of the rest.
func (p *planner) judgeDrafts() (agreed []*order.Signed) {
	for _, draft := range p.waiting {
		warned, seen := len(p.plan.Warnings), map[charter.Address]bool{}
		for _, row := range draft.Body.(order.PayRun).Rows {
			if seen[row.To] || !p.agrees(row) {
				p.warn("the treasurer %.16s has proposed %s for %s, which is not due by this file. Decline that proposal",
					draft.Signers[0].Key, p.money(row.Amount), p.network.FormatAddress(row.To))
			}
			seen[row.To] = true
		}
		if len(p.plan.Warnings) == warned {
			agreed = append(agreed, draft)
		}
	}
	return agreed
}

// agrees lets a row have been paid since its draft was read: it then states the wrong sum, and the ledger refuses it.
func (p *planner) agrees(row order.RunRow) bool {
	member := p.memberOf(p.byID[row.To.Account])
	if member == nil || member.account.Closed {
		return false
	}
	return member.isDue() && row == p.payment(member) || row == order.RunRow{To: p.payment(member).To, Amount: member.balance, Memo: memo}
}

func (p *planner) proposedTotal() (total charter.Amount) {
	for _, member := range p.rows {
		if member.state() == proposed {
			total += member.account.proposed
		}
	}
	return total
}

func (p *planner) approve(ctx context.Context, books Books, agreed []*order.Signed, by charter.Key) (err error) {
	if len(agreed) < len(p.waiting) {
		p.plan.Obstacle = "what was proposed does not agree with this file"
		return nil
	}
	if p.plan.Obstacle, err = books.ObstacleToPaying(ctx, p.proposedTotal()); err != nil || p.plan.Obstacle != "" {
		return err
	}
	offered := map[charter.AccountID]bool{}
	for _, draft := range slices.Backward(agreed) { // The oldest comes last.
		if draft.Signers[0].Key != by {
			p.plan.Drafts = append(p.plan.Drafts, draft.Bytes())
			for _, row := range draft.Body.(order.PayRun).Rows {
				offered[row.To.Account] = true
			}
		}
	}
	for _, member := range p.rows {
		if member.isDue() && member.state() != closed && (member.account == nil || !offered[member.account.ID]) {
			p.leaveOut(member)
		}
	}
	if len(p.plan.Drafts) == 0 && len(agreed) > 0 {
		p.plan.Obstacle = "this key proposed the balances, and only another treasurer or a registrar can approve them"
	}
	return nil
}
