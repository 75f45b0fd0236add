package scenario

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// registrars hands accounts to heirs, and opens others from a file that grows. Commands are killed, and nodes fail.
func registrars(t *trial) {
	r := t.Regions()[0]
	v := t.crowd.Visit(r)
	dead := v.Open(30, float)
	desks := []*rig.Desk{t.NewDesk(), t.NewDesk()}
	for _, desk := range desks {
		rig.Copy(t.Office().Path("keys"), desk.Path(""))
	}
	var roll []*charter.Secret
	named := map[string]bool{}
	t.repeatUnderFaults(r, 15*time.Second, 0.5, func(t *trial) {
		if len(dead) > 0 {
			t.inherit(dead[0])
			dead = dead[1:]
		}
	}, func(t *trial) {
		roll = append(roll, charter.NewSecret(), charter.NewSecret())
		t.openRoll(r, roll, desks, named)
	})
}

// mayRead asks until a node answers one way or the other.
func (t *trial) mayRead(member crowd.Member) bool {
	var reply rig.Reply
	rig.Within(patience, func() bool {
		reply = t.askFor(member, crowd.Pick(t.Rand, t.regionOf(member).Machines()))
		return reply.Problem == nil || reply.Code() == client.CodeForbidden
	})
	return reply.Problem == nil
}

// openRoll has two registrars run one file of members at once, each at her own computer. Each then finishes it.
// Between them, all such runs must have named just one account for each member.
func (t *trial) openRoll(r *rig.Region, roll []*charter.Secret, desks []*rig.Desk, named map[string]bool) {
	file, rows := t.NewFile("members"), []byte("Key,Name\n")
	for i, key := range roll {
		rows = fmt.Appendf(rows, "%v,Member %d\n", key.Key(), i)
	}
	rig.Must(os.WriteFile(file, rows, 0o600))
	open := func(which string) []string {
		return []string{"account", "open", "--file", file, "--as", r.Name + "-registrar" + which}
	}
	t.together(func(t *trial) { t.cutShort(desks[0], open("")...) }, func(t *trial) { t.cutShort(desks[1], open("-2")...) })
	for i, which := range []string{"", "-2"} {
		last := runToAnAnswer(desks[i], open(which)...)
		for _, address := range regexp.MustCompile(r.Name+`-\d+-\w+`).FindAllString(last.Stdout, -1) {
			named[address] = true
		}
		t.Record.Expect(promise.SavedFiles, last.Exit == record.ExitDone && len(named) == len(roll), "%d members have had %d accounts: %v", len(roll), len(named), last)
	}
}

// inherit hands an account with a standing allowance to an heir. The second registrar's command is cut short, and run again.
func (t *trial) inherit(member crowd.Member) {
	r, phone := t.regionOf(member), t.NewDesk()
	v, heir := t.crowd.Visit(r), crowd.Member{Address: member.Address, Secret: phone.Secret}
	v.Must(v.Sign(member, order.Standing{Region: t.Regions()[1].ID, Cap: 100, Low: 10, High: 20}))
	sign := []string{"hand-over", t.written(member), phone.Path("keys/clerk.pub"), "--heir", "Her son"}
	t.asRegistrar(member, "", sign...)
	t.Record.Expect(promise.Heirs, !t.mayRead(heir) && t.summaryOf(r, member).State == "frozen", "after one signature, %s is the heir's or is not frozen", t.written(member))
	t.cutShort(t.Office(), slices.Concat([]string{"account"}, sign, []string{"--as", r.Name + "-registrar-2"})...)
	last := t.asRegistrar(member, "-2", sign...)
	if !t.Record.Expect(promise.Heirs, t.mayRead(heir) && !t.mayRead(member), "%s is not the heir's alone: %v", t.written(member), last) {
		return
	}
	account := t.summaryOf(r, heir)
	allows := slices.ContainsFunc(account.Standing, func(s client.Standing) bool { return !s.Ended })
	t.Record.Expect(promise.Heirs, account.State == "closed" && !allows, "an heir has %+v: %v", account, last)
	answer := v.Insist(v.Sign(heir, order.Pay{To: v.Town.Rich[0].Address, Amount: account.Balance}))
	t.Record.Expect(promise.Heirs, answer.Answer == record.Applied, "an heir who empties %s is told %s %s: %v", t.written(member), answer.Answer, answer.Code, last)
}
