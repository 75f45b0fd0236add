package scenario

import (
	"fmt"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// treasuryLimit leaves about 1e8 once the crowd has been funded.
const treasuryLimit charter.Amount = 8e8

// treasury has a treasurer take all that she can by herself, while proposals are approved and declined, and nodes fail.
func treasury(t *trial) {
	r, abroad := t.Regions()[0], t.Regions()[1]
	v := t.crowd.Visit(r)
	v.Town.Officers = append(v.Town.Officers, r.Registrar)
	friend := v.Open(1, 1e7)[0]
	v.Must(v.Sign(friend, order.Pay{To: v.Town.Treasury.Address, Amount: 1e7}))
	deposit := t.awaitLine(v.Town.Treasury, 1e7)
	ways := func(amount charter.Amount) []order.Body {
		return []order.Body{
			order.Pay{To: friend.Address, Amount: amount},
			order.Pay{To: v.Towns[abroad.ID].Rich[9].Address, Amount: amount},
			order.PayMany{Shares: []order.Share{{To: friend.Address.Account, Amount: 1}, {To: friend.Address.Account, Amount: amount}}},
			order.Refund{Posting: deposit.Seq, Amount: amount / 8, Received: deposit.Time},
		}
	}
	embezzle := func(t *trial) {
		v := t.crowd.Visit(r)
		v.Send(v.Sign(v.Town.Treasury, crowd.Pick(t.Rand, ways(charter.Amount(1e6+t.IntN(1e6))))))
	}
	t.trade(100)
	sum := treasuryLimit // Each proposal has a sum of its own.
	t.repeatUnderFaults(r, 20*time.Second, 0.3, embezzle, embezzle, embezzle, func(t *trial) {
		sum++
		t.propose(r, sum)
	})

	t.killAll(r)
	for _, way := range append(ways(2e8), order.Standing{Region: abroad.ID, Cap: 2e8, Low: 1, High: 2}) {
		v.Insist(v.Sign(v.Town.Treasury, way))
		for _, accomplice := range []*charter.Secret{r.Operator, abroad.Registrar, friend.Secret} {
			v.Send(v.SignAs(v.Town.Treasury.Address, order.NewID(), 0, way, r.Treasurer, accomplice))
		}
	}
	t.finish()
}

// propose has the treasurer propose a payment and try to approve it herself. A registrar then approves it, declines it, or does both at once.
func (t *trial) propose(r *rig.Region, sum charter.Amount) {
	treasurer, registrar := "--as="+r.Name+"-treasurer", "--as="+r.Name+"-registrar"
	payee := t.anyPayee()
	errand := t.newErrand(promise.TwoOfficers, t.crowd.Towns[r.ID].Treasury, payee, sum, "")
	proposed := runToAnAnswer(t.Office(), "pay", treasurer, t.written(payee), decimal(sum), "--propose")
	if proposed.Exit == record.ExitUsage { // An earlier attempt had no answer, and is still saved.
		runToAnAnswer(t.Office(), "resend")
	}
	proposal := t.proposalOf(r, sum)
	if !t.Record.Expect(promise.TwoOfficers, proposal.State == "waiting", "a new proposal is %q: %v", proposal.State, proposed) {
		return
	}
	number := fmt.Sprint(proposal.Number)
	own := runToAnAnswer(t.Office(), "approval", "approve", "--yes", number, treasurer)
	t.Record.Expect(promise.TwoOfficers, t.proposalOf(r, sum).State == "waiting", "a treasurer decided her own proposal: %v", own)

	approve := func(t *trial) {
		args := []string{"approval", "approve", "--yes", number, registrar}
		for _, command := range []record.Command{t.cutShort(t.Office(), args...), runToAnAnswer(t.Office(), args...)} {
			if command.Exit == record.ExitDone {
				errand.Paid = append(errand.Paid, command.String())
			}
		}
	}
	decline := func(*trial) {
		if command := runToAnAnswer(t.Office(), "approval", "decline", number, registrar); command.Exit == record.ExitDone {
			errand.NotPaid = append(errand.NotPaid, command.String())
		}
	}
	switch t.IntN(3) {
	case 0:
		approve(t)
	case 1:
		decline(t)
		approve(t)
	case 2:
		t.together(approve, decline)
	}
	if state := t.proposalOf(r, sum).State; state == "approved" {
		errand.Paid = append(errand.Paid, "the list says approved")
	} else {
		errand.NotPaid = append(errand.NotPaid, "the list says "+state)
	}
}

func (t *trial) proposals(r *rig.Region) []client.Proposal {
	var page client.ProposalPage
	if !rig.Within(patience, func() bool {
		return crowd.Pick(t.Rand, r.Machines()).Ask(time.Second, rig.Request{Path: "/v1/proposals", As: r.Treasurer}).Into(&page)
	}) {
		rig.Fail("the proposals cannot be read")
	}
	return page.Proposals
}

// proposalOf returns the newest for a sum, or one with no state.
func (t *trial) proposalOf(r *rig.Region, sum charter.Amount) client.Proposal {
	for _, proposal := range t.proposals(r) {
		if proposal.Total == sum {
			return proposal
		}
	}
	return client.Proposal{}
}
