package scenario

import (
	"fmt"
	"os"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// spentLoad restores a region that has forgotten a visitor's load, her payment out of it, a revocation,
// a cap and a local payment. The trustees take every step of the manual, and some of them twice.
func spentLoad(t *trial) {
	const funds, load, spent, local, limit charter.Amount = 10_000, 4000, 3000, 2300, 1e9
	home, lost := t.Regions()[0], t.Regions()[1]
	atHome, away := t.crowd.Visit(home), t.crowd.Visit(lost)
	visitor, shop := atHome.OpenTraveller(funds), atHome.Open(1, 0)[0]
	islander, neighbour := away.OpenTraveller(funds), away.Open(1, 0)[0]
	stolen := crowd.Member{Address: islander.Address, Secret: charter.NewSecret()}
	away.Must(away.Sign(islander, order.AddKey{Key: stolen.Secret.Key()}))
	away.Must(away.Sign(islander, order.LoadPurse{Region: home.ID, Amount: 100}))
	islandersPurse := t.purseOf(home, stolen)
	t.trade(120)

	origin := &record.Restore{From: lost.Ledger, Backup: t.Record.Now(), Lifted: record.Never}
	backup := t.NewFile("backup")
	t.Do("backup", "make", backup, "--region", lost.Name)
	away.Must(away.Sign(islander, order.RevokeKey{Key: stolen.Secret.Key()}))
	t.awaitRevocation(home, islandersPurse)
	t.wait(1, 3)
	heal := t.cutLinks(lost)
	t.wait(1, 2)
	t.byHand(atHome, away, visitor, order.LoadPurse{Region: lost.ID, Amount: load})
	t.byHand(away, atHome, t.purseOf(lost, visitor), order.Pay{To: shop.Address, Amount: spent})
	away.Must(away.Sign(islander, order.Pay{To: neighbour.Address, Amount: local}))
	t.Do("submit", t.signCap(lost, home, limit))

	t.begin(lost, record.Fault{What: "all five machines are lost", Outage: true})
	restored := t.giveUp(lost, origin)
	fenced := t.begin(restored, record.Fault{What: "spares are restored, behind a fence", Outage: true})
	t.startFrom(backup, restored)
	t.wait(1, 3)
	fence := t.fence(restored)
	t.Do("submit", t.Amend(restored, lost.Name, "--restart", "--fence", fence), "--region", home.Name)
	heal()
	t.correct(restored, restored, home)
	for _, result := range t.roundEverywhere(promise.Corrections, restored) { // The load cannot go home through the fence.
		t.demandNotFinal(promise.Corrections, result, "while a spent load is stranded")
	}
	t.bookByHand(restored, islander, neighbour, local)
	t.liftOnlyWithTheCap(restored, home, fence, limit, origin)
	fenced.End = t.Record.Now()

	away = t.crowd.Visit(restored)
	theft := away.Once(away.Sign(stolen, order.Pay{To: neighbour.Address, Amount: 1}), restored.Leader(), crowd.Patience)
	t.Record.Expect(promise.Revocation, theft.Answer != record.Applied, "after a restore, a key paid whose revocation a purse had heard of")
	early := t.roundEverywhere(promise.Corrections, restored) // The load may not be back yet.
	if early[0].Exit == 0 {
		t.settle(promise.Corrections)
		got := t.summaryOf(home, visitor).Balance
		t.Record.Expect(promise.Corrections, got == funds-spent, "corrections claimed to be final, and left the visitor %d and not %d: %v", got, funds-spent, early)
	}
	t.settle(promise.Corrections)
	t.trade(120)
	for range 2 { // The second must charge nothing more.
		t.correctToTheEnd(promise.Corrections, restored)
	}
	t.finish(promise.Corrections)

	t.holds(home, visitor, funds-spent)
	t.holds(restored, t.purseOf(restored, visitor), 0)
	t.holds(home, shop, spent)
	t.holds(restored, islander, funds-100-local)
	t.holds(restored, neighbour, local)
}

// purseOf returns a member's purse in a region, with her key.
func (t *trial) purseOf(r *rig.Region, owner crowd.Member) crowd.Member {
	address, err := t.Charter().ParseAddress(t.awaitPurse(r, owner))
	rig.Must(err)
	return crowd.Member{Address: address, Secret: owner.Secret}
}

// byHand makes an export, and carries its certificate. No word of its arrival goes back.
func (t *trial) byHand(from, to *crowd.Visit, payer crowd.Member, body order.Body) {
	id := *from.Must(from.Sign(payer, body)).Export
	proof := t.certificateOf(from, payer, id).Bytes()
	if !rig.Within(time.Minute, func() bool {
		_, answered := to.HandIn(proof)
		return answered
	}) {
		rig.Fail("%s takes no certificate", to.Region.Name)
	}
}

// signCap returns the file of the trustees' order to cap a region's inflow from a source.
func (t *trial) signCap(r, source *rig.Region, limit charter.Amount) (file string) {
	file = t.NewFile("cap")
	t.Do("cap", r.Name, source.Name, decimal(limit), "-o", file)
	t.Sign(file)
	return file
}

func decimal(amount charter.Amount) string { return fmt.Sprintf("%d.%02d", amount/100, amount%100) }

// bookByHand gives back a forgotten local payment. The trustees draft that three times, and it must be booked once.
func (t *trial) bookByHand(r *rig.Region, payer, payee crowd.Member, amount charter.Amount) {
	list := t.NewFile("sums")
	sums := fmt.Sprintf("%s, -%s\n%s, %[2]s\n", t.Charter().FormatAddress(payer.Address), decimal(amount), t.Charter().FormatAddress(payee.Address))
	rig.Must(os.WriteFile(list, []byte(sums), 0o600))
	draft := func(reason string) (file string) {
		file = t.NewFile("by-hand")
		t.Do("reconcile", r.Name, "--corrections", list, "--reason", reason, "-o", file)
		t.Sign(file)
		return file
	}
	first, reworded := draft("a forgotten payment"), draft("a payment that was forgotten")
	t.Do("submit", first)
	t.killSome(r)
	t.Do("submit", first)
	for _, again := range []string{reworded, draft("a forgotten payment")} {
		result := t.Run("submit", again)
		t.Record.Expect(promise.Corrections, result.Exit != 0, "a second draft of one finding: %v", result)
	}
}

// liftOnlyWithTheCap demands that trustees who signed a cap which the backup lacks are told of it before they lift the fence.
func (t *trial) liftOnlyWithTheCap(r, source *rig.Region, fence string, limit charter.Amount, origin *record.Restore) {
	if !t.waitOutTheTerm(r) {
		rig.Fail("the fence cannot be lifted")
	}
	trial := t.NewFile("lift")
	t.Do("reconcile", r.Name, "--fence", fence, "--unaccounted", "--reason", "never submitted", "-o", trial)
	result := t.Run("sign", "--yes", "--as", "trustee-1", trial)
	t.Record.Expect(promise.Caps, result.Exit != 0 && strings.Contains(result.Output, "--caps-checked"), "a trustee who had signed a forgotten cap, signing to lift the fence: %v", result)
	result = t.Run("sign", "--yes", "--caps-checked", "--as", "trustee-1", trial)
	t.Record.Expect(promise.Restore, result.Exit == 0, "sign --caps-checked: %v", result)

	t.Do("submit", t.signCap(r, source, limit))
	lift := t.signLift(r, fence, "--unaccounted")
	origin.Lifted = t.Record.Now()
	t.Do("submit", lift)
	status, _ := r.Leader().Status()
	capped := len(status.Peers) == 1 && status.Peers[0].Cap != nil && *status.Peers[0].Cap == limit
	t.Record.Expect(promise.Caps, capped, "a cap that was set behind the fence is not in force once it is lifted: %+v", status.Peers)
}

// holds demands a balance, once all the corrections are in.
func (t *trial) holds(r *rig.Region, member crowd.Member, want charter.Amount) {
	got := t.summaryOf(r, member).Balance
	t.Record.Expect(promise.Corrections, got == want, "after the corrections %s holds %d, and not %d", t.Charter().FormatAddress(member.Address), got, want)
}

func (t *trial) summaryOf(r *rig.Region, member crowd.Member) (summary *client.Account) {
	v := t.crowd.Visit(r)
	if !rig.Within(time.Minute, func() bool {
		summary = v.ReadSummary(member, v.AnyMachine())
		return summary != nil
	}) {
		rig.Fail("%s cannot be read", t.Charter().FormatAddress(member.Address))
	}
	return summary
}

// askFor reads an account at one node, off the record.
func (t *trial) askFor(account crowd.Member, m *rig.Machine) rig.Reply {
	return m.Ask(crowd.Patience, rig.Request{Path: "/v1/accounts/" + t.Charter().FormatAddress(account.Address), As: account.Secret})
}

// awaitRevocation waits until a region no longer lets a key read a purse.
func (t *trial) awaitRevocation(r *rig.Region, purse crowd.Member) {
	if !rig.Within(time.Minute, func() bool {
		reply := t.askFor(purse, r.Leader())
		return reply.Problem != nil && client.Declined(reply.Problem)
	}) {
		rig.Fail("%s never heard of the revocation", r.Name)
	}
}
