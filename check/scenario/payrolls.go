package scenario

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// payrolls has firms pay files of wages for two islands while nodes fail. Runs are killed, resumed elsewhere, doubled and repeated.
func payrolls(t *trial) {
	r := t.Regions()[0]
	var firms []func(*trial)
	for _, firm := range t.crowd.Visit(r).Open(3, clerkFunds) {
		desks := []*rig.Desk{t.deskFor(firm), t.NewDesk()}
		rig.Copy(desks[0].Path("keys"), desks[1].Path(""))
		earlier := paidBefore{}
		firms = append(firms, func(t *trial) { t.payWages(firm, desks, earlier) })
	}
	branch := t.NewDesk()
	rig.Copy(t.Office().Path("keys"), branch.Path(""))
	earlier := paidBefore{}
	firms = append(firms, func(t *trial) { t.payAndPropose(r, branch, earlier) })
	t.trade(60)
	t.repeatUnderFaults(r, 20*time.Second, 1, firms...)
	t.finish()
}

// paidBefore has the payees of a firm's earlier files.
type paidBefore map[string]bool

// answerFor notes a new file. If it pays someone again, it returns the flag by which a clerk says that the row is new.
// Any other file must be paid with no question.
func (earlier paidBefore) answerFor(rows []string) (flags []string) {
	payeeOf := func(row string) string { return row[:strings.Index(row, ",")] }
	if slices.ContainsFunc(rows, func(row string) bool { return earlier[payeeOf(row)] }) {
		flags = []string{"--similar", "pay"}
	}
	for _, row := range rows {
		earlier[payeeOf(row)] = true
	}
	return flags
}

// payWages pays one new file, from two computers that have the same key.
func (t *trial) payWages(firm crowd.Member, desks []*rig.Desk, earlier paidBefore) {
	rows, errands := t.drawWages(firm)
	answer, name := earlier.answerFor(rows), rows[0]
	run := func(flags ...string) []string { // Each run's file is sorted and saved in its own way.
		t.Shuffle(len(rows), func(a, b int) { rows[a], rows[b] = rows[b], rows[a] })
		file := t.NewFile("wages")
		rig.Must(os.WriteFile(file, []byte(strings.Join(rows, crowd.Pick(t.Rand, []string{"\n", "\r\n"}))), 0o600))
		return slices.Concat([]string{"payroll", file, "--run", name, "--yes", "--account", t.written(firm)}, answer, flags)
	}
	for _, flags := range [][]string{nil, {"--resume"}} {
		first, second := run(flags...), run(flags...)
		t.together(func(t *trial) { t.cutShort(desks[0], first...) }, func(t *trial) { t.cutShort(desks[1], second...) })
	}
	t.mustFinish(runToAnAnswer(crowd.Pick(t.Rand, desks), run("--resume")...), errands)
	for _, desk := range desks {
		runToAnAnswer(desk, "resend")
	}
	again := runToAnAnswer(crowd.Pick(t.Rand, desks), run()...)
	t.Record.Expect(promise.PayrollFiles, again.Exit != record.ExitDone, "a file that had been paid was not refused: %v", again)
	for i := range rows {
		rows[i] += " corrected"
	}
	answer = nil
	corrected := runToAnAnswer(crowd.Pick(t.Rand, desks), run("--resume")...)
	asks := corrected.Exit == record.ExitUsage && strings.Contains(corrected.Stderr, "--similar skip")
	t.Record.Expect(promise.PayrollFiles, asks, "a file with corrected memos raised no question: %v", corrected)
	skipped := runToAnAnswer(crowd.Pick(t.Rand, desks), run("--resume", "--similar", "skip")...)
	paysNothing := skipped.Exit == record.ExitDone && strings.Contains(skipped.Stdout, "\n0 rows to pay")
	t.Record.Expect(promise.PayrollFiles, paysNothing, "a file with corrected memos was not skipped whole: %v", skipped)
}

// payAndPropose has a treasury's file paid directly at one computer, while it is proposed and approved at the office.
func (t *trial) payAndPropose(r *rig.Region, desk *rig.Desk, earlier paidBefore) {
	rows, errands := t.drawWages(t.crowd.Towns[r.ID].Treasury)
	file := t.NewFile("wages")
	rig.Must(os.WriteFile(file, []byte(strings.Join(rows, "\n")), 0o600))
	answer := earlier.answerFor(rows)
	run := func(flag string) []string {
		return append([]string{"payroll", file, "--run", rows[0], "--yes", "--as", r.Name + "-treasurer", flag}, answer...)
	}
	t.together(func(t *trial) {
		t.wait(0, 0.15)
		t.cutShort(desk, run("--resume")...)
	}, func(t *trial) {
		runToAnAnswer(t.Office(), run("--propose")...)
		for _, proposal := range t.proposals(r) {
			if proposal.State == "waiting" {
				runToAnAnswer(t.Office(), "approval", "approve", "--yes", fmt.Sprint(proposal.Number), "--as", r.Name+"-registrar")
			}
		}
	})
	t.mustFinish(runToAnAnswer(desk, run("--resume")...), errands)
}

// mustFinish demands that a payroll's last run succeeded, and takes that for its word that every row is paid.
func (t *trial) mustFinish(last record.Command, rows []*record.Errand) {
	if t.Record.Expect(promise.PayrollFiles, last.Exit == record.ExitDone, "a payroll could not be finished: %v", last) {
		said := []string{last.String()}
		for _, row := range rows {
			row.Paid = said
		}
	}
}

// drawWages makes the rows of a file, which is sometimes too long to be paid all or none.
func (t *trial) drawWages(firm crowd.Member) (rows []string, errands []*record.Errand) {
	return t.drawRows(promise.PayrollFiles, firm, crowd.Pick(t.Rand, []int{5, 40, 40, order.MaxList + 50}), crowd.Pick(t.Rand, []int{0, 3, 30}))
}

func (t *trial) drawRows(promised int, firm crowd.Member, local, abroad int) (rows []string, errands []*record.Errand) {
	for i := range local + abroad {
		island := t.Regions()[min(i/local, 1)]
		payee, amount := crowd.Pick(t.Rand, t.crowd.Towns[island.ID].Rich[40:]), charter.Amount(1+t.IntN(900))
		memo := t.drawJob()
		rows = append(rows, fmt.Sprintf("%s,%s,%s", t.written(payee), decimal(amount), memo))
		errands = append(errands, t.newErrand(promised, firm, payee, amount, memo))
	}
	return rows, errands
}

// drawJob makes a memo that no other row has, and that looks like no sum.
func (t *trial) drawJob() string {
	memo := []byte("job ")
	for range 12 {
		memo = append(memo, crowd.Pick(t.Rand, []byte("bcdfghjklmnpqrstvwxz")))
	}
	return string(memo)
}
