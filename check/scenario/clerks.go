package scenario

import (
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// clerkFunds covers every bill but those that are meant to be refused.
const clerkFunds charter.Amount = 1e8

// clerks has people pay bills by the command line, while nodes fail and commands are cut short.
func clerks(t *trial) {
	r := t.Regions()[0]
	t.payAgainAfterALostReceipt(t.hireClerk(r))
	t.payAgainBesideAResend(t.hireClerk(r))
	t.payAgainOverADamagedOrder(t.hireClerk(r))
	t.payOddPayrolls(t.hireClerk(r))

	var staff []*clerk
	for range 6 {
		staff = append(staff, t.hireClerk(r))
	}
	t.trade(60)
	until := t.Record.Now() + 60*time.Second
	lines := []func(*trial){func(t *trial) { t.torment(r, until) }}
	for _, c := range staff {
		lines = append(lines, func(t *trial) {
			for t.Record.Now() < until {
				t.payABill(c)
				t.wait(0, 0.3)
			}
			c.resendUntilAnswered() // If an order that "did nothing" is still saved, this pays it.
		})
	}
	t.together(lines...)
	t.finish()
}

// A clerk pays one bill at a time from one account, and does as the commands advise.
type clerk struct {
	*rig.Desk
	region  *rig.Region
	account charter.Address
	bill    *record.Bill
}

func (t *trial) hireClerk(r *rig.Region) *clerk {
	v := t.crowd.Visit(r)
	firm := v.Open(1, clerkFunds)[0]
	desk := t.NewDesk()
	v.Must(v.Sign(firm, order.AddKey{Key: desk.Key}))
	return &clerk{Desk: desk, region: r, account: firm.Address}
}

// openBill gives a clerk the next bill, and returns the flags that any command for it needs.
func (t *trial) openBill(c *clerk, shares ...record.Share) []string {
	c.bill = &record.Bill{Ledger: c.region.Ledger, Payer: c.account, Memo: fmt.Sprintf("bill %x", t.Uint64()), Shares: shares}
	record.Add(t.Record, &t.Record.Bills, c.bill)
	return []string{"--json", "--account", t.Charter().FormatAddress(c.account)}
}

// newPayment opens a bill of so many whole units, and returns the command that pays it.
func (t *trial) newPayment(c *clerk, units int) []string {
	payee := crowd.Pick(t.Rand, t.crowd.Towns[c.region.ID].Rich).Address
	flags := t.openBill(c, record.Share{To: payee, Amount: charter.Amount(units) * 100})
	return append([]string{"pay", t.Charter().FormatAddress(payee), fmt.Sprint(units), "--memo", c.bill.Memo}, flags...)
}

// await waits for a command, and puts it on the record.
func (c *clerk) await(job *rig.Job) record.Command {
	command := job.Wait()
	c.bill.Commands = append(c.bill.Commands, command)
	return command
}

func (c *clerk) resendUntilAnswered() {
	var last record.Command
	answered := rig.Within(2*patience, func() bool {
		last = c.await(c.Start("resend", "--json", "--timeout", "5s"))
		return last.Exit == record.ExitDone || last.Exit == record.ExitRefused
	})
	if !answered {
		rig.Fail("a clerk's saved order never got its answer: %v", last)
	}
}

// payABill runs a command until it has an answer, or the clerk turns to resend or gives up.
func (t *trial) payABill(c *clerk) {
	units := 1 + t.IntN(20)
	if t.IntN(8) == 0 {
		units = int(clerkFunds)
	}
	pay := append(t.newPayment(c, units), "--timeout", crowd.Pick(t.Rand, []string{"300ms", "1s", "6s"}))
	hasID := t.IntN(3) == 0
	if hasID {
		pay = append(pay, "--id", order.NewID().String())
	}
	for {
		command := t.runWithMishaps(c, pay)
		again := t.IntN(2) == 0
		switch {
		case command.ShowsReceipt() && hasID && again: // A job may repeat what has an id, whatever it was told.
		case command.Exit == record.ExitDone || command.Exit == record.ExitRefused:
			return
		case command.Exit == record.ExitBusy || command.Exit == record.ExitNotNow:
			if !again {
				return
			}
		case command.ShowsReceipt() || !again:
			c.resendUntilAnswered()
			return
		}
	}
}

// runWithMishaps runs a command, which may be killed or interrupted, or lose its output.
func (t *trial) runWithMishaps(c *clerk, args []string) record.Command {
	switch t.IntN(6) {
	case 0:
		return c.await(c.StartUnheard(args...))
	case 1, 2:
		job := c.Start(args...)
		t.wait(0, crowd.Pick(t.Rand, []float64{0.03, 0.1, 0.5}))
		job.Signal(crowd.Pick(t.Rand, []syscall.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGINT, syscall.SIGTERM}))
		return c.await(job)
	}
	return c.await(c.Start(args...))
}

// loseAReceipt pays a bill by a command whose output is lost, and returns that command.
func (t *trial) loseAReceipt(c *clerk) []string {
	pay := t.newPayment(c, 7)
	command := c.await(c.StartUnheard(pay...))
	t.Record.Expect(promise.Outbox, command.Exit == record.ExitUnknown, "with its receipt lost: %v", command)
	return pay
}

func (t *trial) payAgainAfterALostReceipt(c *clerk) {
	t.say("a clerk loses a receipt, and pays again")
	c.await(c.Start(t.loseAReceipt(c)...))
	c.resendUntilAnswered()
}

func (t *trial) payAgainBesideAResend(c *clerk) {
	pay := t.loseAReceipt(c)
	var resend *rig.Job
	t.harm(c.region, outage(nodeFault("pause all five, while a clerk's resend is suspended")), func() {
		each(c.region.Machines(), pause)
		resend = c.Start("resend", "--json", "--timeout", "2m")
		t.wait(2, 2)
		resend.Signal(syscall.SIGSTOP)
		each(c.region.Machines(), resume)
	})
	again := c.Start(slices.Concat(pay, []string{"--timeout", "5s"})...)
	t.wait(3, 3)
	resend.Signal(syscall.SIGCONT)
	c.await(again)
	c.await(resend)
	c.resendUntilAnswered()
}

func (t *trial) payAgainOverADamagedOrder(c *clerk) {
	t.say("a clerk loses a receipt and half of the saved order, and pays again")
	pay := t.loseAReceipt(c)
	c.bill.Damaged = true
	saved := c.Saved()
	t.Record.Expect(promise.Outbox, len(saved) == 1, "a command whose receipt was lost left %d orders saved", len(saved))
	for _, file := range saved {
		info, err := os.Stat(file)
		rig.Must(err)
		rig.Must(os.Truncate(file, info.Size()/2))
	}
	c.await(c.Start(pay...))
}

// payOddPayrolls pays a plain payroll, and then some with a row as a spreadsheet may write it.
func (t *trial) payOddPayrolls(c *clerk) {
	t.say("a clerk pays payrolls from a spreadsheet")
	payees := t.crowd.Towns[c.region.ID].Rich
	first, second := payees[0].Address, payees[1].Address
	address := t.Charter().FormatAddress(second)
	for i, odd := range []struct {
		row   string
		means record.Share
	}{
		{address + ",1250.00", record.Share{To: second, Amount: 125000}},
		{"#N/A,1250.00", record.Share{Amount: 125000}},
		{address + ",1,250.00\u00a0KSD", record.Share{To: second, Amount: 125000}},
		{address + `,"1,250.00"`, record.Share{To: second, Amount: 125000}},
	} {
		flags := t.openBill(c, record.Share{To: first, Amount: 500}, odd.means)
		file := t.NewFile("wages")
		rows := fmt.Appendf(nil, "%s,5.00,%s\n%s\n", t.Charter().FormatAddress(first), c.bill.Memo, odd.row)
		rig.Must(os.WriteFile(file, rows, 0o600))
		command := c.await(c.Start(append([]string{"payroll", "--yes", file, "--run", c.bill.Memo, "--similar", "pay"}, flags...)...))
		if i == 0 && command.Exit != record.ExitDone {
			rig.Fail("a plain payroll was not paid: %v", command)
		}
	}
}
