package ledger

import (
	"cmp"
	"errors"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// What one officer spends from the treasury is counted as a member's spending is, against the charter's limit.
// What a second officer has signed too is not counted. The limit belongs to the treasury, so its treasurers share it.

// proposalTable has, under each treasurer's key, a count of his proposals, and then a ring of the last [MaxProposals].
const proposalTable Table = 113

// MaxProposals bounds one treasurer's in seven days, and so what he can make the other officers read.
const MaxProposals = 1024

// LacksApproval reports whether an entitled order must be refused for want of a second officer.
func (l *Ledger) LacksApproval(now charter.Time, signed *order.Signed) bool {
	cost := l.costAlone(signed)
	return cost != 0 && (signed.ID.IsDraft() || cost > l.view.leftOf(l.charter.TreasuryLimit, charter.Treasury, l.countedAt(now)))
}

// ErrUnaffordable is no refusal, since that would end the proposal for good.
var ErrUnaffordable = errors.New("the treasury's balance is too small, so the proposal goes on waiting")

func (l *Ledger) waitsForFunds(o *order.Order, refusal Refusal) bool {
	return refusal == InsufficientFunds && o.IsProposed() && l.Level() >= charter.GateProposalsWait
}

// LeftAlone returns how much more one officer may spend from the treasury, if the charter has a limit.
func (v View) LeftAlone(inForce *charter.Charter, now charter.Time) charter.Amount {
	return v.leftOf(inForce.TreasuryLimit, charter.Treasury, dayAround(now))
}

// costAlone returns what an order counts against the treasury's limit.
func (l *Ledger) costAlone(signed *order.Signed) charter.Amount {
	if signed.Account != charter.Treasury || l.charter.TreasuryLimit == 0 || l.hasTwoOfficers(signed) {
		return 0
	}
	return order.Commits(signed.Body)
}

// hasTwoOfficers counts keys, so neither signing twice nor holding two offices is any use.
func (l *Ledger) hasTwoOfficers(signed *order.Signed) bool {
	officers := slices.DeleteFunc(signed.Keys(), func(key charter.Key) bool { return !l.inOffice().Approves(key) })
	return slices.ContainsFunc(officers, func(key charter.Key) bool { return key != officers[0] })
}

func (l *Ledger) spendAlone(signed *order.Signed) {
	if cost := l.costAlone(signed); cost != 0 && !l.countsWhenDrawn(signed) {
		l.addOutgoing(charter.Treasury, cost)
	}
}

// countsWhenDrawn reports whether an order gives an allowance whose top-ups count against the treasury's limit.
// It does even while the charter has none, since the allowance may outlast that.
func (l *Ledger) countsWhenDrawn(signed *order.Signed) bool {
	allows := signed.Account == charter.Treasury && signed.Body.Kind() == order.KindStanding
	return allows && !l.hasTwoOfficers(signed) && l.Level() >= charter.GateTopUpsCount
}

// leftToDraw returns how much more its payer's daily limit lets an allowance grant.
func (l *Ledger) leftToDraw(standing *Standing) charter.Amount {
	if standing.Alone && l.charter.TreasuryLimit != 0 {
		return l.view.leftOf(l.charter.TreasuryLimit, charter.Treasury, l.countedAt(l.now))
	}
	return l.view.leftToday(l.accounts.get(standing.Account), l.countedAt(l.now))
}

func (l *Ledger) spendDrawn(standing *Standing, amount charter.Amount) {
	if standing.Alone {
		l.addOutgoing(charter.Treasury, amount)
	} else {
		l.spend(standing.Account, amount)
	}
}

// A Proposal says where the books have an [order.Propose]. No rule about money reads one.
type Proposal struct {
	Number uint64 // its place among the treasury's orders, from 1
	Made   charter.Time
	ID     order.ID
	By     charter.Key
	Void   bool // Its treasurer has since been suspended, and reinstated.
}

func (p *Proposal) code(c *coder) {
	number(c, &p.Number)
	number(c, &p.Made)
	c.fixed(p.ID[:])
	c.fixed(p.By[:])
	if c.more(p.Void) {
		c.flag(&p.Void)
	}
}

func (l *Ledger) propose(signed *order.Signed) Refusal {
	if signed.Account != charter.Treasury {
		return OnlyForTreasury
	}
	p := Proposal{Number: l.summary.Official + 1, Made: l.now, ID: signed.ID, By: l.EntitledSigners(signed)[0]}
	made, _ := l.view.count(proposalTable, p.By[:])
	place := appendKey(slices.Clone(p.By[:]), made%MaxProposals)
	if oldest := new(Proposal); l.view.get(proposalTable, place, oldest) && oldest.isRecent(l.now) && oldest.Made <= l.now {
		return TooManyProposals
	}
	if refusal := l.proposeRun(&signed.Order); refusal != Accepted {
		return refusal
	}
	l.put(proposalTable, place, &p)
	l.putCount(proposalTable, p.By[:], made+1)
	return Accepted
}

// voidProposals is for a treasurer who is reinstated. Hers could not be approved meanwhile, so another may have paid the same.
func (l *Ledger) voidProposals(by charter.Key) {
	made, _ := l.view.count(proposalTable, by[:])
	for i := range min(made, MaxProposals) {
		place := appendKey(slices.Clone(by[:]), i)
		if p := new(Proposal); l.view.get(proposalTable, place, p) && !p.Void {
			p.Void = true
			l.put(proposalTable, place, p)
		}
	}
}

func (p *Proposal) isRecent(now charter.Time) bool {
	return now-p.Made <= charter.Time(order.ProposalLife.Milliseconds())
}

// Proposals returns those of some treasurers' that are not too old to be approved, newest first.
func (v View) Proposals(treasurers []charter.Key, now charter.Time) (recent []Proposal) {
	for _, by := range treasurers {
		for p := range rows[Proposal](v, proposalTable, appendKey(slices.Clone(by[:]), 0), after(by[:])) {
			if p.isRecent(now) {
				recent = append(recent, p)
			}
		}
	}
	slices.SortFunc(recent, func(a, b Proposal) int { return cmp.Compare(b.Number, a.Number) })
	return recent
}

// Proposed returns what a proposal holds.
func (v View) Proposed(p Proposal) (body order.Propose) {
	for _, decided := range v.Decisions(charter.Treasury, p.ID, order.MaxBytes) {
		if proposal, is := decided.Order.Body.(order.Propose); is && slices.Contains(decided.Signers, p.By) && decided.Receipt.Time == p.Made {
			body = proposal
		}
	}
	return body
}

// UsedByTreasury reports whether any officer's order has been decided under an id.
func (v View) UsedByTreasury(id order.ID) bool { return len(v.officialOrders(id)) > 0 }
