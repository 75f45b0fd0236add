package consensus

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// restore founds the region again from one node's diary, on the machines that it has.
func (r *region) restore(backup *diary, absent ...NodeID) {
	r.history = r.history[:len(backup.lines())]
	r.times = r.times[:len(r.history)]
	clear(r.leaders)
	for _, n := range r.nodes[1:6] {
		n.kill()
	}
	for _, id := range r.founding(absent...).present() {
		founding, restored := r.founding(absent...), backup.state
		var err error
		restored.Index, restored.AppliedState, err = NextEra(restored.AppliedState, founding)
		r.check(err)
		r.nodes[id].swapDisk(image{diary: &diary{state: restored, flushed: restored}})
		r.check(FoundAgain(r.nodes[id].diskConfig(), founding, restored.AppliedState))
	}
}

func (r *region) startAll() {
	for _, n := range r.nodes[1:] {
		n.start()
	}
}

// rehearse returns five spares on which a backup has been restored, and run for longer
// than the region itself.
func rehearse(t *testing.T, backup *diary) (spares []machine) {
	r := newRegion(t, 100, withRunDir)
	r.history = slices.Clone(backup.lines())
	r.times = make([]int64, len(r.history))
	r.restore(backup)
	r.startAll()
	for i := range 3 {
		leader, _, _, _, _ := r.settle()
		leader.commit(fmt.Sprint("rehearsed ", i))
		leader.step(func(c *Core) { c.HandOver() })
		r.run(1000)
	}
	spares = make([]machine, len(r.nodes))
	for _, n := range r.nodes[1:] {
		n.stray = true
		spares[n.id] = n.clone()
	}
	return spares
}

func backedUp(t *testing.T) (r *region, backup *diary) {
	r = newRegion(t, 1, withRunDir)
	leader, _, _, _, _ := r.settle()
	leader.commit("backed up")
	leader.diary.Flush()
	return r, leader.diary.reopened()
}

func (r *region) wantShutOut(spare *member, by *member) {
	r.t.Helper()
	r.run(5000)
	by.commit("without the spare")
	foreignPeers := by.core.Status().ForeignPeers
	if ready(spare) || by.has("rehearsed 0") || len(foreignPeers) != 1 || foreignPeers[0].ID != spare.id {
		r.t.Fatalf("the spare is not shut out:\n%s", r)
	}
}

func TestASpareFromARehearsalCannotTakeOverTheLivingRegion(t *testing.T) {
	r, backup := backedUp(t)
	spares := rehearse(t, backup)
	r.nodes[1].commit("paid")
	for _, n := range r.nodes[1:] {
		n.cutPower()
	}
	r.nodes[5].moveTo(spares[5])
	for _, n := range r.nodes[1:4] {
		n.start()
	}
	r.stalls(r.nodes[1:4]...)
	r.nodes[4].start()
	r.stalls(r.nodes[1:5]...)
	r.excuse(r.nodes[5])
	r.wantShutOut(r.nodes[5], r.nodes[1])
}

func TestTwoRestoresOfOneBackupAreStrangers(t *testing.T) {
	r, backup := backedUp(t)
	spares := rehearse(t, backup)
	r.restore(backup)
	restored := r.nodes[5].clone()

	// The spare is taken for the fifth founder neither before the others have met, nor after.
	r.nodes[5].moveTo(spares[5])
	r.startAll()
	r.stalls(r.nodes[1:]...)
	r.nodes[5].moveTo(restored)
	r.settle()
	r.nodes[5].moveTo(spares[5])
	r.wantShutOut(r.nodes[5], r.nodes[1])
}

func TestFoundersWaitForAllButTheAbsent(t *testing.T) {
	r, backup := backedUp(t)
	r.restore(backup)
	for _, n := range r.nodes[1:5] {
		n.start()
	}
	r.stalls(r.nodes[1:5]...)
	if waiting := r.nodes[1].core.Status().Waiting; !strings.Contains(waiting, "founders [5]") {
		t.Errorf("it waits %s", waiting)
	}
	r.restore(backup, 5)
	r.startAll()
	r.wantShutOut(r.nodes[5], r.nodes[1])
}

// metWithoutCommitting restores a region, and stops it once its founders have met.
func metWithoutCommitting(t *testing.T, absent ...NodeID) *region {
	r, backup := backedUp(t)
	r.restore(backup, absent...)
	for _, id := range absent {
		r.nodes[id].retired = true
	}
	r.tamper = func(_ NodeID, m *Message) bool { return m.raft == nil }
	r.startAll()
	r.run(1000)
	for _, n := range r.nodes[1:] {
		n.kill()
	}
	r.tamper = nil
	return r
}

func TestARestoredRegionOutlivesTwoDamagedDisksBeforeItsFirstCommit(t *testing.T) {
	empty := func(n *member) { n.swapDisk(emptyDisk) }
	for name, damage := range map[string]func(*member){
		"an empty disk and a lost Machine": empty,
		"two lost Machines":                (*member).loseMachine,
	} {
		t.Run(name, func(t *testing.T) {
			r := metWithoutCommitting(t)
			damage(r.nodes[4])
			r.nodes[5].loseMachine()
			r.startAll()
			r.wantAllToRecover("backed up")
		})
	}
}

func TestFourFoundersOutliveALostMachineBeforeTheirFirstCommit(t *testing.T) {
	r := metWithoutCommitting(t, 5)
	n := r.nodes[4]
	n.loseMachine()
	r.startAll()
	r.run(5000)
	r.excuse(r.nodes[5])
	if n.commit("later"); !n.has("backed up") {
		t.Errorf("it has %q", n.diary.lines())
	}
}

func TestAFoundersMachineNamesTheLineageOnlyOnceItsPinDoes(t *testing.T) {
	r, backup := backedUp(t)
	r.restore(backup)
	n := r.nodes[1]
	n.diskStuck = true
	r.startAll()
	r.run(1000)
	if n.core.pin.Unsettled() {
		t.Fatalf("it has not met its region:\n%s", r)
	}
	n.diary.Flush()
	n.cutPower()
	n.diskStuck = false
	n.start()
	r.wantAllToRecover("backed up")
}

func TestAnEmptyNodeIsNotCapturedByStraySpares(t *testing.T) {
	for name, story := range map[string]struct {
		spares  int
		newHome bool
	}{
		"an emptied node, by any number": {spares: 4},
		"a new node, by any number":      {spares: 4, newHome: true},
	} {
		t.Run(name, func(t *testing.T) {
			r, backup := backedUp(t)
			spares := rehearse(t, backup)
			n, own := r.nodes[5], map[*member]machine{}
			n.commit("paid")
			n.swapDisk(emptyDisk)
			if story.newHome {
				r.check(n.fs.RemoveAll("/home"))
			}
			for _, other := range r.nodes[1:5] {
				own[other] = other.clone()
			}
			for _, other := range r.nodes[1 : 1+story.spares] {
				other.moveTo(spares[other.id])
			}
			n.start()
			r.run(5000)
			clear(r.leaders)
			for _, other := range r.nodes[1:5] {
				other.moveTo(own[other])
			}
			if story.newHome {
				if status := n.core.Status(); status.ClusterID != 0 || !strings.Contains(status.Waiting, "init rejoin") {
					t.Fatalf("it does not wait to be told its lineage: %+v", status)
				}
				n.tellClusterID()
			}
			if n.commit("later"); !n.has("paid") {
				t.Fatalf("it has %q", n.diary.lines())
			}
		})
	}
}

func TestADiskOfAnotherNodeOrLineageIsRefused(t *testing.T) {
	r, backup := backedUp(t)
	n := r.nodes[1]
	own := n.image()
	kept := n.clone()
	n.moveTo(rehearse(t, backup)[1])
	rehearsed := n.image()
	n.moveTo(kept)

	for name, story := range map[string]struct {
		disk  image
		owner string
	}{
		"a rehearsal's":       {rehearsed, "test"},
		"only its log":        {image{rehearsed.files, &diary{}}, "test"},
		"only its state":      {image{own.files, &diary{state: rehearsed.diary.state}}, "test"},
		"a fellow node's log": {own, "another"},
	} {
		n.swapDisk(story.disk)
		config := n.diskConfig()
		config.Owner = story.owner
		_, err := OpenDisk(config, 1, n.diary.AppliedState())
		if _, foreign := errors.AsType[*ForeignError](err); !foreign {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The operator first tries the restored nodes from a shell, and then starts the
// services, whose witnesses are still those of the lost log.
func TestTheLostLogsMarksDoNotCondemnARestoredRegion(t *testing.T) {
	r, backup := backedUp(t)
	for i := range 100 {
		r.nodes[1].commit(fmt.Sprint("lost ", i))
	}
	r.restore(backup)
	for _, n := range r.nodes[1:] {
		n.startWithout(&r.disk.RunDir)
	}
	r.run(100)
	for _, n := range r.nodes[1:] {
		n.kill()
	}
	r.startAll()
	r.nodes[1].commit("later")
}

// An empty node has no log to contradict its pin, and would begin one in whatever cluster ID it read.
func TestAPinWithAnyBitFlippedIsNotMisread(t *testing.T) {
	config := DiskConfig{HomeDir: t.TempDir()}
	pin := Pin{ClusterID: 0x84599c3c0fcec28d}
	if err := config.WritePin(pin); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(config.HomeDir, PinFile)
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(text) {
		damaged := slices.Clone(text)
		damaged[bit/8] ^= 1 << (bit % 8)
		if err := os.WriteFile(path, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if read, err := config.ReadPin(); err == nil && read.ClusterID != pin.ClusterID {
			t.Fatalf("%s is read as %v", damaged, read.ClusterID)
		}
	}
}

func TestAFounderWhoseMachineHangsAtItsFirstWriteKnowsThatItIsStuck(t *testing.T) {
	r, backup := backedUp(t)
	r.restore(backup)
	hung := r.nodes[1]
	hung.extraApplyMs = 1 << 30
	r.startAll()
	r.run(10_000)
	if !hung.core.applying.relabelling {
		t.Fatalf("its first job is another:\n%s", r)
	}
	if !hung.core.applying.stuck(hung.core.now) {
		t.Error("as leader it would not hand over")
	}
}
