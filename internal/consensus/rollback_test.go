package consensus

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/lab/knownbug"
)

// resumeSnapshot puts one machine back whole, disk and witness together, to a moment in its present
// run. It has since helped to acknowledge a payment, and comes back to the two nodes that missed it.
func resumeSnapshot(t *testing.T, witnessFile func(*region), meanwhile func(leader *member)) {
	r := newRegion(t, 1, witnessFile)
	leader, a, resumed, b, c := r.settle()
	snapshot := machine{fs: resumed.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: r.rand}), diary: resumed.diary.reopened()}
	meanwhile(leader)
	r.isolate(b, c)
	leader.commit("paid")

	resumed.kill()
	r.heal()
	r.isolate(leader, a)
	resumed.moveTo(snapshot)
	r.run(20_000)
	for _, n := range []*member{resumed, b, c} {
		if ready(n) && !n.has("paid") {
			t.Fatalf("node %d is ready, under node %d, and the acknowledged payment is gone", n.id, n.core.leader)
		}
	}
	if resumed.core.Status().CanVouch || resumed.vouch() == nil {
		t.Fatalf("a vouch is asked for, or taken:\n%s", r)
	}
	r.heal()
	if resumed.commit("later"); !resumed.has("paid") {
		t.Fatal("a committed line was lost")
	}
}

func TestAResumedSnapshotIsExposedByAPeerThatHeardItsLaterWrites(t *testing.T) {
	for name, witnessFile := range map[string]func(*region){"a run directory": withRunDir, "a second device": withWitnessDir} {
		t.Run(name, func(t *testing.T) {
			resumeSnapshot(t, witnessFile, func(leader *member) {
				for range 10 {
					leader.commit("in everyone's sight")
				}
				leader.run(2000)
			})
		})
	}
}

func TestAResumedSnapshotLosesNoPaymentThoughNobodyHeardItsLaterWrites(t *testing.T) {
	if knownbug.StillFails(t, "resumed-snapshot-among-nodes-that-heard-nothing", `the acknowledged payment is gone`) {
		return
	}
	resumeSnapshot(t, withWitnessDir, func(*member) {})
}

// An operator mounts a copy by mistake, tries it a few times, and then puts the right disk back.
func TestWhatANodeWroteWhileItWasLostIsNotHeldAgainstItsRightDisk(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir)
	leader, a, n, _, _ := r.settle()
	copied := n.image()
	leader.commit("paid")
	r.run(100)
	r.cutAllPower()
	right := n.image()
	n.swapDisk(copied)
	startEach(leader, a)
	for range 10 {
		n.kill()
		n.start()
		r.run(200)
	}
	if n.core.self.trust != Lost {
		t.Fatalf("the story has gone astray:\n%s", r)
	}
	n.swapDisk(right)
	n.start()
	n.commit("later")
}

func TestAnOldDiskIsNotCalledCleanUntilThatWouldOutlastACrash(t *testing.T) {
	r := newRegion(t, 1)
	leader, n, _, _, _ := r.settle()
	old := n.image()
	leader.commitPayments(50)
	r.run(2000)
	n.swapDisk(old)
	n.start()
	r.await("it to be called clean", func() bool { return n.core.Status().Trust == Clean })
	n.cutPower()
	r.tamper = func(_ NodeID, m *Message) bool { return m.raft.GetType() != pb.MsgApp }
	n.start()
	r.run(2000)
	if err := n.vouch(); err != nil {
		t.Fatalf("its disk is current, and a vouch is refused: %v", err)
	}
}

// With two nodes down, the run without a witness would have its rejoin entry on only two others.
func TestADiskThatComesBackWithItsMarkLosesNoPaymentMadeOnAVouch(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		witnessFile func(*region)
		start       func(n *member)
	}{
		"its device is missing": {withWitnessDir, func(n *member) { n.startWithout(&n.disk.WitnessDir) }},
		"its device is not mounted": {withWitnessDir, func(n *member) {
			n.disk.WitnessDir = "/empty"
			n.start()
			n.disk.WitnessDir = "/second"
		}},
		"it is run from a shell": {withRunDir, func(n *member) { n.startWithout(&n.disk.RunDir) }},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t, 1, story.witnessFile)
			leader, a, n, b, c := r.settle()
			for _, stopped := range []*member{b, c, n} {
				stopped.kill()
			}
			old := n.image()
			for range 2 {
				n.kill()
				story.start(n)
				r.run(5000)
				if err := n.vouch(); !errors.Is(err, ErrStaleWitness) || !n.core.Status().StaleWitnessPossible {
					t.Fatalf("a vouch is answered %v, while the mark is at large", err)
				}
			}
			r.stalls(leader, a, n)

			r.check(errors.Join(n.fs.RemoveAll("/second"), n.fs.RemoveAll("/run")))
			n.step((*Core).WitnessErased)
			r.check(n.vouch())
			n.commit("paid")

			leader.kill()
			a.kill()
			n.swapDisk(old)
			startEach(n, b, c)
			r.stalls(n, b, c)
		})
	}
}

func TestAMarkThatThreeOthersKnowToBeStaleNeedNotBeErased(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir)
	_, _, n, _, _ := r.settle()
	n.kill()
	n.startWithout(&r.disk.WitnessDir)
	n.commit("welcomed")
	r.run(100)
	r.cutAllPower()
	n.startWithout(&r.disk.WitnessDir)
	r.check(n.vouch())
}

// This is the proof in journal/bugs/resumed-snapshot-among-nodes-that-heard-nothing.md.
func TestAMachineThatIsPutBackLeavesTheSameBytesAsAPowerCutThatMustNeedNobody(t *testing.T) {
	for _, putBack := range []bool{false, true} {
		r := newRegion(t, 1, withWitnessDir)
		leader, a, n, b, c := r.settle()
		three := []*member{n, b, c}
		r.isolate(b, c)
		afterPowerCut := bytesThatLast(three)
		if putBack {
			snapshot := machine{fs: n.fs.CrashClone(vfs.CrashCloneCfg{}), diary: n.diary.reopened()}
			leader.commit("paid")
			r.run(5000)
			n.kill()
			n.fs = snapshot.fs
			n.diary = snapshot.diary
		}
		r.cutAllPower()
		if !reflect.DeepEqual(afterPowerCut, bytesThatLast(three)) {
			t.Error("the three could tell that it was no mere power cut")
		}
		if !putBack {
			r.heal()
			r.isolate(leader, a)
			startEach(three...)
			n.commit("with nobody's word")
		}
	}
}

// bytesThatLast returns all that a power cut would leave on some machines.
func bytesThatLast(nodes []*member) (kept []any) {
	for _, n := range nodes {
		files := n.fs.CrashClone(vfs.CrashCloneCfg{})
		for _, dir := range []string{n.disk.Dir, n.disk.HomeDir, n.disk.WitnessDir} {
			names, err := files.List(dir)
			n.check(err)
			for _, name := range slices.Sorted(slices.Values(names)) {
				data, err := readFile(files, files.PathJoin(dir, name))
				n.check(err)
				kept = append(kept, name, data)
			}
		}
		kept = append(kept, n.diary.reopened().state)
	}
	return kept
}

// setGeneration does what a hypervisor does as it starts a machine.
func (n *member) setGeneration(id string) {
	file, err := n.fs.Create(n.disk.GenerationFile, vfs.WriteCategoryUnspecified)
	n.check(err)
	_, err = file.Write([]byte(id))
	n.check(errors.Join(err, file.Close()))
}

func TestAMarkProvesNothingInAnotherGenerationOfItsMachine(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir)
	r.settle()
	r.disk.GenerationFile = "/generation"
	for _, n := range r.nodes[1:] {
		n.kill()
		n.setGeneration("first")
		n.start()
		n.commit("with a generation")
	}
	leader, a, n, b, c := r.settle()
	snapshot := machine{fs: n.fs.CrashClone(vfs.CrashCloneCfg{}), diary: n.diary.reopened()}
	r.isolate(b, c)
	leader.commit("paid")
	r.cutAllPower()
	r.heal()
	n.fs = snapshot.fs
	n.diary = snapshot.diary
	n.setGeneration("second")
	for _, other := range []*member{leader, a, b, c} {
		other.setGeneration("first")
	}
	startEach(n, b, c)
	r.stalls(n, b, c)

	a.start()
	if n.commit("later"); !n.has("paid") {
		t.Error("an acknowledged line is gone")
	}
}

func (n *member) setIdentity(path, id string) {
	n.check(n.fs.MkdirAll("/etc", 0o755))
	file, err := n.fs.Create(path, vfs.WriteCategoryUnspecified)
	n.check(err)
	_, err = file.Write([]byte(id))
	n.check(errors.Join(err, file.Close()))
}

// The machine that the disk has left may still be running, with the witness in its memory.
func TestAMarkInTheMemoryOfAnotherMachineIsLeftBehind(t *testing.T) {
	t.Run("by its id", func(t *testing.T) { moveToASpare(t, "/etc/machine-id") })
	t.Run("by its name, if it has no id", func(t *testing.T) { moveToASpare(t, "/etc/hostname") })
}

func moveToASpare(t *testing.T, identity string) {
	for id, want := range map[string]error{"its own": nil, "a spare": ErrStaleWitness} {
		r := newRegion(t, 1, withRunDir)
		_, _, n, b, c := r.settle()
		n.kill()
		n.setIdentity(identity, "its own")
		n.start()
		n.commit("on its own machine")
		for _, stopped := range []*member{b, c, n} {
			stopped.kill()
		}
		n.cutPower()
		n.setIdentity(identity, id)
		n.start()
		r.run(5000)
		if err := n.vouch(); !errors.Is(err, want) {
			t.Errorf("on %s machine, a vouch is answered %v", id, err)
		}
	}
}

// twoPutBack has two nodes each end a run, and then come back as they were in it, with their witnesses.
// They meet a third that missed a payment, and that was cut off after so many of those runs had ended.
func twoPutBack(t *testing.T, runsSeenToEnd int) {
	r := newRegion(t, 1, withWitnessDir)
	leader, a, first, second, third := r.settle()
	copies := []machine{first.clone(), second.clone()}
	if runsSeenToEnd == 0 {
		r.isolate(third)
	}
	startEach(first, second)
	if runsSeenToEnd == 1 {
		second.kill()
		first.commit("welcomed")
		r.run(500)
		r.isolate(third)
		second.start()
	}
	first.commit("paid")
	second.commit("paid too")
	r.run(500)

	first.kill()
	second.kill()
	r.heal()
	r.isolate(leader, a)
	first.moveTo(copies[0])
	second.moveTo(copies[1])
	r.run(20_000)
	if ready(third) && !third.has("paid") {
		t.Fatalf("node %d is ready, and the acknowledged payment is gone", third.id)
	}
	r.heal()
	if third.commit("later"); !third.has("paid") {
		t.Fatal("a committed line was lost")
	}
}

func TestTwoMachinesThatArePutBackLoseNothingIfTheThirdSawOneOfTheirRunsEnd(t *testing.T) {
	twoPutBack(t, 1)
}

func TestTwoMachinesThatArePutBackLoseNothingThoughTheThirdHeardNothing(t *testing.T) {
	if knownbug.StillFails(t, "resumed-snapshot-among-nodes-that-heard-nothing", `the acknowledged payment is gone`) {
		return
	}
	twoPutBack(t, 0)
}
