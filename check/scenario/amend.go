package scenario

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
)

// secretary is held while the roll changes, since amendments are numbered across the network.
var secretary sync.Mutex

// amend has the trustees write a region's roll into the charter, after a change to it.
func (t *trial) amend(r *rig.Region, change func()) (file string) {
	secretary.Lock()
	defer secretary.Unlock()
	change()
	return t.Amend(r, r.Roll())
}

// appoint names a successor to a node, as "Replacing a node" says, and leaves it to be started.
func (t *trial) appoint(r *rig.Region, leaver *rig.Machine, lineage string) (successor *rig.Machine) {
	t.amend(r, func() {
		var highest charter.NodeID
		for _, node := range t.Charter().Region(r.ID).Nodes {
			highest = max(highest, node.ID)
		}
		rig.Must(os.Remove(leaver.Card()))
		successor = r.Hire(highest + 1)
	})
	secretary.Lock()
	defer secretary.Unlock()
	successor.Join("--lineage", lineage)
	r.Add(successor)
	return successor
}

func (t *trial) lineage(r *rig.Region) string {
	status, ok := r.Leader().Status()
	if !ok {
		rig.Fail("%s does not tell its lineage", r.Name)
	}
	return status.Lineage
}

// slow delays all that a region's nodes send each other, which draws out each step of a replacement.
func (t *trial) slow(r *rig.Region, by time.Duration) (heal func()) {
	return t.Board.Make(rig.Cut{Delay: by, Stops: func(f rig.Flow) bool { return f.From.Region == r && f.To.Region == r }})
}

// awaitCaughtUp waits until a successor answers a member. It says that it is ready only later, when it has
// a vote, and a fault that waited for that would miss the steps between.
func (t *trial) awaitCaughtUp(successor *rig.Machine) {
	v := t.crowd.Visit(successor.Region)
	caughtUp := rig.Within(time.Minute, func() bool { return v.ReadSummary(v.Town.Treasury, successor) != nil })
	t.Record.Expect(promise.Replacements, caughtUp, "%s had not caught up in a minute: %s", successor.Name, successor.Region.Describe())
}

// replace overlaps two replacements in each region, again and again, with a different mishap each time.
func replace(t *trial) {
	t.trade(160)
	t.inEach(func(t *trial, r *rig.Region) {
		rounds := []func(*rig.Region){t.replaceOneLate, t.replaceAndLoseTwo, t.replaceTheDeadAndLoseTwo, t.replaceAndLoseTwo, t.leaversReturn}
		for _, i := range t.Perm(len(rounds)) {
			rounds[i](r)
		}
		result := t.Run("dismiss", "--yes", fmt.Sprint(r.Machines()[0].Node), "--region", r.Name)
		t.Record.Expect(promise.TwoDisksInReplacement, result.Exit != 0, "a sound node was dismissed: %v", result)
	})
	t.finish()
}

// replaceOneLate has a dead leaver and a living one, which restarts. One successor is late. The other must
// not wait for it, nor take the wrong vote: the region must then do without two more nodes.
func (t *trial) replaceOneLate(r *rig.Region) {
	all, lineage := t.victims(r), t.lineage(r)
	dead, living := all[0], all[1]
	t.harm(r, record.Fault{What: fmt.Sprintf("replace %d, which is dead, and %d", dead.Node, living.Node), Tries: []int{promise.Replacements}}, func() {
		r.Retire(dead)
		successors := []*rig.Machine{t.appoint(r, dead, lineage), t.appoint(r, living, lineage)}
		living.Kill()
		living.Start()
		t.Shuffle(2, func(a, b int) { successors[a], successors[b] = successors[b], successors[a] })
		successors[0].Start()
		serves(time.Minute, []*rig.Machine{living})
		t.awaitCaughtUp(successors[0])
		t.wait(5, 6)
		each(all[2:4], kill)
		three := []*rig.Machine{living, successors[0], all[4]}
		t.wait(2, 3)
		t.Record.Expect(promise.Replacements, serves(10*time.Second, three), "nodes %v do not serve, though %d had caught up: %s", ids(three), successors[0].Node, r.Describe())
		each(all[2:4], start)
		successors[1].Start()
	})
	r.Retire(living)
}

// replaceAndLoseTwo empties any two disks at some moment of two replacements whose leavers are alive.
func (t *trial) replaceAndLoseTwo(r *rig.Region) {
	all, lineage := t.victims(r), t.lineage(r)
	leavers := all[:2]
	fault := record.Fault{What: fmt.Sprintf("replace %v, and lose two disks", ids(leavers)), Outage: true, Tries: []int{promise.TwoDisksInReplacement, promise.NeverLost}}
	t.harm(r, fault, func() {
		successors := []*rig.Machine{t.appoint(r, leavers[0], lineage), t.appoint(r, leavers[1], lineage)}
		heal := t.slow(r, 40*time.Millisecond)
		each(successors, start)
		t.wait(0.5, 4)
		lost := t.shuffled(r)[:2]
		t.say("%s: empty %v", r.Name, ids(lost))
		t.loseDisks(lost, leavers)
		heal()
	})
	each(leavers, r.Retire)
}

// loseDisks empties nodes and starts them again. A leaver that has already gone may refuse to start.
func (t *trial) loseDisks(lost, leavers []*rig.Machine) {
	each(lost, kill)
	each(lost, wipe)
	each(lost, func(m *rig.Machine) {
		if slices.Contains(leavers, m) {
			m.StartDoomed()
		} else {
			m.Start()
		}
	})
}

// replaceTheDeadAndLoseTwo loses two disks during the second of two replacements, once a dead leaver's successor votes.
func (t *trial) replaceTheDeadAndLoseTwo(r *rig.Region) {
	all, lineage := t.victims(r), t.lineage(r)
	dead, living := all[0], all[1]
	fault := record.Fault{What: fmt.Sprintf("replace %d, which is dead, and %d, and lose two disks", dead.Node, living.Node), Outage: true, Tries: []int{promise.TwoDisksInReplacement, promise.NeverLost}}
	t.harm(r, fault, func() {
		r.Retire(dead)
		first, second := t.appoint(r, dead, lineage), t.appoint(r, living, lineage)
		first.Start()
		t.awaitCaughtUp(first)
		t.wait(3, 4)
		heal := t.slow(r, 40*time.Millisecond)
		second.Start()
		t.wait(0.5, 3)
		lost := t.shuffled(r)[:2]
		t.say("%s: empty %v", r.Name, ids(lost))
		t.loseDisks(lost, []*rig.Machine{living})
		heal()
		if !rig.Within(20*time.Second, r.Healthy) {
			t.operate(r, []*rig.Machine{dead}, r.Healthy)
		}
	})
	r.Retire(living)
}

// leaversReturn replaces two dead nodes, which then start again and meet a third whose disk is from their time.
// Those three are a majority of the old five.
func (t *trial) leaversReturn(r *rig.Region) {
	all, lineage := t.victims(r), t.lineage(r)
	leavers, third := all[:2], all[2]
	fault := diskFault("replace %v, which are dead; they return, and meet %d on an old disk", ids(leavers), third.Node)
	fault.Tries = append(fault.Tries, promise.Replacements)
	t.harm(r, fault, func() {
		each(leavers, kill)
		forget := oldDisk(t.IntN(2) == 0)(third)
		each([]*rig.Machine{t.appoint(r, leavers[0], lineage), t.appoint(r, leavers[1], lineage)}, start)
		t.heals(r, "two replacements")
		third.Kill()
		forget()
		heal := t.cutOff(all[:3]...)
		each(leavers, (*rig.Machine).StartDoomed)
		third.Start()
		t.confine(all[:3], func() { t.wait(6, 8) })
		heal()
		t.wait(2, 3)
	})
	each(leavers, r.Retire)
}

// wrongLeaver has one leaver die while the other is off for a moment.
func wrongLeaver(t *trial) {
	t.loseTwoAfterALeaverWasOff(func(r *rig.Region, dead, living *rig.Machine) {
		living.Stop()
		t.wait(3, 4)
		r.Retire(dead)
		t.wait(1, 2)
	}, t.returnThenLose)
}

// restartingLeaver has one leaver long dead, and the other restarting, when a successor catches up.
func restartingLeaver(t *trial) {
	t.loseTwoAfterALeaverWasOff(func(r *rig.Region, dead, living *rig.Machine) {
		r.Retire(dead)
		t.wait(15, 16)
		living.Stop()
	}, t.returnThenLose)
}

// silentLeavers has one leaver just dead, and the other restarting, so that nobody can tell which is which.
// The disks are lost before it is back.
func silentLeavers(t *trial) {
	t.loseTwoAfterALeaverWasOff(func(r *rig.Region, dead, living *rig.Machine) {
		r.Retire(dead)
		living.Stop()
		t.wait(1, 2)
	}, t.loseThenReturn)
}

func (t *trial) returnThenLose(living *rig.Machine, lost []*rig.Machine) {
	living.StartDoomed()
	t.wait(3, 4)
	t.loseDisks(lost, nil)
}

func (t *trial) loseThenReturn(living *rig.Machine, lost []*rig.Machine) {
	t.loseDisks(lost, nil)
	living.StartDoomed()
}

// loseTwoAfterALeaverWasOff replaces two nodes, and both go off. The dead one's successor catches up. In the
// sequel the other comes back, and two disks are lost. Three sound machines are left.
func (t *trial) loseTwoAfterALeaverWasOff(goOff func(r *rig.Region, dead, living *rig.Machine), sequel func(living *rig.Machine, lost []*rig.Machine)) {
	t.trade(160)
	r := t.Regions()[0]
	leader, lineage := r.Leader(), t.lineage(r)
	followers := slices.DeleteFunc(t.shuffled(r), func(m *rig.Machine) bool { return m == leader })
	// The living one has the lower number, which would decide a tie against it.
	slices.SortFunc(followers[:2], func(a, b *rig.Machine) int { return cmp.Compare(a.Node, b.Node) })
	living, dead, lost := followers[0], followers[1], followers[2:]
	fault := t.begin(r, record.Fault{
		What:   fmt.Sprintf("replace %d, which dies, and %d, which is off for a moment; then lose %v", dead.Node, living.Node, ids(lost)),
		Outage: true, Tries: []int{promise.TwoDisksInReplacement, promise.NeverLost},
	})
	first, second := t.appoint(r, dead, lineage), t.appoint(r, living, lineage)
	goOff(r, dead, living)
	first.Start()
	t.awaitCaughtUp(first)
	t.wait(1, 2)
	t.say("%s: %d has caught up. It says that it is ready: %v", r.Name, first.Node, first.Ready())
	sequel(living, lost)
	second.Start()
	t.operate(r, []*rig.Machine{dead}, r.Healthy)
	healed := r.Healthy()
	told := t.Run("dismiss", "--yes", fmt.Sprint(dead.Node), "--region", r.Name)
	t.Record.Expect(promise.TwoDisksInReplacement, healed, "%s is still down a minute after two disks were lost. %s. dismiss %d: %v", r.Name, r.Describe(), dead.Node, told)
	if healed {
		fault.End = t.Record.Now()
		r.Retire(living)
		t.finish()
	}
}

// rotateAll gives each node new keys, as "Rotating keys" says.
func (t *trial) rotateAll(r *rig.Region) {
	t.prepareRotation(r)
	t.amend(r, func() { each(r.Machines(), (*rig.Machine).FileCard) })
}

func (t *trial) prepareRotation(r *rig.Region) {
	for _, m := range r.Machines() {
		t.harm(r, record.Fault{What: fmt.Sprintf("restart %d with new keys", m.Node), Tries: []int{promise.Rotation}}, func() {
			m.Do("rotate")
			m.Stop()
			m.Start()
		})
	}
}

// rotate changes both regions' keys during a split, while cargo under the old ones is at sea.
func rotate(t *trial) {
	t.trade(200)
	regions := t.Regions()
	skerry, holm := regions[0], regions[1]
	t.say("the link is cut")
	heal := t.cutLinks(skerry)
	t.wait(2, 3)
	here := t.crowd.Visit(skerry)
	payer := here.Town.Rich[0]
	pay := here.Payment(payer, t.crowd.Towns[holm.ID])
	export := *here.Must(here.Sign(payer, pay)).Export
	var certificate []byte
	rig.Within(time.Minute, func() bool {
		certificate = here.Certificate(payer, export)
		return certificate != nil
	})
	drives := []string{t.load(skerry), t.load(holm)}

	t.alone(skerry, func() {
		t.rotateAll(skerry)
		t.rotateUnheard(skerry)
		t.rotateAll(holm)
	})
	imported, _ := t.crowd.Visit(holm).HandIn(certificate)
	t.Record.Expect(promise.Rotation, imported == 1, "a certificate under keys that have since been rotated twice credited %d exports", imported)
	result := t.unload(holm, drives[0])
	t.Record.Expect(promise.Rotation, result.Exit == 0 && credited.MatchString(result.Output), "a drive that was loaded under the old keys: %v", result)
	t.say("the link is back")
	heal()
	t.wait(0, 2)
	t.unload(skerry, drives[1])
	t.wait(3, 4)
	t.finish(promise.Rotation)
}

// rotateUnheard changes all of one node's keys while two others are off. Those three must then pay by themselves.
func (t *trial) rotateUnheard(r *rig.Region) {
	all := t.shuffled(r)
	changed, absent, witnesses := all[0], all[1:3], all[3:]
	fault := record.Fault{What: fmt.Sprintf("%v miss the new TLS key of %d", ids(absent), changed.Node), Outage: true, Tries: []int{promise.Rotation}}
	t.harm(r, fault, func() {
		each(absent, kill)
		changed.Do("rotate", "--tls")
		changed.Stop()
		changed.Start()
		t.amend(r, changed.FileCard)
		t.wait(2, 3)
		each(witnesses, kill)
		each(absent, start)
		t.Record.Expect(promise.Rotation, serves(time.Minute, all[:3]), "three sound nodes do not serve: %s", r.Describe())
		t.wait(2, 3)
		each(witnesses, start)
	})
}
