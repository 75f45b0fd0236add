package roll

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/membersearch"
	"kestrelsound.coop/islandline/internal/plain"
)

// A Request asks for the plan of one step.
type Request struct {
	Step client.RollStep
	By   charter.Key
	// ByTreasurer is set if that key may read the treasury's history, and so what each member was funded with.
	ByTreasurer bool
	Number      string // of the one member whose letter is wanted, or empty
}

type state int

const (
	faulty state = iota
	unopened
	opened
	proposed
	ready
	written
	claimed
	closed
)

var tallies = [...]client.RollTally{
	faulty:   {State: "faulty", Words: "Faulty"},
	unopened: {State: "new", Words: "To be opened"},
	opened:   {State: "opened", Words: "To be funded"},
	proposed: {State: "proposed", Words: "Awaiting approval"},
	ready:    {State: "ready", Words: "To be sent a letter"},
	written:  {State: "written", Words: "Ready to be claimed"},
	claimed:  {State: "claimed", Words: "Claimed"},
	closed:   {State: "closed", Words: "Closed"},
}

func (r *row) state() state {
	switch account := r.account; {
	case r.fault != nil:
		return faulty
	case account == nil:
		return unopened
	case account.Closed:
		return closed
	case account.proposed != 0 && (account.Paid == 0 || r.isDue()):
		return proposed
	case r.isDue():
		return opened
	case account.Claimed:
		return claimed
	case account.LetterStands:
		return written
	}
	return ready
}

// A planner is a roll, set against the ledger.
type planner struct {
	*Roll
	*register
	plan       client.RollPlan
	showsFunds bool
	// spares are the empty accounts of members who have an older one. A stale plan can open one, once the older was funded and closed.
	spares []*Account
}

// Plan says how the roll stands, and what a step has left to do. It may be called once.
func (r *Roll) Plan(ctx context.Context, books Books, asked Request) (_ client.RollPlan, err error) {
	p := &planner{Roll: r, showsFunds: asked.ByTreasurer, plan: client.RollPlan{
		Members: len(r.rows), Total: r.total, Owed: r.owed, Generation: r.region.Generation, Faults: []string{}, Warnings: []string{}, Overdrawn: []string{},
	}}
	if p.register, err = readRegister(ctx, books); err != nil {
		return client.RollPlan{}, err
	}
	p.matchAccounts()
	unowned := p.deductSpent()
	for _, member := range p.rows {
		if err := p.lookUpPayments(ctx, books, member); err != nil {
			return client.RollPlan{}, err
		}
	}
	doubt := p.doubtOfBalances(unowned)
	p.judgeRows()
	agreed := p.judgeDrafts()
	switch {
	case asked.Step == client.RollPreview:
	case len(p.plan.Faults) > 0:
		p.plan.Obstacle = "the file has faults"
	case p.Level < charter.GateClaims:
		p.plan.Obstacle = fmt.Sprintf("this needs level %d, which the region's operator has not yet activated", charter.GateClaims)
	case r.network.TreasuryLimit == 0:
		p.plan.Obstacle = "the charter sets no limit on a treasurer, so nothing can wait for a second officer"
	case doubt != "" && (asked.Step == client.RollFund || asked.Step == client.RollApprove):
		p.plan.Obstacle = doubt
	case asked.Step == client.RollOpen:
		p.open()
	case asked.Step == client.RollFund:
		err = p.fund(ctx, books)
	case asked.Step == client.RollApprove:
		err = p.approve(ctx, books, agreed, asked.By)
	case asked.Step == client.RollLetters:
		p.write(asked.By, asked.Number)
	case asked.Step == client.RollList:
		p.list()
	}
	return p.plan, err
}

func (p *planner) list() {
	for _, member := range p.rows {
		listed := client.RollRow{Number: member.number, Name: member.name, Phone: member.phone, State: tallies[member.state()].State}
		if member.account != nil {
			listed.Address = p.address(member.account.ID)
		}
		p.plan.Rows = append(p.plan.Rows, listed)
	}
}

func sameName(a, b string) bool { return a == b || plain.Words(a) == plain.Words(b) }

// matchAccounts gives each row the account that was funded, or else its oldest that is open.
//
// Every account must be some row's, by number and by name, unless it was closed before it was funded. Otherwise
// a row whose number had been corrected could not be told from a new member.
func (p *planner) matchAccounts() {
	rank := func(account *Account) int {
		switch {
		case account.Paid != 0:
			return 0
		case !account.Closed:
			return 1
		}
		return 2
	}
	for _, account := range slices.SortedStableFunc(slices.Values(p.accounts), func(a, b *Account) int { return rank(a) - rank(b) }) {
		member := p.rowOf[account.FirstKey]
		withdrawn := account.Closed && account.Paid == 0
		switch {
		case withdrawn && member == nil:
		case withdrawn && (member.account != nil || member.replaces(account)):
			member.withdrawn = append(member.withdrawn, account)
		case member == nil:
			p.plan.Faults = append(p.plan.Faults, fmt.Sprintf("no row has the number under which %q was brought in, as %s. The file must list every such member, under that number%s",
				account.Name, p.address(account.ID), orClose(account)))
		case member.account == nil:
			member.account = account
		case account.Paid == 0 && !account.Claimed:
			p.spares = append(p.spares, account)
		}
	}
}

// replaces reports whether a row asks for a new account in the place of one that was closed before it was funded.
// Capitals count, since they may be what was corrected. But a member who held her account and has left is not brought back by them.
func (r *row) replaces(closed *Account) bool {
	isRenamed := !sameName(r.name, closed.Name) || !closed.Claimed && plain.Text(r.name) != plain.Text(closed.Name)
	return isRenamed || r.answered(isOwed)
}

func orClose(account *Account) string {
	if account.Paid != 0 {
		return ""
	}
	return "; or if that was a mistake, close the account"
}

func (p *planner) judgeRows() {
	counted := tallies
	for _, member := range p.rows {
		p.judgeRow(member)
		if member.fault != nil {
			p.plan.Faults = append(p.plan.Faults, fmt.Sprintf("line %d: %v", member.line, member.fault))
		}
		if member.owed > 0 {
			p.plan.Overdrawn = append(p.plan.Overdrawn, fmt.Sprintf("line %d: %s, %s, owes %s", member.line, member.number, member.name, p.money(member.owed)))
		}
		p.judgeCard(member)
		tally := &counted[member.state()]
		tally.Members++
		tally.Total += member.balance
	}
	p.plan.States = slices.DeleteFunc(counted[:], func(tally client.RollTally) bool { return tally.Members == 0 })
	for _, title := range p.titles {
		p.plan.Titles = append(p.plan.Titles, fmt.Sprintf("%.80s", title.Text()))
	}
}

func (p *planner) judgeRow(member *row) {
	switch account := member.account; {
	case member.fault != nil:
	case account == nil:
		if _, found := p.others[member.key]; found { // To name the account would be a search, off the record.
			member.blame("the card of another account has this number already, and a registrar can search for it. One registrar can write any card, so have another officer ask the member whether that account is hers. If it is, delete the row and pay her by a payroll. If not, correct the card")
		} else if other, found := p.unnumbered[membersearch.NameKey(member.name)]; found {
			p.warn("line %d: %s has this name already, and no member number. If that account is hers, delete the row and pay her by a payroll, or she will have two", member.line, p.address(other))
		}
	case !sameName(member.name, account.Name):
		member.blame("this number was brought in as %q, %s, and an account's name never changes. Write that name%s", account.Name, p.address(account.ID), orClose(account))
	case account.Closed && account.Paid == 0 && member.isDue():
		member.blame(`%s was closed before it was funded. Delete the row, or to open a new account for its %s, write %q beside it in a column headed "answer"`, p.address(account.ID), p.money(member.balance), isOwed)
	case member.isDue() && account.paidAlone && !account.Closed:
		p.warn("line %d: a treasurer alone has paid %s %s in the name of the opening balances, so only the rest is due", member.line, p.address(account.ID), p.funds(account))
	case account.Paid != 0 && account.Paid != member.balance:
		p.warn("line %d: %s was funded with %s, and is not funded again. The file has %s", member.line, p.address(account.ID), p.funds(account), p.money(member.balance))
	}
}

// funds keeps a member's opening balance from a registrar, who reads a history only on record.
func (p *planner) funds(account *Account) string {
	if !p.showsFunds {
		return "another sum"
	}
	return p.money(account.Paid)
}

// leaveOut names a row that a step passes over, since an earlier step is still to come for it.
func (p *planner) leaveOut(member *row) {
	p.plan.LeftOut = append(p.plan.LeftOut, fmt.Sprintf("line %d: %s, %s, is left out, and is still %s", member.line, member.number, member.name, strings.ToLower(tallies[member.state()].Words)))
}

func (p *planner) warn(format string, args ...any) {
	p.plan.Warnings = append(p.plan.Warnings, fmt.Sprintf(format, args...))
}

func (r *Roll) address(account charter.AccountID) string {
	return r.network.FormatAddress(charter.Address{Region: r.region.ID, Account: account})
}

func (r *Roll) money(amount charter.Amount) string { return r.network.Currency.Format(amount) }
