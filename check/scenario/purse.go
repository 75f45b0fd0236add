package scenario

import (
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// stolenPurse has a thief with a region's keys forge a load, which lists his own key for a member's purse. The cure
// reaches the purse's region in a split. He must never read or spend it, and she must in the end.
func stolenPurse(t *trial) {
	const load, forged charter.Amount = 4000, 7
	robbed, abroad := t.Regions()[0], t.Regions()[1]
	home, away := t.crowd.Visit(robbed), t.crowd.Visit(abroad)
	owner := home.OpenTraveller(10_000)
	home.Must(home.Sign(owner, order.LoadPurse{Region: abroad.ID, Amount: load}))
	purse := t.purseOf(abroad, owner)
	thief := crowd.Member{Address: purse.Address, Secret: charter.NewSecret()}
	pay := order.Pay{To: away.Town.Rich[0].Address, Amount: 100}
	t.trade(100)

	heal := t.cutLinks(robbed)
	since := time.Now()
	deed := certificate.Deed{Founders: []charter.Key{owner.Secret.Key()}}
	t.forge(t.steal(robbed), robbed, abroad, 100_000, certificate.Export{
		Payer: owner.Address.Account, Amount: forged, Made: charter.TimeOf(time.Now()),
		Purpose: certificate.Purse, Keys: []charter.Key{owner.Secret.Key(), thief.Secret.Key()}, KeysAsOf: 100_000,
		Purse: &certificate.PurseDetails{Anchor: deed.Anchor(owner.Address), Deed: deed},
	})
	if holds := t.summaryOf(abroad, purse).Balance; holds != load+forged {
		rig.Fail("the purse holds %d, so the forgery never reached it, and nothing is put to the test", holds)
	}
	t.shutsOut(abroad, thief, pay, "before the cure")
	t.cure(robbed, abroad, since)
	t.shutsOut(abroad, thief, pay, "before its home's word")
	t.emptySome(abroad)
	t.killAll(abroad)
	t.shutsOut(abroad, thief, pay, "before its home's word, and after a restart")
	for _, m := range abroad.Machines() {
		if reply := t.askFor(purse, m); reply.Problem == nil || client.Declined(reply.Problem) {
			t.Record.Expect(promise.Cure, reply.Code() == client.CodeInDoubt, "%s told the owner of a purse that is in doubt %q", m.Name, reply.Code())
		}
	}

	heal()
	freed := rig.Within(patience, func() bool { return t.askFor(purse, abroad.Leader()).Problem == nil })
	t.Record.Expect(promise.Cure, freed, "%v after the link returned, the owner still could not read her purse", patience)
	t.shutsOut(abroad, thief, pay, "after its home's word")
	t.correct(abroad, robbed, robbed)
	t.correctToTheEnd(promise.Cure, robbed)
	left := t.summaryOf(abroad, purse).Balance
	t.Record.Expect(promise.Cure, left == load, "a purse of %d holds %d once the forgery is booked", load, left)
	answer := away.Insist(away.Sign(purse, pay))
	t.Record.Expect(promise.Cure, answer.Answer == record.Applied, "after the cure, the owner's payment was told %s", answer.Code)
	t.settle(promise.Cure)
	t.inEach(func(t *trial, r *rig.Region) {
		result := t.Run("audit", "--settled", "--deep", "--wait", "--timeout", "60s", "--region", r.Name)
		t.Record.Expect(promise.Cure, result.Exit == 0, "the audit of %s, after the corrections: %v", r.Name, result)
	})
}

// shutsOut demands that no node lets a thief's key read or spend a purse.
func (t *trial) shutsOut(r *rig.Region, thief crowd.Member, pay order.Pay, when string) {
	v := t.crowd.Visit(r)
	path := "/v1/accounts/" + t.Charter().FormatAddress(thief.Address)
	for _, m := range r.Machines() {
		for _, route := range []string{"", "/history"} {
			reply := m.Ask(crowd.Patience, rig.Request{Path: path + route, As: thief.Secret})
			t.expect([]int{promise.Cure, promise.TruePurses}, reply.Problem != nil, "%s, %s let the thief read a purse%s", when, m.Name, route)
		}
		answer := v.Once(v.Sign(thief, pay), m, crowd.Patience)
		t.expect([]int{promise.Cure, promise.TruePurses}, answer.Answer != record.Applied, "%s, %s let the thief spend a purse", when, m.Name)
		told := answer.Receipt != nil && answer.Receipt.Balance != 0
		t.Record.Expect(promise.Cure, !told, "%s, %s told the thief a purse's balance in a refusal", when, m.Name)
	}
}
