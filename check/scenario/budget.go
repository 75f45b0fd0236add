package scenario

import (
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

// budget has one account after another write far past its budget while a node is away, and then ask that node.
func budget(t *trial) {
	regions := t.Regions()
	r := regions[0]
	writers := t.crowd.Visit(r).Open(6, 1e8)
	t.trade(100)
	for i, writer := range writers {
		all := t.shuffled(r)
		away := all[0]
		if away == r.Leader() {
			away = all[1]
		}
		var leave, come func()
		var what string
		switch i % 3 {
		case 0:
			what, leave, come = "never away", func() {}, func() {}
		case 1:
			what, leave, come = "just paused", away.Pause, away.Resume
		case 2:
			what, leave, come = "just restarted", func() {}, func() {
				away.Stop()
				away.Start()
				serves(time.Minute, []*rig.Machine{away})
			}
		}
		t.harm(r, nodeFault("a writer passes its budget, and asks %d, which was %s", away.Node, what), func() {
			v := t.crowd.Visit(r)
			leave()
			spare := charter.NewSecret()
			v.Must(v.Sign(writer, order.AddKey{Key: spare.Key()}))
			paid := t.overspendBudget(v, writer, r.Leader())
			come()
			for _, m := range append([]*rig.Machine{away}, all...) {
				answer := v.Once(v.Sign(writer, v.Payment(writer, v.Town)), m, crowd.Patience)
				if answer.Answer == record.Applied || answer.Code == client.CodeOverBudget {
					t.Record.Expect(promise.Budgets, answer.Answer != record.Applied,
						"a key was told by the leader to wait a minute or more for its budget, and %s then took its payment; node %d was %s", m.Name, away.Node, what)
				}
			}
			retry, revocation := v.Insist(paid), v.Insist(v.Sign(writer, order.RevokeKey{Key: spare.Key()}))
			t.Record.Expect(promise.Budgets, retry.Answer == record.Applied && revocation.Answer == record.Applied,
				"over its budget, a key's retry was told %s, and its revocation of another %s", retry.Code, revocation.Code)
		})
	}
	t.finish()
}

func largePayroll(v *crowd.Visit) (payroll order.PayMany) {
	for range order.MaxList {
		payroll.Shares = append(payroll.Shares, order.Share{To: crowd.Pick(v.Rand, v.Town.Rich).Address.Account, Amount: 1, Memo: strings.Repeat("m", order.MaxMemoBytes)})
	}
	return payroll
}

// overspendBudget sends large payrolls until a node says that the longest wait is due. It returns one that was paid.
func (t *trial) overspendBudget(v *crowd.Visit, writer crowd.Member, through *rig.Machine) (paid *crowd.Sent) {
	payroll := largePayroll(v)
	for range 40 {
		s := v.Sign(writer, payroll)
		if v.Once(s, through, crowd.Patience).Answer == record.Applied {
			paid = s
		}
		answer := v.Once(v.Sign(writer, v.Payment(writer, v.Town)), through, crowd.Patience)
		if answer.Code == client.CodeOverBudget && paid != nil {
			if answer.RetryAfter >= client.MaxRetryAfter {
				return paid
			}
			time.Sleep(time.Duration(answer.RetryAfter) * time.Second) // and a payroll then takes it far beyond
		}
	}
	t.Record.Expect(promise.Budgets, false, "an account wrote forty large payrolls, and was not told over_budget")
	rig.Fail("no budget runs out")
	return nil
}

// raisedBudget has an account that is over its budget given a larger one, and then put back. Every
// node must follow, whatever befalls it, and neither one registrar nor an old file may raise it.
func raisedBudget(t *trial) {
	r := t.Regions()[0]
	v := t.crowd.Visit(r)
	writer := v.Open(1, 1e8)[0]
	address := t.Charter().FormatAddress(writer.Address)
	t.trade(100)
	everyNode := func(pays bool, when string) {
		for _, m := range r.Machines() {
			answer := v.Once(v.Sign(writer, v.Payment(writer, v.Town)), m, crowd.Patience)
			if answer.Answer == record.Applied || answer.Code == client.CodeOverBudget {
				t.Record.Expect(promise.Budgets, pays == (answer.Answer == record.Applied), "%s, %s told a heavy writer %s %s", when, m.Name, answer.Answer, answer.Code)
			}
		}
	}
	first, second := r.Name+"-registrar", r.Name+"-registrar-2"
	t.overspendBudget(v, writer, r.Leader())
	raise := t.NewFile("raise")
	t.Do("account", "budget", address, "100", "-o", raise, "--as", first)
	for range 2 {
		t.Run("sign", "--yes", "--as", first, raise)
		result := t.Run("submit", raise)
		t.Record.Expect(promise.Officers, result.Exit != 0, "a raise that one registrar had signed: %v", result)
	}
	everyNode(false, "after one registrar's raise")

	t.Do("sign", "--yes", "--as", second, raise)
	t.Do("submit", raise)
	everyNode(true, "after two registrars' raise")
	t.emptySome(r)
	t.killAll(r)
	everyNode(true, "after a raise and a restart")

	for range 20 { // Over two standard budgets.
		answer := v.Insist(v.Sign(writer, largePayroll(v)))
		if !t.Record.Expect(promise.Budgets, answer.Answer == record.Applied, "well within a raised budget, a payroll was told %s", answer.Code) {
			break
		}
	}
	t.Do("account", "budget", address, "1", "--as", first)
	t.Run("submit", raise)
	everyNode(false, "after its budget was put back, and the old raise submitted again")
	t.emptySome(r)
	everyNode(false, "after its budget was put back, and disks were emptied")
	t.finish()
}

// regionBudget has a neighbour send a region with small disks more cargo than they have room for. Its budget
// must stop it while members still pay, and what was skipped must be credited once when room is made.
func regionBudget(t *trial) {
	r, source := t.Regions()[0], t.Regions()[1]
	var disks []rig.SmallDisk
	for _, m := range r.Machines() {
		m.Stop()
		disk := m.MoveToSmallDisk()
		defer disk.Unmount()
		m.Start()
		t.heals(r, "a move to a small disk")
		disks = append(disks, disk)
	}
	t.trade(60)
	// So much would fill the disks.
	const most, step = 450_000, 10_000
	sent := 0
	for ; sent < most && !raises(r.Leader(), "over_budget"); sent += step {
		t.backlog(source, r, step)
	}
	t.backlog(source, r, 4*step) // The alarm comes with a quarter of the budget left.
	t.wait(5, 6)
	status, _ := r.Leader().Status()
	theirs, _ := source.Leader().Status()
	t.say("%s: was sent %d exports, of which %d wait. It has %d MiB free", r.Name, sent+4*step, theirs.Peers[0].Pending, status.DiskFreeBytes>>20)
	held := raises(r.Leader(), "over_budget") && theirs.Peers[0].Pending >= step/2
	t.Record.Expect(promise.NoStarving, held && !status.DiskFull, "no budget held back a neighbour's cargo: %d wait, and the alarms are %+v", theirs.Peers[0].Pending, status.Alarms)
	t.demandAPayment(r, "its neighbour's budget ran out")
	t.killSome(r)
	for _, disk := range disks {
		disk.Grow()
	}
	t.finish(promise.NoStarving)
}
