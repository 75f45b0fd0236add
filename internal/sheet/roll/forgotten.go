package roll

import (
	"maps"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
)

// A restore can forget an account and its funding, but what the account sent to another region stays sent, and the
// corrections charge that to the treasury. They name the account's number and not its member, so the file must say
// whose it was. Her balance is then funded less that sum.

// addForgotten reads the addresses that a member had before restores.
func (r *Roll) addForgotten(member *row, cell string) {
	for _, text := range strings.Fields(cell) {
		address, err := r.network.ParseAddress(text)
		switch earlier := r.hadAccount[address.Account]; {
		case err != nil:
			member.blame("%v", err)
		case address.Region != r.region.ID:
			member.blame("%s was never an account of %s", text, r.region.Name)
		case earlier != nil:
			member.blame("line %d has the same forgotten account, %s", earlier.line, text)
		default:
			r.hadAccount[address.Account] = member
		}
	}
}

// deductSpent takes what forgotten accounts sent abroad off their members' balances, and returns those that no row has.
func (p *planner) deductSpent() (unowned []charter.AccountID) {
	for _, account := range slices.Sorted(maps.Keys(p.Spent)) {
		member, spent := p.hadAccount[account], p.Spent[account]
		if member == nil {
			unowned = append(unowned, account)
			continue
		}
		covered := min(spent, member.balance)
		member.balance -= covered
		p.plan.Total -= covered
		member.owed += spent - covered
		p.plan.Owed += spent - covered
		p.warn("line %d: %s is taken off the balance, since the forgotten account %s had sent that to other regions", member.line, p.money(spent), p.address(account))
	}
	return unowned
}

// doubtOfBalances says why no balance can be paid yet, or nothing if they can, or if none is left to pay.
func (p *planner) doubtOfBalances(unowned []charter.AccountID) string {
	isUnpaid := func(member *row) bool {
		return member.isDue() && (member.account == nil || !member.account.Closed)
	}
	switch {
	case !slices.ContainsFunc(p.rows, isUnpaid):
	case len(p.Unreconciled) > 0:
		doubt := "no balance is paid until the trade with " + strings.Join(p.Unreconciled, ", ") + " is reconciled, since a forgotten account may have spent its own there"
		p.warn("%s", doubt)
		return doubt
	case len(unowned) > 0:
		for _, account := range unowned {
			p.warn(`%s had sent %s to other regions when a restore forgot it. Write that address in its member's row, in a column "forgotten"`, p.address(account), p.money(p.Spent[account]))
		}
		return "no balance is paid until the file says whose each forgotten account was"
	}
	return ""
}
