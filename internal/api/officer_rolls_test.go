package api_test

import (
	"fmt"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/sheet/roll"
	"kestrelsound.coop/islandline/order"
)

// rollOf gives each member one minor unit.
func rollOf(members int) []byte {
	file := []byte("number,name,balance\n")
	for i := range members {
		file = fmt.Appendf(file, "%d,Member %d,0.01\n", i, i)
	}
	return file
}

func (r *region) planRoll(file []byte, step client.RollStep) client.RollPlan {
	r.t.Helper()
	by := r.officers.Registrars[1]
	if step == client.RollFund {
		by = r.officers.Treasurer
	}
	return must(r.client.As(by).PlanRoll(r.ctx, file, step, ""))(r.t)
}

// sendParts passes over refusals, as a run that knows nothing of another would.
func (r *region) sendParts(parts [][]byte, signers ...*charter.Secret) {
	r.t.Helper()
	for _, part := range parts {
		if _, err := r.client.Send(r.ctx, charter.Treasury, order.NewID(), must(order.ParseBody(part))(r.t), signers...); err != nil && !client.Declined(err) {
			r.t.Fatal(err)
		}
	}
}

func (r *region) draftOf(body order.Body) *order.Signed {
	notAfter := must(r.client.Time(r.ctx))(r.t).Time + charter.Time(order.ProposalLife.Milliseconds())
	draft := order.Order{Network: r.Network.Charter.Network, Region: r.ID, ID: order.NewDraftID(body.Kind()), Body: body, NotAfter: notAfter}
	return must(draft.Sign(r.officers.Treasurer))(r.t)
}

// payParts sends a plan's drafts with two signatures, however stale they are.
func (r *region) payParts(parts [][]byte) {
	for _, part := range parts {
		draft := r.draftOf(must(order.ParseBody(part))(r.t))
		draft.Countersign(r.officers.Registrars[0])
		if _, err := r.client.Submit(r.ctx, draft); err != nil && !client.Declined(err) {
			r.t.Fatal(err)
		}
	}
}

func (r *region) openRoll(file []byte) {
	for range 2 {
		r.sendParts(r.planRoll(file, client.RollOpen).Parts, r.officers.Registrars[0])
	}
}

func TestRivalAndInterruptedRunsOfARollFundEachMemberOnce(t *testing.T) {
	r := startLimited(t)
	r.decree(order.Issue{Number: 100, Amount: 10_000}, r.Network.Trustees[:2]...)
	one, other, treasurer := r.officers.Registrars[0], r.officers.Registrars[1], r.officers.Treasurer
	balance := func() charter.Amount { return must(r.client.As(treasurer).Account(r.ctx, charter.Treasury))(t).Balance }
	before, short, file := balance(), rollOf(2499), rollOf(2500)

	first, second := r.planRoll(short, client.RollOpen), r.planRoll(file, client.RollOpen)
	r.sendParts(first.Parts, one)
	r.sendParts(second.Parts, other)
	r.openRoll(file)
	if left := r.planRoll(file, client.RollOpen); len(left.Parts) > 0 {
		t.Fatalf("%d orders are left", len(left.Parts))
	}

	stale := r.planRoll(file, client.RollFund)
	r.payParts(r.planRoll(append(short, "2499,Member 2499,-1\n"...), client.RollFund).Parts)
	r.payParts(slices.Concat(stale.Parts, r.planRoll(file, client.RollFund).Parts, stale.Parts))
	end := r.planRoll(file, client.RollFund)
	if paid := before - balance(); paid != 2500 || len(end.Parts)+len(end.Warnings) > 0 || len(end.States) != 1 || end.States[0].State != "ready" {
		t.Errorf("%d was paid, and the roll stands at %+v, with %q", paid, end.States, end.Warnings)
	}
}

func TestTwoRegistrarsWithDifferentRollsOpenEachMemberOnce(t *testing.T) {
	r := startLimited(t)
	file := rollOf(order.MaxList + 1)
	first, second := r.planRoll(rollOf(3), client.RollOpen), r.planRoll(file, client.RollOpen)
	r.sendParts(first.Parts, r.officers.Registrars[0])
	refused(r.client.Send(r.ctx, charter.Treasury, order.NewID(), must(order.ParseBody(second.Parts[0]))(t), r.officers.Registrars[1]))(t, "already_member")
	r.openRoll(file)
	if end := r.planRoll(file, client.RollOpen); len(end.Parts) > 0 || len(end.States) != 1 || end.States[0].State != "opened" {
		t.Errorf("%d orders are left, and the roll stands at %+v", len(end.Parts), end.States)
	}
}

func TestACopyThatHasLostItsLeadingZerosIsTheSameRoll(t *testing.T) {
	r := startLimited(t)
	r.openRoll([]byte("number,name,balance\n007,Ada,0.01\n"))
	resaved := []byte("number,name,balance\n7,Ada,0.01\n")
	if open, fund := r.planRoll(resaved, client.RollOpen), r.planRoll(resaved, client.RollFund); len(open.Parts) != 0 || len(fund.Parts) != 1 {
		t.Errorf("it has %d orders to open, and %d to fund", len(open.Parts), len(fund.Parts))
	}
}

func TestAMemberWhoseFundedAccountIsClosedIsNotFundedAgain(t *testing.T) {
	r := startLimited(t)
	file, registrar := rollOf(1), r.officers.Registrars[0]
	stale := r.planRoll(file, client.RollOpen)
	r.openRoll(file)
	r.payParts(r.planRoll(file, client.RollFund).Parts)
	r.decree(order.Close{Account: must(r.Network.Charter.ParseAddress(r.planRoll(file, client.RollList).Rows[0].Address))(t).Account}, registrar)
	r.sendParts(stale.Parts, registrar)
	if due := r.planRoll(file, client.RollFund).Parts; len(due) > 0 {
		t.Errorf("it would pay %+v", must(order.ParseBody(due[0]))(t))
	}
	if left := r.planRoll(file, client.RollOpen).Parts; len(left) != 1 || must(order.ParseBody(left[0]))(t).Kind() != order.KindClose {
		t.Errorf("the second account is not closed, by %d orders", len(left))
	}
}

func TestARollFundsNoAccountThatSomebodyHoldsAlready(t *testing.T) {
	r := startLimited(t)
	thief, file := r.officers.Registrars[0], rollOf(1)
	own := r.decree(order.Open{Members: []order.Member{{Key: charter.NewSecret().Key(), Name: "Member 0"}}}, thief).Opened
	decoy := must(r.Network.Charter.ParseAddress(own))(t).Account
	r.give(alice, order.AddKey{Key: roll.Placeholder("0")})
	r.openRoll(file)
	r.decree(order.FileCards{Cards: []order.Card{{Account: decoy, Number: "0"}}}, thief)

	rows := must(order.ParseBody(r.planRoll(file, client.RollFund).Parts[0]))(t).(order.PayRun).Rows
	if len(rows) != 1 || !must(r.client.As(thief).Registry(r.ctx, rows[0].To.Account))(t).Unclaimed || rows[0].To.Account == decoy || rows[0].To.Account == alice {
		t.Fatalf("it would pay %+v", rows)
	}
	refused(r.client.Once().Send(r.ctx, charter.Treasury, order.NewID(), order.Recover{Account: rows[0].To.Account, Key: thief.Key()}, thief, r.officers.Treasurer))(t, client.CodeNotEntitled)
	refused(r.as(alice).PlanRoll(r.ctx, file, client.RollLetters, ""))(t, client.CodeForbidden)
}

func TestASecondOfficerIsOfferedNoDraftThatDiffersFromHerRoll(t *testing.T) {
	r := startLimited(t)
	treasurer, file := r.officers.Treasurer, rollOf(2)
	r.openRoll(file)
	for trick, alter := range map[string]func([]order.RunRow){
		"none":          func([]order.RunRow) {},
		"a larger sum":  func(rows []order.RunRow) { rows[0].Amount++ },
		"another payee": func(rows []order.RunRow) { rows[0].To = r.at(alice) },
		"one twice":     func(rows []order.RunRow) { rows[0] = rows[1] },
	} {
		body := must(order.ParseBody(r.planRoll(file, client.RollFund).Parts[0]))(t).(order.PayRun)
		alter(body.Rows)
		draft := r.draftOf(body)
		r.decree(order.Propose{Orders: draft.Bytes()}, treasurer)
		if plan := r.planRoll(file, client.RollApprove); (len(plan.Drafts) == 1) != (trick == "none") {
			t.Errorf("with %s, the plan is %+v", trick, plan)
		}
		refused(r.client.Submit(r.ctx, draft))(t, client.CodeNeedsApproval)
	}
}
