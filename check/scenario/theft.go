package scenario

import (
	"slices"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
)

// A loot is a region's keys and charter, as they were when they were copied.
type loot struct {
	charter *charter.Charter
	keys    map[charter.NodeID]*charter.NodeKeys
}

func (t *trial) steal(r *rig.Region) loot {
	l := loot{t.Charter(), map[charter.NodeID]*charter.NodeKeys{}}
	for _, m := range r.Machines() {
		l.keys[m.Node] = m.Keys()
	}
	return l
}

// certify signs a checkpoint of a stream of exports.
func (l loot) certify(source, destination charter.RegionID, head certificate.Head) certificate.SignedCheckpoint {
	checkpoint := certificate.Checkpoint{
		Network: l.charter.Network, Stream: certificate.Stream{Source: source, Destination: destination}, Epoch: l.charter.Region(source).Epoch, Head: head,
	}
	var signatures []certificate.Signature
	for node, keys := range l.keys {
		signature, err := certificate.Sign(l.charter, checkpoint, node, keys)
		rig.Must(err)
		signatures = append(signatures, signature)
	}
	quorum, err := certificate.Combine(l.charter, checkpoint, signatures...)
	rig.Must(err)
	return certificate.SignedCheckpoint{Checkpoint: checkpoint, Quorum: quorum}
}

// mint hands in a certificate of an export that was never made, at an index beyond all true ones.
func (t *trial) mint(l loot, source, destination *rig.Region, index uint64) (imported uint64) {
	payee := t.crowd.Towns[destination.ID].Rich[5].Address.Account
	return t.forge(l, source, destination, index, certificate.Export{Payer: 1, Payee: payee, Amount: 1000, Made: charter.TimeOf(time.Now()), Memo: "minted"})
}

// forge is mint, for any export.
func (t *trial) forge(l loot, source, destination *rig.Region, index uint64, export certificate.Export) (imported uint64) {
	v := t.crowd.Visit(destination)
	stream := certificate.NewMemory(certificate.Secret{1})
	for stream.Size() <= index {
		stream.Append(export.AppendLeaf(nil))
	}
	forged, _, err := certificate.CutSlice(&stream, l.certify(source.ID, destination.ID, stream.Head()), certificate.Interval{First: index, End: index + 1})
	rig.Must(err)
	rig.Within(time.Minute, func() (answered bool) {
		imported, answered = v.HandIn(forged)
		return answered
	})
	return imported
}

// theft has someone find keys that have been rotated out, and sign with them. The trustees then give the cure.
func theft(t *trial) {
	regions := t.Regions()
	robbed, victim := regions[0], regions[1]
	t.trade(100)

	since := time.Now()
	first := t.steal(robbed)
	t.rotateAll(robbed)
	t.wait(10, 10)
	t.Record.Expect(promise.RetiredKeys, t.mint(first, robbed, victim, 100_000) == 0, "keys that were retired ten seconds ago, over a live link, minted")

	second := t.steal(robbed)
	heal := t.cutLinks(robbed)
	t.prepareRotation(robbed)
	t.Do("submit", t.amend(robbed, func() { each(robbed.Machines(), (*rig.Machine).FileCard) }), "--region", victim.Name)
	t.Record.Expect(promise.RetiredKeys, t.mint(second, robbed, victim, 110_000) == 0,
		"%s holds the amendment that retired %s's keys, but no statement by the new ones. It credited 10.00 that the old keys signed afterwards", victim.Name, robbed.Name)

	third := t.steal(robbed)
	t.say("the keys in force are stolen, and mint")
	t.mint(third, robbed, victim, 120_000)
	heal()
	t.cure(robbed, victim, since)
	for i, l := range []loot{first, second, third} {
		t.Record.Expect(promise.Cure, t.mint(l, robbed, victim, 130_000+uint64(i)) == 0, "stolen keys minted after the cure")
	}
	t.correct(victim, robbed, robbed)
	t.correctToTheEnd(promise.Cure, robbed)
	t.isWholeAgain(promise.Cure)
}

// cure voids a region's keys as stolen since some time, and takes the amendment to one neighbour by hand.
func (t *trial) cure(robbed, neighbour *rig.Region, since time.Time) {
	t.prepareRotation(robbed)
	each(robbed.Machines(), (*rig.Machine).FileCard)
	t.say("the cure is given")
	t.Do("submit", t.Amend(robbed, robbed.Roll(), "--stolen-keys", "--stolen-since", since.Format(time.RFC3339)), "--region", neighbour.Name)
}

// isWholeAgain demands that, once corrections are in, all settles and the regions hold what was issued.
func (t *trial) isWholeAgain(promised int) {
	t.wait(2, 3)
	t.settle(promised)
	excess := -crowd.Supply * charter.Amount(len(t.Regions()))
	for _, r := range t.Regions() {
		status, _ := r.Leader().Status()
		excess += status.Balances
		result := t.Run("audit", "--settled", "--deep", "--wait", "--timeout", "60s", "--region", r.Name)
		t.Record.Expect(promised, result.Exit == 0, "the audit of %s, after the corrections: %v", r.Name, result)
	}
	t.Record.Expect(promised, excess == 0, "after the corrections, the regions hold %d more than was issued", excess)
}

// fork puts old disks under all five nodes by hand, after the region has traded on. The trustees then mend it.
func fork(t *trial) {
	t.trade(100)
	r := t.Regions()[0]
	images := t.imageAll(r)
	t.wait(3, 6)
	t.rollBack(r, images)
	t.inEach(func(t *trial, r *rig.Region) {
		raised := rig.Within(time.Minute, func() bool { return raises(r.Leader(), "stream_halted") })
		t.Record.Expect(promise.Forks, raised, "%s raised no alarm within a minute of the rollback", r.Name)
		v := t.crowd.Visit(r)
		answer := v.Insist(v.Sign(v.Town.Rich[0], v.Payment(v.Town.Rich[0], v.Town)))
		t.Record.Expect(promise.Forks, answer.Receipt != nil && answer.Code == "", "with its streams halted, %s told a local payment %s %s", r.Name, answer.Answer, answer.Code)
		result := t.Run("status", "--region", r.Name)
		t.Record.Expect(promise.Status, result.Exit != 0, "status, with a stream halted: %v", result)
	})
	neighbour := t.Regions()[1]
	t.Amend(r, r.Name, "--restart")
	t.correct(r, r, neighbour)
	t.correctToTheEnd(promise.Corrections, r)
	t.isWholeAgain(promise.Corrections)
}

// imageAll stops a region for long enough to copy its five disks.
func (t *trial) imageAll(r *rig.Region) map[*rig.Machine]rig.Image {
	images := map[*rig.Machine]rig.Image{}
	each(r.Machines(), kill)
	for _, m := range r.Machines() {
		images[m] = m.Image("data")
	}
	each(r.Machines(), start)
	t.heals(r, "a restart")
	return images
}

func (t *trial) rollBack(r *rig.Region, images map[*rig.Machine]rig.Image) {
	t.say("%s: all five disks are rolled back", r.Name)
	each(r.Machines(), func(m *rig.Machine) {
		powerCut(m)
		m.PutBack(images[m])
	})
	each(r.Machines(), start)
}

func raises(m *rig.Machine, code string) bool {
	status, _ := m.Status()
	return slices.ContainsFunc(status.Alarms, func(alarm client.Alarm) bool { return alarm.Code == code })
}
