package scenario

import (
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// A robbed member has a purse on each of two islands, and a key that a thief holds.
type robbed struct {
	owner, thief crowd.Member
	purses       []charter.Address
	// strikesBack says that the thief revokes her key at home, before home has heard.
	strikesBack bool
}

// purseReports has travellers revoke a stolen key at a purse while home is out of reach, and nodes fail at both ends.
func purseReports(t *trial) {
	home, away := t.Regions()[0], t.Regions()[1]
	var all []robbed
	for i := range 8 {
		all = append(all, t.rob(i%4 == 3))
	}
	t.settle()
	t.trade(100)
	heal := t.cutLinks(away)
	t.together(func(t *trial) { t.killSome(away) }, func(t *trial) {
		here, there := t.crowd.Visit(away), t.crowd.Visit(home)
		for _, r := range all {
			t.wait(0, 0.5)
			t.spends(true, r.thief, r.purses[0], "before it was revoked")
			here.Must(here.Sign(crowd.Member{Address: r.purses[0], Secret: r.owner.Secret}, order.RevokeKey{Key: r.thief.Secret.Key()}))
			t.spends(false, r.thief, r.purses[0], "as soon as it was revoked there")
			if r.strikesBack {
				there.Must(there.Sign(r.thief, order.RevokeKey{Key: r.owner.Secret.Key()}))
			} else { // This load still lists the stolen key.
				there.Must(there.Sign(r.thief, order.LoadPurse{Region: away.ID, Amount: 10}))
			}
		}
	})
	t.unload(away, t.load(home))
	t.emptySome(away)
	t.killAll(away)
	for _, r := range all {
		t.spends(false, r.thief, r.purses[0], "after a load that lists it, and a restart")
	}
	heal()
	t.together(func(t *trial) { t.killSome(away) }, func(t *trial) { t.killAll(home) })
	t.settle(promise.PurseReports)
	deadline := time.Now().Add(patience)
	for _, r := range all {
		for _, account := range append(r.purses, r.owner.Address) {
			rig.Within(time.Until(deadline), func() bool { return !t.mayRead(crowd.Member{Address: account, Secret: r.thief.Secret}) })
			t.spends(false, r.thief, account, "once cargo had crossed")
			if !r.strikesBack {
				t.spends(true, r.owner, account, "which is her own")
			}
		}
	}
	t.inEach(func(t *trial, r *rig.Region) {
		result := t.Run("audit", "--settled", "--deep", "--wait", "--timeout", "90s", "--region", r.Name)
		t.Record.Expect(promise.PurseReports, result.Exit == 0, "the audit of %s: %v", r.Name, result)
	})
}

func (t *trial) rob(strikesBack bool) robbed {
	v := t.crowd.Visit(t.Regions()[0])
	owner := v.Open(1, 10_000)[0]
	r := robbed{owner: owner, thief: crowd.Member{Address: owner.Address, Secret: charter.NewSecret()}, strikesBack: strikesBack}
	v.Must(v.Sign(owner, order.AddKey{Key: r.thief.Secret.Key()}))
	for _, island := range t.Regions()[1:] {
		v.Must(v.Sign(owner, order.LoadPurse{Region: island.ID, Amount: 1000}))
		r.purses = append(r.purses, t.purseOf(island, owner).Address)
	}
	return r
}

// spends demands that a key can pay from an account, or that no node lets it.
func (t *trial) spends(may bool, holder crowd.Member, account charter.Address, when string) {
	holder.Address = account
	v := t.crowd.Visit(t.regionOf(holder))
	s := v.Sign(holder, order.Pay{To: v.Town.Rich[0].Address, Amount: 1})
	if may {
		answer := v.Insist(s)
		t.Record.Expect(promise.PurseReports, answer.Answer == record.Applied, "a key was told %s at %s, %s", answer.Code, t.written(holder), when)
		return
	}
	for _, m := range v.Region.Machines() {
		t.Record.Expect(promise.PurseReports, v.Once(s, m, crowd.Patience).Answer != record.Applied, "a stolen key spent %s, %s", t.written(holder), when)
	}
}
