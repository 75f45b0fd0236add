package scenario

import (
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// historyLater restores four nodes without the fifth, and without their closed volumes. They must serve
// before the refill. The fifth rejoins once the fence is lifted, and every node must then give all of history.
func historyLater(t *trial) {
	lost, holm := t.Regions()[0], t.Regions()[1]
	t.trade(200)
	if !rig.Within(patience, func() bool {
		volumes, _ := filepath.Glob(lost.Machines()[0].Path("data/store/volumes/*.vol"))
		return len(volumes) >= 3
	}) {
		rig.Fail("too few volumes were closed to leave any for later")
	}
	origin := &record.Restore{From: lost.Ledger, Backup: t.Record.Now(), Lifted: record.Never}
	backup := t.NewFile("backup")
	t.Do("backup", "make", backup, "--region", lost.Name)
	t.wait(1, 2)

	t.begin(lost, record.Fault{What: "all five machines are lost", Outage: true})
	t.cutLinks(lost)
	restored := t.giveUp(lost, origin)
	spares := t.shuffled(restored)
	absent, four := spares[0], spares[1:]
	fenced := t.begin(restored, record.Fault{What: fmt.Sprintf("spares are restored without %d, and without history", absent.Node), Outage: true})
	each(four, func(m *rig.Machine) {
		m.Do("init", "join", "office/charter")
		m.Do("backup", "restore", "--whole-region", backup, "--history-later", "--without", fmt.Sprint(absent.Node))
	})
	each(four, start)
	serving := rig.Within(patience, func() bool { return !slices.ContainsFunc(four, func(m *rig.Machine) bool { return !m.Ready() }) })
	if !t.Record.Expect(promise.Restore, serving, "four nodes, %v after their restore: %s", patience, restored.Describe()) {
		rig.Fail("the restored nodes do not serve")
	}
	t.wait(1, 3)
	fence := t.fence(restored)
	t.Amend(restored, lost.Name, "--restart", "--fence", fence)
	t.crowd.Follow(restored)
	t.say("%s: history is refilled", lost.Name)
	refill := t.Run("backup", "refill", backup, "--region", lost.Name)
	t.Record.Expect(promise.Restore, refill.Exit == 0, "the refill: %v", refill)
	t.correct(restored, restored, holm)
	t.liftAfterTheTerm(restored, fence, origin, fenced)

	lineage := t.lineage(restored)
	t.harm(restored, record.Fault{What: fmt.Sprintf("%d rejoins", absent.Node), Tries: []int{promise.CatchesUp}}, func() {
		absent.Do("init", "join", "office/charter")
		absent.Do("init", "rejoin", lineage)
		absent.Start()
	})
	each(lost.Machines(), start) // Cut off from all, only so that the judge can have their books.
	serves(time.Minute, lost.Machines())
	t.crowd.ReadBooks(lost, lost.Machines())
	each(lost.Machines(), kill)
	t.correctToTheEnd(promise.Corrections, restored)
	t.finish(promise.Corrections)
}

// backupAfterRollback rolls all five disks back behind the last backup, and goes on making backups into its directory
// as the new history outgrows the old. No volume closes. The directory must still restore the payments that only it holds.
func backupAfterRollback(t *trial) {
	const payments = 40
	r := t.Regions()[0]
	v := t.crowd.Visit(r)
	payer, payees := v.Town.Rich[0], v.Open(2, 0)
	pay := func(payee int) {
		for range payments {
			v.Must(v.Sign(payer, order.Pay{To: payees[payee].Address, Amount: 1}))
		}
	}
	backup := t.NewFile("backup")
	t.Do("backup", "make", backup, "--region", r.Name)
	images := t.imageAll(r)
	pay(0)
	origin := &record.Restore{From: r.Ledger, Backup: t.Record.Now(), Lifted: record.Never}
	result := t.Run("backup", "make", backup, "--region", r.Name)
	t.Record.Expect(promise.Audits, result.Exit == 0, "a second backup of one history: %v", result)

	t.rollBack(r, images)
	t.heals(r, "a rollback")
	for round := range 4 {
		result := t.Run("backup", "make", backup, "--region", r.Name)
		t.Record.Expect(promise.Restore, result.Exit != 0, "%d payments after a rollback, a backup into the lost history's directory: %v", round*payments, result)
		pay(1)
	}
	fresh := t.NewFile("backup")
	for _, args := range [][]string{{"backup", "make", fresh, "--region", r.Name}, {"backup", "verify", fresh}, {"backup", "verify", backup}} {
		result := t.Run(args...)
		t.Record.Expect(promise.Audits, result.Exit == 0, "%v, after a rollback: %v", args, result)
	}

	each(r.Machines(), powerCut)
	restored := r.Spares(origin)
	t.startFrom(backup, restored)
	before, after := t.summaryOf(restored, payees[0]).Balance, t.summaryOf(restored, payees[1]).Balance
	t.Record.Expect(promise.Restore, before == payments && after == 0, "the backup holds %d of the %d payments before it, and %d of another history", before, payments, after)
}
