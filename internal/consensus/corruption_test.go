package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// endlessFetchMs keeps a node from repairing itself by a snapshot.
const endlessFetchMs = 1 << 30

// corruptEntry flips a bit of a line in the log of a node that is down.
func (n *member) corruptEntry(line string) {
	n.t.Helper()
	if !n.corruptIfHeld(line) {
		n.t.Fatalf("the log of node %d lacks %q", n.id, line)
	}
}

func (n *member) corruptIfHeld(line string) (held bool) {
	disk := n.image()
	for _, data := range disk.files {
		if at := bytes.Index(data, []byte(line)); at >= 0 {
			data[at] ^= 1
			held = true
		}
	}
	n.swapDisk(disk)
	return held
}

// loseMachine stops a node, and leaves it only its log.
func (n *member) loseMachine() {
	n.kill()
	n.diary = &diary{}
}

func (n *member) commitPayments(count int) {
	n.t.Helper()
	for i := range count {
		n.commit(fmt.Sprintf("payment %02d", i))
	}
}

// afterCorruptionIn cuts the power, and damages another entry in each of so many logs.
func afterCorruptionIn(t *testing.T, logs int) *region {
	r := newRegion(t, 1, withWitnessDir)
	leader, _, _, _, _ := r.settle()
	leader.commitPayments(30)
	r.run(500)
	for _, n := range r.nodes[1:] {
		n.cutPower()
	}
	for i, n := range r.nodes[1 : 1+logs] {
		n.corruptEntry(fmt.Sprintf("payment %02d", 5+5*i))
	}
	for _, n := range r.nodes[1:] {
		n.start()
	}
	return r
}

func (r *region) wantAllToRecover(line string) {
	r.t.Helper()
	if !r.within(60_000, func() bool { return ready(r.nodes[1:]...) }) {
		r.t.Fatalf("with all five up the region is stopped:\n%s", r)
	}
	for _, n := range r.nodes[1:] {
		n.commit(fmt.Sprint("later, through ", n.id))
		if !n.has(line) {
			r.t.Errorf("node %d lacks %q", n.id, line)
		}
	}
}

func TestOneSoundLogMendsAllTheOthers(t *testing.T) {
	for _, corrupted := range []int{3, 4} {
		afterCorruptionIn(t, corrupted).wantAllToRecover("payment 29")
	}
}

func TestFiveLogsThatRotInDifferentEntriesMendEachOther(t *testing.T) {
	afterCorruptionIn(t, 5).wantAllToRecover("payment 29")
}

// Were it to lead just then, it would set the region's clock, and its count of eras, back to nothing.
func TestANodeThatStartsRaftAgainKeepsTheTimeOfWhatItHasApplied(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir)
	leader, n, _, _, _ := r.settle()
	leader.commitPayments(3)
	r.run(500)
	applied := n.applier.at
	if applied.Index != n.core.last || applied.stamp.Elapsed == 0 {
		t.Fatalf("it has applied %+v, of %d entries", applied, n.core.last)
	}
	if err := n.core.recallStamp(); err != nil { // As it does on uncovering more of a corrupt log.
		t.Fatal(err)
	}
	if got := n.core.time.logged.Stamp; got != applied.stamp {
		t.Errorf("it would go on from %+v, and not from %+v", got, applied.stamp)
	}
}

func TestARegionOutlivesRotInTheNewestRecordOfThreeLogs(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir)
	leader, a, b, c, _ := r.settle()
	leader.commit("the last payment")
	r.run(100)
	for _, n := range r.nodes[1:] {
		n.cutPower()
	}
	for _, n := range []*member{a, b, c} {
		n.corruptEntry("the last payment")
	}
	for _, n := range r.nodes[1:] {
		n.start()
	}
	r.wantAllToRecover("the last payment")
}

// corruptHeaders flips a bit in the header of each segment of a node that is down.
func (n *member) corruptHeaders(offset int) {
	disk := n.image()
	for name, data := range disk.files {
		if strings.HasSuffix(name, ".log") {
			data[offset] ^= 1
		}
	}
	n.swapDisk(disk)
}

// hasSpare reports whether a node's newest segment holds nothing but its header.
func (n *member) hasSpare() bool {
	files := n.image().files
	delete(files, "lock")
	newest := files[slices.Max(slices.Collect(maps.Keys(files)))]
	return len(bytes.TrimRight(newest[:min(len(newest), 4<<10)], "\x00")) <= 20
}

func TestARegionOutlivesRotInTheSegmentHeadersOfThreeLogs(t *testing.T) {
	const inSalt, inChecksum = 10, 19
	for name, options := range map[string][]func(*region){"marks": {withWitnessDir}, "no marks": nil} {
		for _, spare := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, spare %t", name, spare), func(t *testing.T) {
				r := newRegion(t, 1, options...)
				leader, a, b, _, _ := r.settle()
				leader.commitPayments(30)
				for i := 0; leader.hasSpare() != spare || a.hasSpare() != spare || b.hasSpare() != spare; i++ {
					if i == 200 {
						t.Fatal("the logs were never in that state together")
					}
					leader.commit(fmt.Sprint("filler ", i))
				}
				r.run(20)
				r.cutAllPower()
				leader.corruptHeaders(inSalt)
				for _, n := range []*member{a, b} {
					n.corruptHeaders(inChecksum)
					n.corruptEntry("payment 20")
				}
				startEach(r.nodes[1:]...)
				r.wantAllToRecover("payment 29")
			})
		}
	}
}

func TestANodeWhoseNewestHeaderIsPastMendingElectsNobodyWhoLacksItsEntries(t *testing.T) {
	r := newRegion(t, 1)
	leader, a, corrupted, c, d := r.settle()
	r.isolate(c, d)
	leader.commit("on three disks")
	for _, n := range []*member{leader, a, corrupted} {
		n.kill()
	}
	corrupted.corruptHeaders(10)
	corrupted.corruptHeaders(11)
	r.heal()
	corrupted.start()
	if r.within(20_000, func() bool { return c.core.leading != nil || d.core.leading != nil }) {
		t.Fatalf("a leader was elected:\n%s", r)
	}
	if status := corrupted.core.Status(); !strings.Contains(status.Waiting, "its log is corrupt") {
		t.Errorf("it says %+v", status)
	}
	startEach(leader, a)
	r.wantAllToRecover("on three disks")
}

func TestThreeLogsThatArePastMendingAreNamedToTheOperator(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir)
	leader, a, b, sound, other := r.settle()
	r.isolate(sound, other)
	leader.commit("on three disks")
	r.cutAllPower()
	r.heal()
	for _, n := range []*member{leader, a, b} {
		n.corruptHeaders(10)
		n.corruptHeaders(11)
	}
	startEach(r.nodes[1:]...)
	r.stalls(r.nodes[1:]...)
	lost := slices.Sorted(slices.Values([]NodeID{leader.id, a.id, b.id}))
	waiting := sound.core.Status().Waiting
	if !strings.Contains(waiting, fmt.Sprint(lost)) || !strings.Contains(waiting, "Losing a whole region") {
		t.Errorf("it is waiting %s", waiting)
	}
}

// wipeNewestSector zeroes the first sector of the newest segment of a node that is down.
func (n *member) wipeNewestSector() {
	disk := n.image()
	delete(disk.files, "lock")
	newest := disk.files[slices.Max(slices.Collect(maps.Keys(disk.files)))]
	clear(newest[:min(len(newest), 4<<10)])
	n.swapDisk(disk)
}

func TestARegionOutlivesTheLossOfThreeSpareSegmentsHeaders(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir)
	leader, a, b, _, _ := r.settle()
	leader.commit("paid")
	for i := 0; !leader.hasSpare() || !a.hasSpare() || !b.hasSpare(); i++ {
		if i == 200 {
			t.Fatal("the logs never had spares together")
		}
		leader.commit(fmt.Sprint("filler ", i))
	}
	r.run(20)
	r.cutAllPower()
	for _, n := range []*member{leader, a, b} {
		n.wipeNewestSector()
	}
	startEach(r.nodes[1:]...)
	r.wantAllToRecover("paid")
}

func TestAMarkDoesNotPassOffAWipedSegmentAsASpare(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir)
	a, b, c, _, _ := r.settle()
	r.run(20)
	r.cutAllPower()
	wiped := []*member{a, b, c}
	for _, n := range wiped {
		n.disk.SegmentBytes = 1 << 20 // So that the whole run is in its newest segment.
		n.startWithout(&n.disk.WitnessDir)
	}
	startEach(r.nodes[1:]...)
	r.settle()
	a.commit("paid without marks")
	r.cutAllPower()
	for _, n := range wiped {
		n.wipeNewestSector()
	}
	startEach(wiped...)
	r.stalls(wiped...)
}

func TestOneSoundMachineMendsAllTheOthers(t *testing.T) {
	r := newRegion(t, 1, withRunDir, withShortLog)
	leader, a, b, c, _ := r.settle()
	leader.commitPayments(90)
	r.run(500)
	for _, n := range []*member{leader, a, b, c} {
		n.loseMachine()
		n.start()
	}
	r.wantAllToRecover("payment 89")
}

func TestANodeThatHasLostEntriesElectsNobodyWhoLacksThem(t *testing.T) {
	r := newRegion(t, 1, withRunDir, withShortLog)
	leader, a, corrupted, c, d := r.settle()
	leader.commitPayments(90)
	r.isolate(c, d)
	leader.commit("on three disks")
	leader.kill()
	a.kill()
	r.heal()
	corrupted.loseMachine()
	corrupted.extraFetchMs = endlessFetchMs
	for range 2 {
		corrupted.start()
		if r.within(20_000, func() bool { return r.leader().core != nil && r.leader().core.leading != nil }) {
			t.Fatalf("a leader was elected:\n%s", r)
		}
		corrupted.kill()
	}
	corrupted.extraFetchMs = 0
	corrupted.start()
	c.kill()
	a.start()
	if d.commit("later"); !d.has("on three disks") {
		t.Error("an acknowledged line is gone")
	}
}

func TestANodeThatRestartsHalfMendedStillElectsNobodyWhoLacksItsEntries(t *testing.T) {
	r := newRegion(t, 1, withRunDir, func(r *region) { r.tuning.BatchBytes = 100 })
	leader, a, corrupted, c, d := r.settle()
	leader.commitPayments(60)
	r.run(500)
	r.isolate(c, d)
	leader.commit("on three disks")
	corrupted.kill()
	corrupted.corruptEntry("payment 05")
	corrupted.start()
	r.await("some entries to come again", func() bool {
		last, _ := corrupted.store.log.LastIndex()
		return last > 0
	})
	for _, n := range []*member{corrupted, leader, a} {
		n.kill()
	}
	r.run(100)
	r.heal()
	corrupted.start()
	if r.within(20_000, func() bool { return c.core.leading != nil || d.core.leading != nil }) {
		t.Fatalf("a leader was elected:\n%s", r)
	}
}

func TestALogWhoseMachineIsLostKeepsItsEntriesUntilOthersCome(t *testing.T) {
	r := newRegion(t, 1, withRunDir, withShortLog)
	leader, a, b, c, d := r.settle()
	leader.commitPayments(90)
	r.isolate(c, d)
	leader.commit("on three disks")
	backup := leader.diary.reopened()
	for _, n := range []*member{leader, a, b} {
		n.loseMachine()
	}
	r.heal()
	for _, n := range []*member{leader, a, b} {
		n.start()
	}
	r.run(20_000)
	leader.kill()
	leader.diary = backup
	leader.start()
	r.wantAllToRecover("on three disks")
}

// openWithBadSector opens a stopped node's disk, on which the start of one segment cannot be read.
func (n *member) openWithBadSector(segment string) (*Disk, error) {
	config := n.disk
	config.FS = errorfs.Wrap(n.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Offset == 0 && strings.HasSuffix(op.Path, segment) {
			return syscall.EIO
		}
		return nil
	}))
	return OpenDisk(config, 1, n.diary.reopened().AppliedState())
}

func TestAnUnreadableSectorInOldLogDoesNotKeepANodeDown(t *testing.T) {
	r := newRegion(t, 1, withRunDir)
	leader, n, _, _, _ := r.settle()
	leader.commitPayments(200)
	r.run(500)
	n.diary.Flush()
	n.kill()
	disk, err := n.openWithBadSector("0000000002.log")
	r.check(err)
	if disk.trust != Clean {
		t.Errorf("it is %v, because %s", disk.trust, disk.reason)
	}
	r.check(disk.Close())
}

func TestALogThatCannotBeReadAtAllIsLeftAsItIs(t *testing.T) {
	r := newRegion(t, 1, withRunDir)
	leader, n, _, _, _ := r.settle()
	leader.commitPayments(200)
	n.kill()
	if _, err := n.openWithBadSector(".log"); !errors.Is(err, syscall.EIO) {
		t.Fatalf("opening it returned %v", err)
	}
	if n.start(); n.core.Status().Trust != Clean {
		t.Errorf("with its device back, it is %v", n.core.Status().Trust)
	}
}

func TestFiveLogsThatCouldNotBeReadAtOneStartAreWholeAtTheNext(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir)
	leader, _, _, _, _ := r.settle()
	leader.commitPayments(200)
	r.run(500)
	for _, n := range r.nodes[1:] {
		n.cutPower()
	}
	for _, n := range r.nodes[1:] {
		n.diary = &diary{} // So that every entry is needed.
		disk, err := n.openWithBadSector("0000000002.log")
		r.check(err)
		if disk.log.Hidden() == nil {
			t.Fatalf("node %d saw no gap", n.id)
		}
		r.check(disk.Close())
	}
	salvaged := &diary{onApply: func(int, string, int64) {}}
	replayed, err := Replay(leader.diskConfig(), salvaged, true)
	r.check(err)
	if replayed.Incomplete || !slices.Contains(salvaged.lines(), "payment 199") {
		t.Errorf("a salvage holds %d of 200 payments, and says %+v", len(salvaged.lines()), replayed)
	}
	for _, n := range r.nodes[1:] {
		n.start()
	}
	r.wantAllToRecover("payment 199")
}

// halfRepaired returns a stopped node that has voided its corrupt log, and has only some of it again.
func halfRepaired(t *testing.T) *member {
	r := newRegion(t, 1, withRunDir, func(r *region) { r.tuning.BatchBytes = 100 })
	leader, corrupted, _, _, _ := r.settle()
	leader.commitPayments(60)
	r.run(500)
	corrupted.kill()
	corrupted.corruptEntry("payment 05")
	corrupted.start()
	r.await("some entries to come again", func() bool {
		last, _ := corrupted.store.log.LastIndex()
		return last > 0
	})
	corrupted.kill()
	return corrupted
}

func TestASalvageOfAHalfMendedLogSaysThatItIsIncomplete(t *testing.T) {
	n := halfRepaired(t)
	salvaged := &diary{onApply: func(int, string, int64) {}}
	replayed, err := Replay(n.diskConfig(), salvaged, true)
	n.check(err)
	if !replayed.Incomplete {
		t.Errorf("it holds %d of 60 payments, and says %+v", len(salvaged.lines()), replayed)
	}
}

func TestAHalfMendedLogIsNotTakenToHaveAllThatItPromised(t *testing.T) {
	n := halfRepaired(t)
	if n.diskConfig().CheckResumable(n.diary.AppliedState()) == nil {
		t.Error("it is taken for whole")
	}
}

// outvotedWithRot has three nodes acknowledge a line. Two then go back to before it, and the
// third loses its Machine. It returns the third, and a backup that its log leads on from.
func outvotedWithRot(t *testing.T, laterLines int) (corrupted *member, backup *diary) {
	r := newRegion(t, 1, withShortLog)
	leader, a, corrupted, c, d := r.settle()
	leader.commitPayments(90)
	r.run(500)
	r.isolate(c, d)
	old := map[*member]image{leader: leader.image(), a: a.image()}
	corrupted.diary.Flush()
	backup = corrupted.diary.reopened()
	leader.commit("on three disks")
	leader.commitPayments(laterLines)
	leader.swapDisk(old[leader])
	a.swapDisk(old[a])
	corrupted.loseMachine()
	corrupted.extraFetchMs = endlessFetchMs
	r.run(100)
	r.heal()
	for _, n := range r.nodes[1:] {
		n.start()
	}
	if r.within(20_000, func() bool { return r.leader().core.leading != nil }) {
		t.Fatalf("a leader was elected without the line:\n%s", r)
	}
	return corrupted, backup
}

func TestTwoOldDisksDoNotOutvoteALogWhoseMachineIsLost(t *testing.T) {
	t.Parallel()
	corrupted, backup := outvotedWithRot(t, 1)
	if status := corrupted.core.Status(); status.CanVouch || !strings.Contains(status.Waiting, "rotted") {
		t.Errorf("it says %+v", status)
	}
	corrupted.kill()
	corrupted.diary = backup
	corrupted.start()
	corrupted.wantAllToRecover("on three disks")
}

func TestTwoOldDisksDoNotOutvoteTheLastEntryOfALogWhoseMachineIsLost(t *testing.T) {
	corrupted, _ := outvotedWithRot(t, 0)
	corrupted.kill()
	corrupted.extraFetchMs = 0
	corrupted.start()
	corrupted.wantAllToRecover("on three disks")
}

// aheadInABlackout cuts the power of a region with no witnesses, when one entry is in the leader's log alone.
func aheadInABlackout(t *testing.T, options ...func(*region)) (r *region, ahead *member) {
	r = newRegion(t, 1, options...)
	ahead, _, _, _, _ = r.settle()
	ahead.commitPayments(90)
	r.isolate(ahead)
	ahead.offer("on one disk", Urgent)
	r.run(20)
	r.cutAllPower()
	r.heal()
	return r, ahead
}

func TestABlackoutThatRotsTheLedgerOfTheLongestLogNeedsNobody(t *testing.T) {
	r, ahead := aheadInABlackout(t, withShortLog)
	ahead.loseMachine()
	startEach(r.nodes[1:]...)
	r.wantAllToRecover("payment 89")
}

func TestABlackoutThatRotsTheLongestLogBeforeItsOwnEntriesNeedsNobody(t *testing.T) {
	r, ahead := aheadInABlackout(t)
	ahead.corruptEntry("payment 89")
	startEach(r.nodes[1:]...)
	r.wantAllToRecover("payment 89")
}

func TestALongestLogThatCannotBeMendedAsksToBeExcused(t *testing.T) {
	r := newRegion(t, 1, withDeepPipeline)
	ahead, _, _, _, _ := r.settle()
	ahead.commitPayments(90)
	r.isolate(ahead)
	ahead.writeUncommitted("on one disk", "after that")
	r.cutAllPower()
	r.heal()
	ahead.corruptEntry("on one disk")
	startEach(r.nodes[1:]...)
	r.stalls(r.nodes[1:]...)
	if status := ahead.core.Status(); !strings.Contains(status.Waiting, fmt.Sprint("excuse node ", ahead.id)) {
		t.Errorf("it says %+v", status)
	}
	for _, n := range r.nodes[1:] {
		if n.core.Status().CanVouch {
			t.Errorf("node %d asks for a vouch, where an excuse would do", n.id)
		}
	}
	ahead.kill()
	r.run(3000)
	for _, n := range r.nodes[1:] {
		n.step(func(c *Core) { r.check(c.Excuse(ahead.id)) })
	}
	r.await("a leader", func() bool { return r.leader().core != nil && ready(r.leader()) })
	ahead.start()
	r.wantAllToRecover("payment 89")
}

func TestOneSoundCopyOfEachEntryIsEnough(t *testing.T) {
	for _, lines := range [][2]string{{"payment 10", "payment 11"}, {"payment 11", "payment 10"}} {
		r := newRegion(t, 1, withWitnessDir)
		leader, a, b, c, d := r.settle()
		leader.commitPayments(30)
		r.run(500)
		r.cutAllPower()
		for _, n := range []*member{leader, a, b, c} {
			n.corruptEntry(lines[0])
		}
		d.corruptEntry(lines[1])
		startEach(r.nodes[1:]...)
		r.wantAllToRecover("payment 29")
	}
}

func TestAnEntryBeforeAGapIsNotAppliedIfTheMissingRecordReplacedIt(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir)
	deposed, a, _, _, _ := r.settle()
	deposed.commitPayments(5)
	r.isolate(deposed)
	deposed.offer("never committed", Urgent)
	a.commit("in its place")
	r.heal()
	deposed.commitPayments(5)
	r.run(500)
	deposed.cutPower()
	deposed.corruptEntry("in its place")
	r.isolate(deposed)
	deposed.start()
	if r.run(5000); deposed.has("never committed") || !deposed.has("payment 03") {
		t.Errorf("by itself it has applied %q", deposed.diary.lines())
	}
}

func TestLogsWithSeveralGapsEachMendEachOtherThroughPowerCuts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		r := newRegion(t, seed, withWitnessDir)
		leader, _, _, _, _ := r.settle()
		leader.commitPayments(60)
		r.run(500)
		r.cutAllPower()
		for i, n := range r.nodes[1:] {
			n.corruptEntry(fmt.Sprintf("payment %02d", 5+5*i))
			n.corruptEntry(fmt.Sprintf("payment %02d", 55-5*i))
		}
		startEach(r.nodes[1:]...)
		for range seed {
			r.run(r.about(1500))
			n := r.nodes[1+r.rand.IntN(5)]
			n.cutPower()
			n.start()
		}
		r.wantAllToRecover("payment 59")
	}
}

func TestFiveLogsThatRotInTheirLastTwoWritesMendEachOther(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir)
	leader, a, b, c, d := r.settle()
	leader.commitPayments(30)
	r.run(20)
	r.cutAllPower()
	for _, n := range []*member{leader, a, b} {
		n.corruptEntry("payment 28")
	}
	c.corruptEntry("payment 29")
	d.corruptEntry("payment 29")
	startEach(r.nodes[1:]...)
	r.wantAllToRecover("payment 29")
}
