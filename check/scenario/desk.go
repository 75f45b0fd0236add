package scenario

import (
	"fmt"
	"slices"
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

// desk has registrars serve members who have lost their phones, and members return mistaken payments, while nodes fail.
func desk(t *trial) {
	r := t.Regions()[0]
	v := t.crowd.Visit(r)
	queue := v.Open(40, float)
	steps := []func(*trial){func(t *trial) {
		if len(queue) > 0 {
			t.inspect(queue[0])
			t.handOver(queue[0])
			queue = queue[1:]
		}
	}}
	for _, payers := range t.Regions() {
		payer, payee := t.crowd.Visit(payers).Open(1, clerkFunds)[0], v.Open(1, clerkFunds)[0]
		m := &mistake{payer: payer, payee: payee, asker: t.deskFor(payer), returners: []*rig.Desk{t.deskFor(payee), t.deskFor(payee)}, sum: 1000}
		steps = append(steps, func(t *trial) { t.payByMistake(m) })
	}
	t.trade(60)
	t.repeatUnderFaults(r, 15*time.Second, 0.5, steps...)
	t.finish()
}

// asRegistrar runs a command as the first of a member's registrars, or with "-2" as the second.
func (t *trial) asRegistrar(of crowd.Member, which string, args ...string) record.Command {
	return runToAnAnswer(t.Office(), slices.Concat([]string{"account"}, args, []string{"--as", t.regionOf(of).Name + "-registrar" + which})...)
}

// inspect demands that a registrar finds a member and reads her history only on the record.
func (t *trial) inspect(member crowd.Member) {
	r, address := t.regionOf(member), t.written(member)
	history := rig.Request{Path: "/v1/accounts/" + address + "/history", As: r.Registrar}
	each(r.Machines(), func(m *rig.Machine) {
		t.Record.Expect(promise.Desk, m.Ask(time.Second, history).Problem != nil, "%s let a registrar read %s unrecorded", m.Name, address)
	})
	number, reason := fmt.Sprint("M", member.Address.Account), fmt.Sprintf("reason %x", t.Uint64())
	t.asRegistrar(member, "", "card", address, "--number", number)
	found := t.asRegistrar(member, "", "find", number)
	t.Record.Expect(promise.Desk, strings.Contains(found.Stdout, address), "a search for the number of %s: %v", address, found)
	statement := t.asRegistrar(member, "", "statement", address, "--reason", reason)
	t.Record.Expect(promise.Desk, strings.Contains(statement.Stdout, decimal(float)), "the statement of %s: %v", address, statement)

	notes := t.asRegistrar(member, "-2", "notes")
	t.Record.Expect(promise.Desk, strings.Contains(notes.Stdout, number) && strings.Contains(notes.Stdout, reason), "the record lacks a search or a statement of %s: %v", address, notes)
	told := t.awaitLine(member, 0)
	t.Record.Expect(promise.Desk, told.Kind == "inspected" && told.Memo == reason, "after a statement, %s is told %+v", address, told)
}

// handOver demands that two registrars, and not one, give an account to a new phone.
func (t *trial) handOver(member crowd.Member, promises ...int) {
	v := t.crowd.Visit(t.regionOf(member))
	phone := t.NewDesk()
	holder := crowd.Member{Address: member.Address, Secret: phone.Secret}
	pays := func(as crowd.Member) (applied bool) {
		s := v.Sign(as, order.Pay{To: v.Town.Rich[0].Address, Amount: 1})
		rig.Within(patience, func() bool {
			answer := v.Once(s, v.AnyMachine(), time.Second)
			applied = answer.Answer == record.Applied
			return answer.Decided() || answer.Code == client.CodeNotEntitled
		})
		return applied
	}
	sign := func(which string) record.Command {
		return t.asRegistrar(member, which, "hand-over", t.written(member), phone.Path("keys/clerk.pub"))
	}
	promises = append(promises, promise.Desk, promise.Officers)
	sign("")
	again := sign("")
	t.expect(promises, !pays(holder), "one registrar handed %s over: %v", t.written(member), again)
	second := sign("-2")
	t.expect(promises, !pays(member) && pays(holder), "after two registrars, %s is not the new phone's alone: %v", t.written(member), second)
	v.Town.HandOver(holder)
}

// A mistake is two members, of whom one keeps paying the other in error, each time another sum.
type mistake struct {
	payer, payee crowd.Member
	asker        *rig.Desk
	returners    []*rig.Desk
	sum          charter.Amount
}

// payByMistake has the payer ask for a payment back, and the payee return it from two computers at once, or keep it.
func (t *trial) payByMistake(m *mistake) {
	m.sum++
	v := t.crowd.Visit(t.regionOf(m.payer))
	receipt := v.Must(v.Sign(m.payer, order.Pay{To: m.payee.Address, Amount: m.sum}))
	paid, received := t.awaitLine(m.payer, -m.sum), t.awaitLine(m.payee, m.sum)
	if receipt.Export != nil && !t.isImported(m.payer, *receipt.Export) {
		rig.Fail("a mistaken payment never settled")
	}
	request := t.newErrand(promise.Mistakes, m.payer, m.payee, 1, "return "+decimal(m.sum))
	back := t.newErrand(promise.Mistakes, m.payee, m.payer, m.sum, "")

	ask := []string{"mistake", "ask", fmt.Sprint(paid.Seq), "--account", t.written(m.payer)}
	t.cutShort(m.asker, ask...)
	request.Paid = []string{runToAnAnswer(m.asker, ask...).String()}
	if t.IntN(4) == 0 {
		back.NotPaid = []string{"its payee kept it"}
		return
	}
	listed := rig.Within(patience, func() bool {
		return strings.Contains(runToAnAnswer(m.returners[0], "mistake", "list", "--account", t.written(m.payee)).Stdout, " "+decimal(m.sum)+" ")
	})
	t.Record.Expect(promise.Mistakes, listed, "the request for %d never reached its payee's list", m.sum)
	giveBack := func(desk *rig.Desk) func(*trial) {
		return func(t *trial) {
			args := []string{"mistake", "return", fmt.Sprint(received.Seq), "--account", t.written(m.payee)}
			t.cutShort(desk, args...)
			record.Add(t.Record, &back.Paid, runToAnAnswer(desk, args...).String())
		}
	}
	t.together(giveBack(m.returners[0]), giveBack(m.returners[1]))
}
