package roll

import (
	"fmt"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// write plans a letter for each member who has none that stands, and then copies of the officer's own.
// Given a member number, it plans one that replaces hers.
func (p *planner) write(by charter.Key, number string) {
	if number != "" {
		p.replace(number)
	} else {
		p.writeAll(by)
	}
	p.plan.Letter = []string{
		fmt.Sprintf("%s has opened an account for you. It can be paid already. Nobody can spend from it until you claim it, and there is no deadline.", p.network.Name),
		"To claim it, bring this letter, proof of who you are, and your phone to the cooperative's office. We will help you to open the wallet. In it, choose “I have a letter about my account”, and type the account and the secret yourself. A registrar then checks who you are, and scans your phone.",
		"Show the secret to nobody, not even a registrar. It is no use without one, so if you lose this letter your money is safe: ask us for another. If the name or the balance is wrong, tell us.",
	}
}

func (p *planner) writeAll(by charter.Key) {
	var copies []client.RollLetter
	others := 0
	for _, member := range p.rows {
		switch state := member.state(); {
		case state == ready:
			p.plan.Letters = append(p.plan.Letters, p.nextLetter(member))
		case state == written && slices.Equal(member.account.Letter.By, []charter.Key{by}):
			given, letter := &member.account.Letter, p.nextLetter(member)
			letter.Serial, letter.Generation, letter.Key = given.Number, given.Generation, &given.Key
			copies = append(copies, letter)
		case state == written:
			others++
		case state < ready:
			p.leaveOut(member)
		}
	}
	if p.plan.Letters = append(p.plan.Letters, copies...); len(p.plan.Letters) == 0 && others > 0 {
		p.plan.Obstacle = "another officer has written the letters, and only she can write copies. To replace one, give its member number"
	} else if len(p.plan.Letters) == 0 {
		p.plan.Obstacle = "no account is ready for a letter"
	}
}

func (p *planner) replace(number string) {
	switch member := p.rowOf[Placeholder(number)]; {
	case member == nil:
		p.plan.Obstacle = fmt.Sprintf("the file has no member number %q", number)
	case member.state() != ready && member.state() != written:
		p.plan.Obstacle = fmt.Sprintf("the account of %q is %s, so it has no letter", member.name, strings.ToLower(tallies[member.state()].Words))
	default:
		p.plan.Letters = []client.RollLetter{p.nextLetter(member)}
	}
}

func (p *planner) nextLetter(member *row) client.RollLetter {
	account := member.account
	return client.RollLetter{
		Number: member.number, Name: member.name, Address: p.address(account.ID), Balance: account.Paid, Owed: member.owed, Post: member.post,
		Serial: account.Letter.Number + 1, Generation: p.region.Generation,
	}
}
