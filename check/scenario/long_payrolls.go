package scenario

import (
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
)

// longPayrolls has a treasury's file proposed in many parts and approved from two desks, and a firm's paid from two, while nodes fail.
func longPayrolls(t *trial) {
	const local, abroad = 20_000, 2_500 // Each is more than two proposals hold.
	r := t.Regions()[0]
	v := t.crowd.Visit(r)
	firm := v.Open(1, 1e9)[0]
	desks, offices := []*rig.Desk{t.deskFor(firm), t.deskFor(firm)}, []*rig.Desk{t.Office(), t.NewDesk()}
	rig.Copy(t.Office().Path("keys"), offices[1].Path(""))
	t.trade(60)
	var direct, proposed sync.Once
	t.repeatUnderFaults(r, 20*time.Second, 1, func(t *trial) {
		direct.Do(func() {
			rows, errands := t.drawRows(promise.LongPayrolls, firm, local, abroad)
			t.finishAtTwoDesks(desks, errands, func() []string { return t.payrollOf(rows, "--account", t.written(firm)) })
		})
	}, func(t *trial) {
		proposed.Do(func() {
			rows, errands := t.drawRows(promise.LongPayrolls, v.Town.Treasury, local, abroad)
			treasurer := []string{"--similar", "pay", "--as", r.Name + "-treasurer"}
			t.finishAtTwoDesks(offices, nil, func() []string { return append(t.payrollOf(rows, treasurer...), "--propose") })
			t.finishAtTwoDesks(offices, errands, func() []string {
				return []string{"approval", "approve", "--run", "wages", "--yes", "--as", r.Name + "-registrar"}
			})
			again := runToAnAnswer(offices[0], t.payrollOf(rows, treasurer...)...)
			t.Record.Expect(promise.LongPayrolls, strings.Contains(again.Stdout, "\n0 rows to pay"), "a run that was approved whole has rows left: %v", again)
		})
	})
	t.finish(promise.LongPayrolls)
}

// payrollOf saves rows in a new order, so that no two runs cut them into the same parts, and returns the command that pays them.
func (t *trial) payrollOf(rows []string, flags ...string) []string {
	t.Shuffle(len(rows), func(a, b int) { rows[a], rows[b] = rows[b], rows[a] })
	file := t.NewFile("wages")
	rig.Must(os.WriteFile(file, []byte(strings.Join(rows, "\n")), 0o600))
	return append([]string{"payroll", file, "--run", "wages", "--resume", "--yes"}, flags...)
}

// finishAtTwoDesks runs a command at both and kills it, runs it at both again, and then has one finish it. All the errands must then be paid.
func (t *trial) finishAtTwoDesks(desks []*rig.Desk, errands []*record.Errand, command func() []string) {
	for _, killed := range []bool{true, false} {
		jobs := []*rig.Job{desks[0].Start(command()...), desks[1].Start(command()...)}
		for _, job := range jobs {
			if killed {
				t.wait(0.2, 0.8)
				job.Signal(syscall.SIGKILL)
			}
			job.Wait()
		}
	}
	said := []string{runToAnAnswer(desks[0], command()...).String()}
	for _, errand := range errands {
		errand.Paid = said
	}
}
