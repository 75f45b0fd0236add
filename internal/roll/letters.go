package roll

import (
	"fmt"
	"strings"

	"kestrelsound.coop/islandline/client"
)

// write plans a letter for each member who is ready, or for the one who has a number.
func (p *planner) write(number string) {
	members := p.rows
	if number != "" {
		member := p.rowOf[Placeholder(number)]
		if member == nil {
			p.plan.Obstacle = fmt.Sprintf("the file has no member number %q", number)
			return
		} else if member.state() != ready {
			p.plan.Obstacle = fmt.Sprintf("the account of %q is %s, so it has no letter", member.name, strings.ToLower(tallies[member.state()].Words))
			return
		}
		members = []*row{member}
	}
	for _, member := range members {
		if member.state() == ready {
			p.plan.Letters = append(p.plan.Letters, client.RollLetter{
				Number: member.number, Name: member.name, Address: p.address(member.account.ID), Balance: member.account.paid, Post: member.post,
			})
		}
	}
	if len(p.plan.Letters) == 0 {
		p.plan.Obstacle = "no account is ready to be claimed"
		return
	}
	p.plan.Letter = []string{
		fmt.Sprintf("%s has opened an account for you, with the balance above. It can be paid already. Nobody can spend from it until you claim it, and there is no deadline.", p.network.Name),
		"To claim it, bring this letter, proof of who you are, and your phone to the cooperative's office. We will help you to open the wallet. In it, choose “I have a letter about my account”.",
		"Two registrars will each check who you are, and scan your phone. The account's key is made on your phone, and never leaves it.",
		"This letter alone gives nobody your money. If you lose it, the office prints another. If the name or the balance is wrong, tell us.",
	}
}
