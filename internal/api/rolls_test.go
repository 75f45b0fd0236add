package api_test

import (
	"fmt"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/roll"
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
func (r *region) sendParts(parts []client.RollPart, signers ...*charter.Secret) {
	r.t.Helper()
	for _, part := range parts {
		if _, err := r.client.Send(r.ctx, charter.Treasury, part.ID, must(order.ParseBody(part.Body))(r.t), signers...); err != nil && !client.Declined(err) && client.CodeOf(err) != client.CodeIDConflict {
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
	if next := r.planRoll(file, client.RollOpen); len(next.Parts) > order.MaxList {
		t.Fatalf("one more row has left %d orders to give", len(next.Parts))
	}
	r.openRoll(file)
	if left := r.planRoll(file, client.RollOpen); len(left.Parts) > 0 {
		t.Fatalf("%d orders are left", len(left.Parts))
	}

	stale := r.planRoll(append(short, "2499,Member 2499,0\n"...), client.RollFund)
	r.sendParts(r.planRoll(file, client.RollFund).Parts[1:2], treasurer, one)
	r.sendParts(slices.Concat(r.planRoll(file, client.RollFund).Parts, stale.Parts), treasurer, other)
	end := r.planRoll(file, client.RollFund)
	if paid := before - balance(); paid != 2500 || len(end.Parts)+len(end.Warnings) > 0 || len(end.States) != 1 || end.States[0].State != "ready" {
		t.Errorf("%d was paid, and the roll stands at %+v, with %q", paid, end.States, end.Warnings)
	}
}

func TestTwoRegistrarsWithDifferentRollsOpenEachMemberOnce(t *testing.T) {
	r := startLimited(t)
	first, second := r.planRoll(rollOf(3), client.RollOpen), r.planRoll(rollOf(4), client.RollOpen)
	r.sendParts(first.Parts, r.officers.Registrars[0])
	r.sendParts(second.Parts, r.officers.Registrars[1])
	closings := slices.DeleteFunc(r.planRoll(rollOf(4), client.RollOpen).Parts, func(part client.RollPart) bool {
		return must(order.ParseBody(part.Body))(t).Kind() != order.KindClose
	})
	if len(closings) > 0 {
		t.Errorf("%d members were opened twice", len(closings))
	}
}

// One more row divides the group, so the two registrars' orders share no id.
func TestRivalRollsThatAreGroupedDifferentlyOpenEachMemberOnce(t *testing.T) {
	r := startLimited(t)
	file := rollOf(order.MaxList + 1)
	first, second := r.planRoll(rollOf(order.MaxList), client.RollOpen), r.planRoll(file, client.RollOpen)
	r.sendParts(first.Parts, r.officers.Registrars[0])
	if len(first.Parts) != 1 || len(second.Parts) != 2 {
		t.Fatalf("the plans have %d and %d orders", len(first.Parts), len(second.Parts))
	}
	for _, part := range second.Parts {
		body := must(order.ParseBody(part.Body))(t)
		refused(r.client.Send(r.ctx, charter.Treasury, part.ID, body, r.officers.Registrars[1]))(t, "already_opened")
	}
	r.openRoll(file)
	if end := r.planRoll(file, client.RollOpen); len(end.Parts) > 0 || len(end.States) != 1 || end.States[0].State != "opened" {
		t.Errorf("%d orders are left, and the roll stands at %+v", len(end.Parts), end.States)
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

	shares := must(order.ParseBody(r.planRoll(file, client.RollFund).Parts[0].Body))(t).(order.PayMany).Shares
	if len(shares) != 1 || !must(r.client.As(thief).Registry(r.ctx, shares[0].To))(t).Unclaimed || shares[0].To == decoy || shares[0].To == alice {
		t.Fatalf("it would pay %+v", shares)
	}
	refused(r.client.Once().Send(r.ctx, charter.Treasury, order.NewID(), order.Recover{Account: shares[0].To, Key: thief.Key()}, thief, r.officers.Treasurer))(t, client.CodeNotEntitled)
	refused(r.as(alice).PlanRoll(r.ctx, file, client.RollLetters, ""))(t, client.CodeForbidden)
}

func TestASecondOfficerIsOfferedNoDraftThatDiffersFromHerRoll(t *testing.T) {
	r := startLimited(t)
	treasurer, file := r.officers.Treasurer, rollOf(2)
	r.openRoll(file)
	for trick, alter := range map[string]func([]order.Share){
		"none":          func([]order.Share) {},
		"a larger sum":  func(shares []order.Share) { shares[0].Amount++ },
		"another payee": func(shares []order.Share) { shares[0].To = alice },
		"one twice":     func(shares []order.Share) { shares[0] = shares[1] },
	} {
		part := r.planRoll(file, client.RollFund).Parts[0]
		body := must(order.ParseBody(part.Body))(t).(order.PayMany)
		alter(body.Shares)
		notAfter := must(r.client.Time(r.ctx))(t).Time + charter.Time(order.ProposalLife.Milliseconds())
		draft := must(order.Order{Network: r.Network.Charter.Network, Region: r.ID, ID: part.ID, Body: body, NotAfter: notAfter}.Sign(treasurer))(t)
		r.decree(order.Propose{Orders: draft.Bytes()}, treasurer)
		if plan := r.planRoll(file, client.RollApprove); (len(plan.Drafts) == 1) != (trick == "none") {
			t.Errorf("with %s, the plan is %+v", trick, plan)
		}
		refused(r.client.Submit(r.ctx, draft))(t, client.CodeNeedsApproval)
	}
}
