package consensus

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A machine is all that a node has locally: its data, its witness and its pin.
type machine struct {
	fs    *vfs.MemFS
	diary *diary
	stray bool
}

// clone stops the node, and returns a copy of its machine.
func (n *member) clone() machine {
	n.kill()
	return machine{n.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: n.rand}), n.diary.reopened(), n.stray}
}

func (n *member) moveTo(m machine) {
	n.kill()
	n.fs = m.fs
	n.diary = m.diary
	n.stray = m.stray
	n.start()
}

// startWithout starts the node as from a shell, which is not told where its witness is.
func (n *member) startWithout(dir *string) {
	kept := *dir
	*dir = ""
	n.start()
	*dir = kept
}

// Each story runs the node somewhere else. Its first machine then comes back, with
// a disk and a witness that agree, to the two nodes that missed a payment.
func TestAMarkProvesNothingOnceItsNodeHasRunWithoutIt(t *testing.T) {
	t.Parallel()
	stories := map[string]func(n *member){
		"a spare stands in": func(n *member) {
			n.swapDisk(emptyDisk)
			n.check(n.fs.RemoveAll("/run"))
			n.start()
		},
		"it is run from a shell":      func(n *member) { n.startWithout(&n.disk.RunDir) },
		"it is run with a copy of it": func(n *member) { n.start() },
	}
	memories := map[string]func(*region){"in the log": func(*region) {}, "in a snapshot": withShortLog}
	for name, runElsewhere := range stories {
		for kept, memory := range memories {
			t.Run(name+", and that is "+kept, func(t *testing.T) {
				r := newRegion(t, 1, withRunDir, memory)
				leader, a, n, b, c := r.settle()
				first := n.clone()
				c.kill()
				runElsewhere(n)
				for i := range 60 {
					n.commit(fmt.Sprint("elsewhere ", i))
				}
				c.start()
				c.commit("all five")
				b.commit("all five again")
				b.kill()
				c.kill()
				n.commit("paid")

				leader.kill()
				a.kill()
				n.moveTo(first)
				b.start()
				c.start()
				r.stalls(n, b, c)

				a.start()
				if n.commit("later"); !n.has("paid") {
					t.Fatal("a committed line was lost")
				}
			})
		}
	}
}

// The leader and one friend could commit with the old machine, were it clean.
func TestALeaderDoesNotCountAStaleMark(t *testing.T) {
	r := newRegion(t, 2, withRunDir)
	deposed, a, n, b, c := r.settle()
	first := n.clone()
	n.startWithout(&r.disk.RunDir)
	n.commit("from a shell")
	r.run(500)
	r.isolate(deposed, a)
	deposed.pausedUntil = r.now + 5000
	b.commit("under the new leader")

	n.kill()
	r.heal()
	r.isolate(b, c)
	r.run(deposed.pausedUntil - r.now)
	n.moveTo(first)
	r.stalls(deposed, a, n)
}

// With two nodes down, no other pair would hear that the node has run on.
func TestANodeWithASecondDeviceDoesNotRunOnWithoutIt(t *testing.T) {
	r := newRegion(t, 3, withRunDir, withWitnessDir)
	leader, a, n, b, c := r.settle()
	b.kill()
	c.kill()
	n.kill()
	n.startWithout(&r.disk.WitnessDir)
	r.stalls(leader, a, n)
}

func TestWithTwoDownAThirdMayRestartAgainAndAgain(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 4, withRunDir)
	_, _, n, b, c := r.settle()
	b.kill()
	c.kill()
	for life := range int64(150) {
		n.kill()
		n.start()
		r.run(life)
		if life%10 == 0 {
			n.commit(fmt.Sprint("after ", life))
		}
	}
}

func TestAStaleMarkDoesNotCondemnANewerDisk(t *testing.T) {
	r := newRegion(t, 5, withRunDir)
	leader, n, _, _, _ := r.settle()
	for i := range 100 {
		leader.commit(fmt.Sprint(i))
	}
	n.swapDisk(emptyDisk)
	n.startWithout(&r.disk.RunDir)
	n.commit("on a new disk, in few writes")
	r.run(100)
	n.kill()
	if n.start(); n.core.self.trust != Suspect {
		t.Fatalf("it is %v, because %s", n.core.self.trust, n.core.self.explain())
	}
}

// The first machine comes back after a blackout, to the two nodes that missed a payment.
func TestNoVouchIsTakenForADiskThatASpareHasStoodInFor(t *testing.T) {
	for name, early := range map[string]bool{"it has heard the others": false, "it has heard nobody yet": true} {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t, 1, withRunDir)
			leader, a, n, b, c := r.settle()
			first := n.clone()
			n.swapDisk(emptyDisk)
			n.start()
			n.commit("on the spare")
			r.run(100)
			b.kill()
			c.kill()
			n.commit("paid")

			leader.kill()
			a.kill()
			startEach(b, c)
			r.check(first.fs.RemoveAll("/run"))
			n.moveTo(first)
			if early {
				r.check(n.vouch())
			} else if r.run(5000); n.core.Status().CanVouch || n.vouch() == nil {
				t.Fatalf("a vouch is asked for, or taken:\n%s", r)
			}
			r.stalls(n, b, c)
			a.start()
			if n.commit("later"); !n.has("paid") {
				t.Fatal("a committed line was lost")
			}
		})
	}
}

// Its rejoin entry is in the others' logs, and at every moment its own disk may not know that yet.
func TestATrueVouchIsTakenHoweverSoonAfterAStartThePowerWent(t *testing.T) {
	t.Parallel()
	for life := range int64(60) {
		r := newRegion(t, 2)
		leader, a, n, _, _ := r.settle()
		n.kill()
		n.start()
		r.await("it to be met", func() bool { return leader.core.peer(n.id).boot == n.core.self.boot })
		r.run(life)
		r.cutAllPower()
		startEach(leader, a, n)
		r.run(200)
		for _, each := range []*member{leader, a, n} {
			r.check(each.vouch())
		}
		n.commit("later")
	}
}

// The witness that such a crash leaves still names the run that has ended.
func TestACrashBetweenARejoinAndItsMarkDoesNotLetAnOldMachinePassLater(t *testing.T) {
	r := newRegion(t, 1, withRunDir)
	leader, a, n, b, c := r.settle()
	n.kill()
	n.start()
	n.diesBeforeWitness = func(w *Write) bool { return w.run == 0 }
	for i := 0; n.core != nil; i++ {
		leader.commit(fmt.Sprint("before the crash ", i))
	}
	n.diesBeforeWitness = nil
	n.start()
	for i := range 60 {
		n.commit(fmt.Sprint("after the crash ", i))
	}

	first := n.clone()
	n.start()
	for i := range 60 {
		n.commit(fmt.Sprint("elsewhere ", i))
	}
	b.kill()
	c.kill()
	n.commit("paid")

	leader.kill()
	a.kill()
	n.moveTo(first)
	b.start()
	c.start()
	r.stalls(n, b, c)

	a.start()
	if n.commit("later"); !n.has("paid") {
		t.Fatal("a committed line was lost")
	}
}
