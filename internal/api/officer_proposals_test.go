package api_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// startLimited returns a region whose treasurer may spend 100 a day.
func startLimited(t *testing.T) *region {
	r := start(t)
	must(0, r.client.PostNotice(r.ctx, r.Network.Sign(r.Network.Charter.Next(charter.Amendment{TreasuryLimit: 100}).Draft())))(t)
	r.decree(order.Issue{Number: 99, Amount: 1000}, r.Network.Trustees[:2]...)
	return r
}

// proposeWages returns a run's order, and its draft as it was before it was signed and proposed.
func (r *region) proposeWages(t *testing.T, follows uint64, before charter.Amount) (order.PayRun, order.Order) {
	wages := order.PayRun{Run: "may", Follows: follows, Rows: []order.RunRow{{To: r.at(bob), Before: before, Amount: 10}}}
	unsigned := order.Order{
		Network: r.Network.Charter.Network, Region: r.ID, ID: order.NewDraftID(wages.Kind()), Body: wages,
		NotAfter: must(r.client.Time(r.ctx))(t).Time + charter.Time(order.ProposalLife.Milliseconds()),
	}
	r.decree(order.Propose{Orders: must(unsigned.Sign(r.officers.Treasurer))(t).Bytes()}, r.officers.Treasurer)
	return wages, unsigned
}

func (r *region) newestProposal(t *testing.T) client.Proposal {
	treasurer := r.client.As(r.officers.Treasurer)
	return must(treasurer.Proposal(r.ctx, must(treasurer.Proposals(r.ctx, 0))(t).Proposals[0].Number))(t)
}

func TestAProposalLapsesIfItsPayrollWasPaidMeanwhile(t *testing.T) {
	r := startLimited(t)
	wages, _ := r.proposeWages(t, 0, 0)
	before := r.newestProposal(t).State
	wages.Follows++
	r.decree(wages, r.officers.Treasurer)
	if after := r.newestProposal(t).State; before != client.ProposalWaiting || after != client.ProposalLapsed {
		t.Errorf("it was %s, and is %s", before, after)
	}
}

func TestAPayeesSecondProposalWaitsForHerFirst(t *testing.T) {
	r := startLimited(t)
	_, first := r.proposeWages(t, 0, 0)
	r.proposeWages(t, 1, 10)
	before := r.newestProposal(t)
	must(r.client.Submit(r.ctx, must(first.Sign(r.officers.Treasurer, r.officers.Registrars[0]))(t)))(t)
	if after := r.newestProposal(t); before.Obstacle == "" || after.Obstacle != "" || after.State != client.ProposalWaiting {
		t.Errorf("its obstacle was %q, and is %q, and it is %s", before.Obstacle, after.Obstacle, after.State)
	}
}

func TestAPayrollThatIsApprovedDuringADirectRunIsPaidOnce(t *testing.T) {
	r := startLimited(t)
	treasurer := r.client.As(r.officers.Treasurer)
	balance := func() charter.Amount { return must(treasurer.Account(r.ctx, charter.Treasury))(t).Balance }
	before := balance()
	// The direct run has read the books by now, and found nothing paid or proposed.
	wages, unsigned := r.proposeWages(t, 0, 0)
	must(r.client.Submit(r.ctx, must(unsigned.Sign(r.officers.Treasurer, r.officers.Registrars[0]))(t)))(t)
	_, err := treasurer.Send(r.ctx, charter.Treasury, order.NewID(), wages)
	if paid := before - balance(); paid != order.Commits(wages) {
		t.Errorf("the treasury paid %d for wages of %d, and the direct run's error was %v", paid, order.Commits(wages), err)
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

func TestAProposalThatCouldOnlyComeBackHasAnObstacle(t *testing.T) {
	r := startLimited(t)
	draft := order.Order{
		Network: r.Network.Charter.Network, Region: r.ID,
		NotAfter: must(r.client.Time(r.ctx))(t).Time + charter.Time(order.ProposalLife.Milliseconds()),
	}
	for deliverBy, isLate := range map[charter.Time]bool{1: true, draft.NotAfter: false, 0: false} {
		draft.ID, draft.Body = order.NewDraftID(order.KindPay), order.Pay{To: charter.Address{Region: r.ID + 1, Account: 2}, Amount: 10, DeliverBy: deliverBy}
		r.decree(order.Propose{Orders: must(draft.Sign(r.officers.Treasurer))(t).Bytes()}, r.officers.Treasurer)
		if obstacle := r.newestProposal(t).Obstacle; (obstacle != "") != isLate {
			t.Errorf("to be delivered by %d, its obstacle is %q", deliverBy, obstacle)
		}
	}
}

func TestAProposedRefundOfACorrectedLineNamesItsPayer(t *testing.T) {
	r := start(t)
	peer := *r.Network.Charter.Region(r.ID + 1)
	peer.Generation++
	limited := r.Network.Charter.Next(charter.Amendment{TreasuryLimit: 100, Region: &peer})
	must(0, r.client.PostNotice(r.ctx, r.Network.Sign(limited.Draft())))(t)
	payer := charter.Address{Region: peer.ID, Account: 7}
	credit := order.ExportCorrection{Remedy: order.CreditPayee, Peer: peer.ID, Generation: 1, Index: 1, Mark: 1, Payer: payer.Account, Payee: charter.Treasury, Amount: 200}
	r.decree(order.Reconcile{Exports: []order.ExportCorrection{credit}, Reason: "fire"}, r.Network.Trustees[:2]...)
	line := must(r.client.As(r.officers.Treasurer).Account(r.ctx, charter.Treasury))(t).Seq
	draft := order.Order{
		Network: r.Network.Charter.Network, Region: r.ID, ID: order.NewDraftID(order.KindRefund),
		Body:     nodetest.Dated(t, r.client.As(r.officers.Treasurer), charter.Treasury, order.Refund{Posting: line, Amount: 200}),
		NotAfter: must(r.client.Time(r.ctx))(t).Time + charter.Time(order.ProposalLife.Milliseconds()),
	}
	r.decree(order.Propose{Orders: must(draft.Sign(r.officers.Treasurer))(t).Bytes()}, r.officers.Treasurer)
	if got, want := r.newestProposal(t).Orders[0].Payments[0].To, r.Network.Charter.FormatAddress(payer); got != want {
		t.Errorf("the refund is shown as for %s, want %s", got, want)
	}
}

func TestOfTwoApprovalsWithFundsForOneTheSecondGoesOnWaiting(t *testing.T) {
	r := startLimited(t)
	balance := must(r.client.As(r.officers.Treasurer).Account(r.ctx, charter.Treasury))(t).Balance
	var approvals []*order.Signed
	for range 2 {
		draft := order.Order{
			Network: r.Network.Charter.Network, Region: r.ID, ID: order.NewDraftID(order.KindPay), Body: order.Pay{To: r.at(bob), Amount: balance},
			NotAfter: must(r.client.Time(r.ctx))(t).Time + charter.Time(order.ProposalLife.Milliseconds()),
		}
		r.decree(order.Propose{Orders: must(draft.Sign(r.officers.Treasurer))(t).Bytes()}, r.officers.Treasurer)
		approvals = append(approvals, must(draft.Sign(r.officers.Treasurer, r.officers.Registrars[0]))(t))
	}
	// Both officers have read that nothing is in the way.
	must(r.client.Submit(r.ctx, approvals[0]))(t)
	// "Not now" speaks for one attempt only, so a client that has lost another's answer must call the order unknown.
	var err error
	nodetest.Eventually(t, "a definite answer to the second approval", func(context.Context) bool {
		_, err = r.client.Submit(r.ctx, approvals[1])
		return client.CodeOf(err) != client.CodeUnknown
	})
	refused(0, err)(t, client.CodeCannot)
	if second := r.newestProposal(t); second.State != client.ProposalWaiting || second.Obstacle == "" {
		t.Errorf("the second is %s, with the obstacle %q", second.State, second.Obstacle)
	}
	r.decree(order.Issue{Number: 100, Amount: balance}, r.Network.Trustees[:2]...)
	must(r.client.Submit(r.ctx, approvals[1]))(t)
}

func TestAProposedAllowanceLapsesOnceAnotherOrderHasOvertakenIt(t *testing.T) {
	r := startLimited(t)
	terms := order.Standing{Region: r.ID + 1, Cap: 500, Low: 1, High: 2}
	draft := order.Order{
		Network: r.Network.Charter.Network, Region: r.ID, ID: order.NewDraftID(terms.Kind()), Body: terms, Seen: order.NeverSet,
		NotAfter: must(r.client.Time(r.ctx))(t).Time + charter.Time(order.ProposalLife.Milliseconds()),
	}
	r.decree(order.Propose{Orders: must(draft.Sign(r.officers.Treasurer))(t).Bytes()}, r.officers.Treasurer)
	before := r.newestProposal(t).State
	terms.Cap = 5
	r.decree(terms, r.officers.Treasurer)
	if after := r.newestProposal(t).State; before != client.ProposalWaiting || after != client.ProposalLapsed {
		t.Errorf("it was %s, and is %s", before, after)
	}
}

func (r *region) proposePayment(t *testing.T, amount charter.Amount) order.Order {
	unsigned := order.Order{
		Network: r.Network.Charter.Network, Region: r.ID, ID: order.NewDraftID(order.KindPay), Body: order.Pay{To: r.at(bob), Amount: amount},
		NotAfter: must(r.client.Time(r.ctx))(t).Time + charter.Time(order.ProposalLife.Milliseconds()),
	}
	r.decree(order.Propose{Orders: must(unsigned.Sign(r.officers.Treasurer))(t).Bytes()}, r.officers.Treasurer)
	return unsigned
}

// proposeTwo leaves a proposal that was paid, and a newer one that waits.
func (r *region) proposeTwo(t *testing.T) {
	paid := r.proposePayment(t, 1)
	must(r.client.Submit(r.ctx, must(paid.Sign(r.officers.Treasurer, r.officers.Registrars[0]))(t)))(t)
	r.proposePayment(t, 2)
}

func (r *region) wantProposals(t *testing.T, want ...string) {
	t.Helper()
	var got []string
	for _, proposal := range must(r.client.As(r.officers.Registrars[0]).Proposals(r.ctx, 0))(t).Proposals {
		got = append(got, proposal.State)
	}
	if !slices.Equal(got, want) {
		t.Errorf("the proposals are %q, want %q", got, want)
	}
}

func TestASuspendedTreasurersProposalsStayListedAndVoid(t *testing.T) {
	r := startLimited(t)
	r.proposeTwo(t)
	r.decree(order.Suspend{Officer: r.officers.Treasurer.Key()}, r.officers.Registrars...)
	r.wantProposals(t, client.ProposalLapsed, client.ProposalApproved)
	r.decree(order.Reinstate{Officer: r.officers.Treasurer.Key(), Number: 1}, r.Network.Trustees[:2]...)
	r.proposePayment(t, 3)
	r.wantProposals(t, client.ProposalWaiting, client.ProposalLapsed, client.ProposalApproved)
}

func TestADismissedTreasurersProposalsStayListedAndVoid(t *testing.T) {
	r := startLimited(t)
	r.proposeTwo(t)
	held := r.Any().Charter()
	entry := *held.Region(r.ID)
	entry.Treasurers = []charter.Key{charter.SecretFromSeed([32]byte{9}).Key()}
	must(0, r.client.PostNotice(r.ctx, r.Network.Sign(held.Next(charter.Amendment{Region: &entry}).Draft())))(t)
	r.wantProposals(t, client.ProposalLapsed, client.ProposalApproved)
}

func TestAPayrollsFirstProposalWaitsUntilTheTreasuryCanPayThemAll(t *testing.T) {
	r := startLimited(t)
	treasurer := r.client.As(r.officers.Treasurer)
	r.proposeWages(t, 0, 0)
	first := r.newestProposal(t).Number
	r.proposeWages(t, 1, 10)
	_, last := r.proposeWages(t, 2, 20)
	obstacle := func() string { return must(treasurer.Proposal(r.ctx, first))(t).Obstacle }
	spendDownTo := func(left charter.Amount) {
		balance := must(treasurer.Account(r.ctx, charter.Treasury))(t).Balance
		r.decree(order.Pay{To: r.at(bob), Amount: balance - left}, r.officers.Treasurer, r.officers.Registrars[0])
	}
	if spendDownTo(30); obstacle() != "" {
		t.Errorf("with enough for all three, the obstacle is %q", obstacle())
	}
	if spendDownTo(29); !strings.Contains(obstacle(), "too small for all") {
		t.Errorf("with enough for two of three, the obstacle is %q", obstacle())
	}
	if _, err := r.client.Submit(r.ctx, must(last.Sign(r.officers.Treasurer))(t)); client.CodeOf(err) != client.CodeNeedsApproval {
		t.Fatalf("declining the last gave %v", err)
	}
	if obstacle() != "" {
		t.Errorf("with the last declined, the obstacle is %q", obstacle())
	}
}
