package api_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// startLimited returns a region whose treasurer may spend 100 a day.
func startLimited(t *testing.T) *region {
	r := start(t)
	must(0, r.client.PostNotice(r.ctx, r.Network.Sign(r.Network.Charter.Next(charter.Amendment{TreasuryLimit: 100}).Draft())))(t)
	r.decree(order.Issue{Number: 99, Amount: 1000}, r.Network.Trustees[:2]...)
	return r
}

func TestAProposalLapsesIfItsPayrollWasPaidMeanwhile(t *testing.T) {
	r := startLimited(t)
	treasurer, wages := r.client.As(r.officers.Treasurer), order.Pay{To: r.at(bob), Amount: 10}
	unsigned := order.Order{
		Network: r.Network.Charter.Network, Region: r.ID, ID: order.NewDraftID(wages.Kind()), Body: wages,
		NotAfter: must(treasurer.Time(r.ctx))(t).Time + charter.Time(order.ProposalLife.Milliseconds()),
	}
	draft := must(unsigned.Sign(r.officers.Treasurer))(t)
	r.decree(order.Propose{Orders: draft.Bytes()}, r.officers.Treasurer)
	state := func() string { return must(treasurer.Proposals(r.ctx, 0))(t).Proposals[0].State }
	before := state()
	must(treasurer.Send(r.ctx, charter.Treasury, draft.ID.AsPayroll(), wages))(t)
	if after := state(); before != client.ProposalWaiting || after != client.ProposalLapsed {
		t.Errorf("it was %s, and is %s", before, after)
	}
}

func TestAPayrollThatIsApprovedDuringADirectRunIsPaidOnce(t *testing.T) {
	r := startLimited(t)
	treasurer, wages := r.client.As(r.officers.Treasurer), order.Pay{To: r.at(bob), Amount: 10}
	balance := func() charter.Amount { return must(treasurer.Account(r.ctx, charter.Treasury))(t).Balance }
	before := balance()
	unsigned := order.Order{
		Network: r.Network.Charter.Network, Region: r.ID, ID: order.NewDraftID(wages.Kind()), Body: wages,
		NotAfter: must(treasurer.Time(r.ctx))(t).Time + charter.Time(order.ProposalLife.Milliseconds()),
	}
	// The direct run has read the books by now, and found nothing paid or proposed.
	r.decree(order.Propose{Orders: must(unsigned.Sign(r.officers.Treasurer))(t).Bytes()}, r.officers.Treasurer)
	must(r.client.Submit(r.ctx, must(unsigned.Sign(r.officers.Treasurer, r.officers.Registrars[0]))(t)))(t)
	_, err := treasurer.Send(r.ctx, charter.Treasury, unsigned.ID.AsPayroll(), wages)
	if paid := before - balance(); paid != wages.Amount {
		t.Errorf("the treasury paid %d for wages of %d, and the direct run's error was %v", paid, wages.Amount, err)
	}
}

func TestATreasurerCannotForgeTheSecondSignature(t *testing.T) {
	r := startLimited(t)
	tooMuch := order.Pay{To: r.at(bob), Amount: 101}
	forged := r.Sign(charter.Treasury, tooMuch, r.officers.Treasurer, charter.NewSecret())
	forged.Signers[1].Key = r.officers.Registrars[0].Key()
	refused(r.client.Submit(r.ctx, forged))(t, client.CodeBadSignature)
	refused(r.client.Submit(r.ctx, r.Sign(charter.Treasury, tooMuch, r.officers.Treasurer, charter.NewSecret())))(t, client.CodeNeedsApproval)
	r.decree(tooMuch, r.officers.Treasurer, r.officers.Registrars[0])
}
