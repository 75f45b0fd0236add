package api_test

import (
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/sheet/roll"
	"kestrelsound.coop/islandline/order"
)

func adaWith(cells string) []byte { return []byte("number,name,balance,answer\n41," + cells + "\n") }

func (r *region) firstOfRoll(file []byte) charter.Address {
	return must(r.Network.Charter.ParseAddress(r.planRoll(file, client.RollList).Rows[0].Address))(r.t)
}

// fundRoll pays what is due, and returns the sum.
func (r *region) fundRoll(file []byte) charter.Amount {
	balance := func() charter.Amount {
		return must(r.client.As(r.officers.Treasurer).Account(r.ctx, charter.Treasury))(r.t).Balance
	}
	before := balance()
	r.payParts(r.planRoll(file, client.RollFund).Parts)
	return before - balance()
}

func (r *region) holdsRow(file []byte, why string) {
	r.t.Helper()
	if plan := r.planRoll(file, client.RollFund); len(plan.Parts) > 0 || len(plan.Faults) != 1 || !strings.HasPrefix(plan.Faults[0], "line 2: ") || !strings.Contains(plan.Faults[0], why) {
		r.t.Errorf("%q has %d orders to fund, and the faults %q", file, len(plan.Parts), plan.Faults)
	}
}

func TestABalanceThatWasPaidByHandIsHeld(t *testing.T) {
	r := startLimited(t)
	r.openRoll(adaWith("Ada,-0.30"))
	ada := r.firstOfRoll(adaWith("Ada,-0.30"))
	r.decree(order.Pay{To: ada, Amount: 3}, r.officers.Treasurer)
	r.holdsRow(adaWith("Ada,0.03"), "outside the roll")

	r.decree(order.Close{Account: ada.Account}, r.officers.Registrars[0])
	r.holdsRow(adaWith("Ada Berg,0.03"), "outside the roll")
	r.openRoll(adaWith("Ada Berg,0.02,owed"))
	if paid := r.fundRoll(adaWith("Ada Berg,0.02,owed")) + r.fundRoll(adaWith("Ada Berg,0.05,owed")); paid != 2 {
		t.Errorf("%d was paid", paid)
	}
}

func TestACentFromOneTreasurerDoesNotKeepAMemberFromHerBalance(t *testing.T) {
	r := startLimited(t)
	file := adaWith("Ada,0.05")
	r.openRoll(file)
	r.decree(order.PayRun{Run: roll.Run, Rows: []order.RunRow{{To: r.firstOfRoll(file), Amount: 1}}}, r.officers.Treasurer)
	plan := r.planRoll(file, client.RollFund)
	if len(plan.Parts) != 1 {
		t.Fatalf("she is not funded: %q", plan.Warnings)
	}
	r.decree(order.Propose{Orders: r.draftOf(must(order.ParseBody(plan.Parts[0]))(t)).Bytes()}, r.officers.Treasurer)
	draft := must(order.Parse(r.planRoll(file, client.RollApprove).Drafts[0]))(t)
	draft.Countersign(r.officers.Registrars[1])
	must(r.client.Submit(r.ctx, draft))(t)
	if letters := r.planRoll(file, client.RollLetters).Letters; len(letters) != 1 || letters[0].Balance != 5 || r.fundRoll(adaWith("Ada,0.09")) != 0 {
		t.Errorf("her letter is %+v, or she is funded again", letters)
	}
}

func TestAnAccountThatWasClosedUnfundedIsOpenedAgainOnlyIfTheFileSaysSo(t *testing.T) {
	for _, cells := range []string{"Ada McDonald,0.05", "Ada Mcdonald,0.05,owed"} {
		t.Run(cells, func(t *testing.T) {
			r := startLimited(t)
			file := adaWith("Ada Mcdonald,0.05")
			r.openRoll(file)
			r.decree(order.Close{Account: r.firstOfRoll(file).Account}, r.officers.Registrars[0])
			r.holdsRow(file, "closed before it was funded")
			if r.openRoll(adaWith(cells)); r.fundRoll(adaWith(cells)) != 5 {
				t.Errorf("%q is not funded", cells)
			}
		})
	}
}

func TestACardNeverDecidesWhoIsFunded(t *testing.T) {
	r := startLimited(t)
	withPhone := func(phone string) []byte { return []byte("number,name,balance,phone\n41,Ada,0.05," + phone) }
	r.openRoll(withPhone("7700900123"))
	r.openRoll(withPhone("07700900123"))
	for file, cards := range map[string]int{string(withPhone("7700900123")): 0, string(adaWith("Ada,0.05")): 0, string(withPhone("555123")): 1, string(withPhone("")): 1} {
		open, fund := r.planRoll([]byte(file), client.RollOpen), r.planRoll([]byte(file), client.RollFund)
		if len(open.Parts) != cards || open.Cards != cards || cards > 0 && !strings.Contains(open.Warnings[0], `"07700900123"`) || len(fund.Parts) != 1 {
			t.Errorf("%q has %d orders to open and %d to fund, and the warnings %q", file, len(open.Parts), len(fund.Parts), open.Warnings)
		}
	}
}

func TestARollThatWasBroughtInGoesOnThoughItsRowsWouldNowBeHeld(t *testing.T) {
	r := startLimited(t)
	const rows = "2,Bo,0.01\n3,Cy,0.01\n4,Di,0.01\n"
	r.openRoll([]byte("number,name,balance,answer\n41-0,Ada,0.03,member\n" + rows))
	asBefore := []byte("number,name,balance\n41.0,Ada,0.03\n" + rows)
	r.holdsRow(asBefore, "line of totals")
	r.fundRoll([]byte("number,name,balance,answer\n41.0,Ada,0.03,member\n" + rows))
	if plan := r.planRoll(asBefore, client.RollLetters); len(plan.Letters) != 4 || r.fundRoll(asBefore) != 0 {
		t.Errorf("it has %d letters, and the faults %q", len(plan.Letters), plan.Faults)
	}
}

func TestARollWarnsOfAMemberWhoHasJoinedInAnotherWay(t *testing.T) {
	r := startLimited(t)
	joined := r.decree(order.Open{Members: []order.Member{{Key: charter.NewSecret().Key(), Name: "Åse Berg"}}}, r.officers.Registrars[0]).Opened
	if plan := r.planRoll(adaWith(`"Berg, Ase",0.05`), client.RollOpen); len(plan.Warnings) != 1 || !strings.HasPrefix(plan.Warnings[0], "line 2: "+joined) {
		t.Errorf("the warnings are %q", plan.Warnings)
	}
}

func TestABalanceThatIsProposedByHandIsHeld(t *testing.T) {
	r := startLimited(t)
	file := adaWith("Ada,0.03")
	r.openRoll(file)
	byHand := r.draftOf(order.Pay{To: r.firstOfRoll(file), Amount: 3})
	r.decree(order.Propose{Orders: byHand.Bytes()}, r.officers.Treasurer)
	r.holdsRow(file, "waits for approval")
	if plan := r.planRoll(adaWith("Ada,0.03,owed"), client.RollFund); len(plan.Parts) != 1 {
		t.Errorf("the answer is not taken: %q", plan.Faults)
	}
}

func TestNoneOfARollIsApprovedUnlessTheTreasuryCanPayItAll(t *testing.T) {
	r := startLimited(t)
	file := rollOf(2)
	r.openRoll(file)
	for _, sofar := range [][]byte{[]byte("number,name,balance\n0,Member 0,0.01\n1,Member 1,0\n"), file} {
		part := r.planRoll(sofar, client.RollFund).Parts[0]
		r.decree(order.Propose{Orders: r.draftOf(must(order.ParseBody(part))(t)).Bytes()}, r.officers.Treasurer)
	}
	other := r.decree(order.Open{Members: []order.Member{{Key: charter.NewSecret().Key(), Name: "Bo"}}}, r.officers.Registrars[0]).Opened
	leave := func(sum charter.Amount) client.RollPlan {
		balance := must(r.client.As(r.officers.Treasurer).Account(r.ctx, charter.Treasury))(t).Balance
		draft := r.draftOf(order.Pay{To: must(r.Network.Charter.ParseAddress(other))(t), Amount: balance - sum})
		draft.Countersign(r.officers.Registrars[0])
		must(r.client.Submit(r.ctx, draft))(t)
		return r.planRoll(file, client.RollApprove)
	}
	if plan := leave(2); plan.Obstacle != "" || len(plan.Drafts) == 0 {
		t.Errorf("with just enough, the obstacle is %q", plan.Obstacle)
	}
	if plan := leave(1); !strings.Contains(plan.Obstacle, "too small") || len(plan.Drafts) > 0 {
		t.Errorf("with too little, %d drafts are offered, and the obstacle is %q", len(plan.Drafts), plan.Obstacle)
	}
}
