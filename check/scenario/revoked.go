package scenario

import (
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// revokedKeys has two members revoke a stolen key after their region's last nightly backup. One has a purse abroad,
// which hears of it. The region is then restored from its follower and corrected, and the thief tries both keys.
func revokedKeys(t *trial) { t.revokeAndRestore(t.followers[0]) }

// revokedAbroad is the same with no follower. The nightly backup lacks the revocation, and only the purse's region can give it back.
func revokedAbroad(t *trial) { t.revokeAndRestore(nil) }

func (t *trial) revokeAndRestore(follower *follower) {
	lost, abroad := t.Regions()[0], t.Regions()[1]
	v := t.crowd.Visit(lost)
	traveller := v.Town.Travellers[0]
	owners := map[string]crowd.Member{"has a purse abroad": traveller}
	if follower != nil {
		owners["has no purse"] = v.Town.Rich[0]
	}
	stolen := map[crowd.Member]*charter.Secret{}
	for _, owner := range owners {
		stolen[owner] = charter.NewSecret()
		v.Must(v.Sign(owner, order.AddKey{Key: stolen[owner].Key()}))
	}
	v.Must(v.Sign(traveller, order.LoadPurse{Region: abroad.ID, Amount: 100}))
	purse := t.purseOf(abroad, crowd.Member{Address: traveller.Address, Secret: stolen[traveller]})

	origin := &record.Restore{From: lost.Ledger, Backup: t.Record.Now(), Lifted: record.Never}
	backup := t.NewFile("backup")
	t.Do("backup", "make", backup, "--region", lost.Name)
	for owner, key := range stolen {
		v.Must(v.Sign(owner, order.RevokeKey{Key: key.Key()}))
	}
	t.awaitRevocation(abroad, purse)

	t.begin(lost, record.Fault{What: "all five machines are lost, and spares are restored", Outage: true})
	if follower != nil {
		follower.stop()
		backup, origin.Backup, origin.Followed = copyOf(lost), record.Time(follower.copied.Load()), true
	}
	restored := t.giveUp(lost, origin)
	if t.startFrom(backup, restored); follower != nil {
		follower.restart()
	}
	t.wait(1, 3) // The fence is given its number just after the nodes are ready.
	fence := t.fence(restored)
	t.Amend(restored, lost.Name, "--restart", "--fence", fence)
	t.correct(restored, restored, abroad)
	t.waitOutTheTerm(restored) // Nobody gives an order meanwhile.
	lift := t.signLift(restored, fence, "--unaccounted")
	origin.Lifted = t.Record.Now()
	t.Do("submit", lift)

	v = t.crowd.Visit(restored)
	pay := order.Pay{To: v.Town.Poor[0].Address, Amount: 1}
	for who, owner := range owners {
		v.Must(v.Sign(owner, pay)) // So it is only for its key that the thief is refused.
		theft := v.Sign(crowd.Member{Address: owner.Address, Secret: stolen[owner]}, pay)
		var answer client.Answer
		rig.Within(time.Minute, func() bool {
			answer = v.Once(theft, v.AnyMachine(), crowd.Patience).Answer
			return answer == record.Applied || answer == client.Refused || answer == client.NotNow
		})
		t.Record.Expect(promise.Revocation, answer == client.Refused || answer == client.NotNow,
			"after a restore, a payment by the revoked key of a member who %s was answered %s", who, answer)
	}
}

// awaitPurse returns the address of a member's purse, once a region has it.
func (t *trial) awaitPurse(r *rig.Region, owner crowd.Member) string {
	var found client.Accounts
	if !rig.Within(time.Minute, func() bool {
		request := rig.Request{Path: "/v1/accounts?home=" + t.Charter().FormatAddress(owner.Address), As: owner.Secret}
		return r.Leader().Ask(crowd.Patience, request).Into(&found) && len(found.Addresses) > 0
	}) {
		rig.Fail("no purse came to %s", r.Name)
	}
	return found.Addresses[0]
}
