package scenario

import (
	"slices"
	"time"

	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// joining adds a region while one of the other two is cut off. It is paid before it has started, and pays
// the one that has not heard of it. Then, since its id is unlike a founder's, it is lost and restored.
// Holm has the amendment, since the first by name breaks a tie among founders.
func joining(t *trial) {
	skerry, holm := t.Regions()[0], t.Regions()[1]
	t.trade(160)
	heal := t.cutLinks(skerry)
	joiner := t.AddJoiner(holm)
	t.say("%s: is region %d", joiner.Name, joiner.ID)
	here := t.crowd.Visit(holm)
	treasury := here.Town.Treasury.Address
	treasury.Region = joiner.ID
	here.Must(here.Sign(here.Town.Rich[0], order.Pay{To: treasury, Amount: 500}))
	each(joiner.Machines(), (*rig.Machine).Found)
	each(joiner.Machines(), start)
	t.heals(joiner, "its founding")

	t.stopTrade()
	t.Admit(joiner)
	t.crowd.Populate(joiner)
	there := t.crowd.Visit(joiner)
	payer := there.Town.Rich[0]
	id := *there.Must(there.Sign(payer, there.Payment(payer, t.crowd.Towns[skerry.ID]))).Export
	imported, _ := t.crowd.Visit(skerry).HandIn(t.certificateOf(there, payer, id).Bytes())
	t.Record.Expect(promise.Verified, imported == 0, "%s credited a certificate of a region that is not in its charter", skerry.Name)
	heal()
	t.settle(promise.AnyCourier)

	t.restoreAmong(joiner, holm, skerry, t.tradeOn, stayOff)
}

// charterFork has trustees who sign on two machines approve two amendments of one number, in a split. Each
// rotates one region's keys, so neither region can verify the other's cargo until "A forked charter" is followed.
func charterFork(t *trial) {
	skerry, holm := t.Regions()[0], t.Regions()[1]
	t.trade(200)
	heal := t.cutLinks(skerry)
	away := t.NewFile("office")
	rig.Copy(t.Path("office"), away)
	t.wait(1, 2)
	drives := []string{t.load(skerry), t.load(holm)}
	t.inEach((*trial).prepareRotation)
	t.inEach(func(_ *trial, r *rig.Region) { each(r.Machines(), (*rig.Machine).FileCard) })
	t.say("each region is given another amendment 1")
	t.amendFrom(t.Path("office"), skerry, skerry.Roll())
	t.amendFrom(away, holm, holm.Roll())
	t.wait(2, 3)
	heal()
	t.inEach(func(t *trial, r *rig.Region) {
		raised := rig.Within(time.Minute, func() bool { return raises(r.Leader(), "charter_forked") })
		t.Record.Expect(promise.Forks, raised, "%s raised no alarm within a minute of meeting the other branch", r.Name)
		t.demandAPayment(r, "the charter forked")
		t.killSome(r)
	})
	t.unload(holm, drives[0])
	drives[0] = t.load(skerry)

	t.say("each branch is given what it lacks")
	t.amendFrom(t.Path("office"), skerry, holm.Roll())
	t.wait(1, 3)
	t.Do("charter", "--update", "--region", holm.Name, "--switch")
	t.amendFrom(t.Path("office"), holm, skerry.Roll())
	t.wait(1, 3)
	t.Do("submit", t.amendFrom(t.Path("office"), holm, "--mend"), "--region", skerry.Name)
	t.ReadCharter()
	t.unload(holm, drives[0])
	t.unload(skerry, drives[1])
	t.wait(3, 4)
	t.finish(promise.Forks, promise.Rotation)
}

// amendFrom drafts, signs and submits an amendment with the charter and the keys of one office, and returns its file.
func (t *trial) amendFrom(office string, at *rig.Region, args ...string) (file string) {
	file = t.NewFile("amendment")
	for _, command := range [][]string{
		slices.Concat([]string{"amend"}, args, []string{"--reason", "a trial", "-o", file}),
		{"sign", "--yes", "--as", "trustee-1", file},
		{"sign", "--yes", "--as", "trustee-2", file},
		{"submit", file, "--region", at.Name},
	} {
		t.Do(append(command, "--dir", office)...)
	}
	return file
}
