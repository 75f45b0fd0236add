package scenario

import (
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"kestrelsound.coop/islandline/check/crowd"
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
			file, errands := t.saveWages(firm, local, abroad)
			t.finishAtTwoDesks(desks, errands, "payroll", file, "--run", "wages", "--resume", "--yes", "--account", t.written(firm))
		})
	}, func(t *trial) {
		proposed.Do(func() {
			file, errands := t.saveWages(v.Town.Treasury, local, abroad)
			pay := []string{"payroll", file, "--run", "wages", "--resume", "--yes", "--similar", "pay", "--as", r.Name + "-treasurer"}
			t.finishAtTwoDesks(offices, nil, append(pay, "--propose")...)
			t.finishAtTwoDesks(offices, errands, "approval", "approve", "--run", "wages", "--yes", "--as", r.Name+"-registrar")
			again := runToAnAnswer(offices[0], pay...)
			t.Record.Expect(promise.LongPayrolls, strings.Contains(again.Stdout, "\n0 rows to pay"), "a run that was approved whole has rows left: %v", again)
		})
	})
	t.finish(promise.LongPayrolls)
}

func (t *trial) saveWages(firm crowd.Member, local, abroad int) (file string, errands []*record.Errand) {
	rows, errands := t.drawRows(promise.LongPayrolls, firm, local, abroad)
	t.Shuffle(len(rows), func(a, b int) { rows[a], rows[b] = rows[b], rows[a] })
	file = t.NewFile("wages")
	rig.Must(os.WriteFile(file, []byte(strings.Join(rows, "\n")), 0o600))
	return file, errands
}

// finishAtTwoDesks runs a command at both, kills it at each, and then has one finish it. All the errands must then be paid.
func (t *trial) finishAtTwoDesks(desks []*rig.Desk, errands []*record.Errand, args ...string) {
	killed := func(desk *rig.Desk) func(*trial) {
		return func(t *trial) {
			job := desk.Start(args...)
			t.wait(0.3, 2)
			job.Signal(syscall.SIGKILL)
			job.Wait()
		}
	}
	t.together(killed(desks[0]), killed(desks[1]))
	said := []string{runToAnAnswer(desks[0], args...).String()}
	t.say("%s", said[0])
	for _, errand := range errands {
		errand.Paid = said
	}
}
