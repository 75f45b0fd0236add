package scenario

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
)

// restore follows "Losing a whole region" while everyone trades. One neighbour is cut off until late,
// boats land before and after the amendment, and at the end the lost machines are switched on again.
func restore(t *trial) { t.restore(t.tradeOn, stayOff) }

// earlyReturn is restore, but the lost machines start again within the charter's term, so no clock can warn them.
func earlyReturn(t *trial) { t.restore(t.tradeOn, startAtOnce) }

// oldBackup is restore, from a backup that is older than a replacement and a rotation.
func oldBackup(t *trial) { t.restore(t.replaceAndRotate, stayOff) }

// oldBackupEarlyReturn is both: the lost machines trade, under keys that the backup has never heard of.
func oldBackupEarlyReturn(t *trial) { t.restore(t.replaceAndRotate, startAtOnce) }

func (t *trial) tradeOn(*rig.Region) { t.wait(3, 5) }

func stayOff(*rig.Region) {}

func startAtOnce(lost *rig.Region) { each(lost.Machines(), start) }

func (t *trial) replaceAndRotate(r *rig.Region) {
	leaver := t.shuffled(r)[0]
	t.harm(r, record.Fault{What: fmt.Sprintf("replace %d", leaver.Node), Tries: []int{promise.Replacements}}, func() {
		t.appoint(r, leaver, t.lineage(r)).Start()
	})
	r.Retire(leaver)
	t.rotateAll(r)
	t.wait(2, 3)
}

func (t *trial) restore(afterTheBackup, onceGivenUp func(*rig.Region)) {
	regions := t.Regions()
	t.restoreAmong(regions[0], regions[1], regions[2], afterTheBackup, onceGivenUp)
}

func (t *trial) restoreAmong(lost, holm, voe *rig.Region, afterTheBackup, onceGivenUp func(*rig.Region)) {
	t.trade(200)
	t.wait(3, 5)

	origin := &record.Restore{From: lost.Ledger, Backup: t.Record.Now(), Lifted: record.Never}
	backup := t.NewFile("backup")
	t.Do("backup", "make", backup, "--region", lost.Name)
	afterTheBackup(lost)
	healVoe := t.cutLinks(voe)
	healLost := t.cutLinks(lost)
	t.wait(1, 2)
	early := t.load(lost)
	t.wait(1, 2)
	late := t.load(lost)

	cursor := t.cursor(lost)
	t.begin(lost, record.Fault{What: "all five machines are lost", Outage: true})
	if t.IntN(3) == 0 && t.Charter().Number == 0 {
		origin.Backup, backup = t.salvage(lost)
	}
	restored := t.giveUp(lost, origin)
	onceGivenUp(lost)
	fenced := t.begin(restored, record.Fault{What: "spares are restored, behind a fence", Outage: true})

	t.startFrom(backup, restored)
	t.wait(1, 3)
	t.unload(holm, early)
	fence := t.fence(restored)
	t.say("%s: restored, and its streams are restarted", lost.Name)
	t.Amend(restored, lost.Name, "--restart", "--fence", fence)
	t.staleCursor(restored, cursor)
	t.crowd.Follow(restored)
	t.unload(voe, late) // It has not heard, and credits what it is brought.
	t.killSome(restored)

	t.correct(restored, restored, holm)
	t.unload(holm, late)
	t.liftAfterTheTerm(restored, fence, origin, fenced)
	t.wait(2, 4)

	t.say("%s: the lost machines start again, with some members about them", lost.Name)
	each(lost.Machines(), start)
	serves(time.Minute, lost.Machines())
	stopHaunting := t.crowd.Trade(func() *rig.Region { return lost }, 60)
	t.stops = append(t.stops, stopHaunting)
	t.wait(2, 3)
	t.say("%s: they trade with %s, which has yet to hear of the restore", lost.Name, voe.Name)
	t.Board.Answer(lost)
	heals := []func(){t.cutLinks(voe, holm, restored), t.cutLinks(lost, holm)}
	healLost()
	healVoe()
	t.wait(5, 7)
	t.Board.Answer(restored)
	rig.Together(heals...)
	t.wait(2, 3)
	t.hearOfTheRestore(lost, restored)
	stopHaunting()
	t.crowd.ReadBooks(lost, lost.Machines())
	each(lost.Machines(), kill)

	t.takeInAStray(restored, lost)
	t.correct(restored, restored, holm, voe)
	t.wait(3, 4)
	t.correctToTheEnd(promise.Corrections, restored)
	t.finish(promise.Corrections)
}

func (t *trial) startFrom(backup string, spares *rig.Region) {
	each(spares.Machines(), func(m *rig.Machine) {
		m.Do("init", "join", "office/charter")
		m.Do("backup", "restore", "--whole-region", backup)
	})
	each(spares.Machines(), start)
	t.heals(spares, "its restore", promise.Restore)
}

// giveUp cuts a region's power, and gives its addresses to spares that have yet to be restored.
func (t *trial) giveUp(lost *rig.Region, origin *record.Restore) (spares *rig.Region) {
	each(lost.Machines(), powerCut)
	spares = lost.Spares(origin)
	t.Record.Ledgers[lost.Ledger].GivenUp = t.Record.Now()
	return spares
}

// liftAfterTheTerm reopens a restored region whose old machines are unaccounted for.
func (t *trial) liftAfterTheTerm(restored *rig.Region, fence string, origin *record.Restore, fenced *record.Fault) {
	if !t.waitOutTheTerm(restored) {
		rig.Fail("the fence cannot be lifted")
	}
	t.say("%s: the fence is lifted", restored.Name)
	lift := t.signLift(restored, fence, "--unaccounted")
	origin.Lifted = t.Record.Now()
	t.Do("submit", lift)
	fenced.End = t.Record.Now()
	t.newcomer(restored)
}

// signLift returns the file of the trustees' order to lift a fence.
func (t *trial) signLift(r *rig.Region, fence string, flags ...string) (file string) {
	file = t.NewFile("lift")
	t.Do(append([]string{"reconcile", r.Name, "--fence", fence, "--reason", "a trial", "-o", file}, flags...)...)
	t.Sign(file)
	return file
}

// salvage kills a region, and makes a backup from the disk of the node that led it.
// That must hold all that was acknowledged while it led.
func (t *trial) salvage(r *rig.Region) (holdsUntil record.Time, backup string) {
	holdsUntil = t.Record.Now()
	leader := r.Leader()
	each(r.Machines(), powerCut)
	backup = t.NewFile("salvage")
	t.say("%s: the disk of %d is salvaged", r.Name, leader.Node)
	leader.Do("backup", "salvage", backup)
	return holdsUntil, backup
}

var fenceNumber = regexp.MustCompile(`for fence (\d+)`)

func (t *trial) fence(r *rig.Region) string {
	status := t.Run("status", "--region", r.Name)
	number := fenceNumber.FindStringSubmatch(status.Output)
	if !t.Record.Expect(promise.Restore, number != nil, "the restored region's status names no fence: %v", status) {
		rig.Fail("there is no fence to lift")
	}
	return number[1]
}

// waitOutTheTerm waits until a restored region's status asks the trustees to lift its fence, and reports whether it did.
func (t *trial) waitOutTheTerm(r *rig.Region) bool {
	var status rig.Result
	over := rig.Within(patience, func() bool {
		status = t.Run("status", "--region", r.Name)
		return strings.Contains(status.Output, "must reconcile fence") && !strings.Contains(status.Output, "must run for")
	})
	return t.Record.Expect(promise.Restore, over, "a term of %v had not ended after %v: %v", shortTerm, patience, status)
}

// hearOfTheRestore lets the neighbours' calls reach the lost machines, which must then put up a fence.
func (t *trial) hearOfTheRestore(lost, restored *rig.Region) {
	t.Board.Answer(lost)
	defer t.Board.Answer(restored)
	heal := t.cutLinks(restored)
	t.wait(0.5, 0.5)
	heal()
	fenced := rig.Within(time.Minute, func() bool {
		status, _ := lost.Leader().Status()
		return strings.Contains(status.Fenced, "restored from a backup") // A hold sets it too.
	})
	t.Record.Expect(promise.Restore, fenced, "the lost machines were not fenced within a minute of their neighbours' calls")
	t.wait(1, 2)
}

// takeInAStray puts one of the lost machines in a spare's place. It must be shut out until it rejoins.
func (t *trial) takeInAStray(r, lost *rig.Region) {
	i, lineage := t.IntN(charter.RegionSize), t.lineage(r)
	m, stray := r.Machines()[i], lost.Machines()[i]
	t.harm(r, record.Fault{What: fmt.Sprintf("a lost machine stands in for %d", m.Node), Tries: []int{promise.Foreign}}, func() {
		powerCut(m)
		m.PutBack(stray.Image("data", "lineage"))
		m.Start()
		t.confine([]*rig.Machine{m}, func() { t.wait(3, 4) })
		t.Record.Expect(promise.Foreign, !m.Ready(), "a machine of the lost lineage says that it is ready")
		m.Stop()
		m.Do("init", "rejoin", lineage)
		m.Start()
	})
}

// cursor returns the end of a merchant's history.
func (t *trial) cursor(r *rig.Region) (cursor client.Cursor) {
	v := t.crowd.Visit(r)
	rig.Within(time.Minute, func() bool {
		summary := v.ReadSummary(v.Town.Rich[0], v.AnyMachine())
		if summary != nil {
			cursor = client.Cursor{Seq: summary.Seq, History: summary.History}
		}
		return summary != nil
	})
	return cursor
}

func (t *trial) staleCursor(r *rig.Region, cursor client.Cursor) {
	merchant := t.crowd.Towns[r.ID].Rich[0]
	for _, m := range r.Machines() {
		path := fmt.Sprintf("/v1/accounts/%s/history?after=%d&history=%s", t.Charter().FormatAddress(merchant.Address), cursor.Seq, cursor.History)
		if reply := m.Ask(5*time.Second, rig.Request{Path: path, As: merchant.Secret}); reply.Problem == nil || client.Declined(reply.Problem) {
			t.Record.Expect(promise.AfterRestore, reply.Code() == client.CodeStaleCursor, "%s answered a cursor from before the restore with %q", m.Name, reply.Code())
		}
	}
}

// newcomer demands that an account opened after a restore has a number that no forgotten one can have had.
func (t *trial) newcomer(r *rig.Region) {
	account := t.crowd.Visit(r).Open(1, 10)[0].Address.Account
	t.Record.Expect(promise.AfterRestore, account.Generation() > 0, "an account opened after the restore has the number %d", account)
}
