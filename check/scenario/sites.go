package scenario

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
)

// sites burns each of a region's three buildings in turn, and then all of them, while everyone trades.
func sites(t *trial) {
	r := t.Regions()[0]
	buildings := t.placeInSites(r)
	follower := t.follow(r)
	defer follower.stop()
	t.trade(200)
	for _, building := range buildings {
		fire := diskFault("the building of %v burns", ids(building))
		fire.Tries = append(fire.Tries, promise.Sites)
		t.harm(r, fire, func() {
			defer t.cutOff(building...)() // Nobody is told that they have gone.
			each(building, burn)
			t.wait(14, 16) // longer than the judge lets a majority go without paying
			each(building, start)
			follower.restart()
		})
		whole := t.Run("status", "--region", r.Name, "--wait", "--timeout", patience.String())
		t.expect([]int{promise.Heals, promise.Sites}, whole.Exit == 0, "status, once %v were replaced: %v", ids(building), whole)
	}

	t.awaitCopy(follower)
	t.wait(1, 2)
	t.begin(r, record.Fault{What: "all three buildings burn", Outage: true})
	each(r.Machines(), powerCut)
	t.cutLinks(r)
	follower.stop()
	rehearsal := t.Run("recover", "copy", "--rehearse", "--region", r.Name)
	t.Record.Expect(promise.Recover, rehearsal.Exit == 0, "recover --rehearse: %v", rehearsal)
	restored := t.recoverByOneCommand(r, &record.Restore{From: r.Ledger, Backup: record.Time(follower.copied.Load()), Lifted: record.Never, Followed: true})
	t.wait(2, 4)

	each(r.Machines(), start) // Cut off from all, only so that the judge can have their books.
	serves(time.Minute, r.Machines())
	t.crowd.ReadBooks(r, r.Machines())
	t.askOldMachines(r)
	each(r.Machines(), kill)
	t.correctAfterReopening(restored)
	drafts, _ := filepath.Glob(t.Path("papers/corrections-*"))
	for _, unsigned := range drafts {
		rig.Must(os.Remove(unsigned))
	}
	last := t.Run("recover", "copy", "papers", "--region", r.Name)
	t.expect([]int{promise.Corrections, promise.Recover}, last.Exit == 0, "recover, once every correction is in: %v", last)
	t.finish(promise.Corrections)
}

// askOldMachines demands that machines which still give balances give none to a member who knows of the restore.
func (t *trial) askOldMachines(lost *rig.Region) {
	member := t.crowd.Towns[lost.ID].Rich[0]
	for _, m := range lost.Machines() {
		if t.askFor(member, m).Problem != nil {
			continue
		}
		reply := m.Ask(crowd.Patience, rig.Request{
			Path: "/v1/accounts/" + t.written(member), As: member.Secret, Generation: t.Charter().Region(lost.ID).Generation,
		})
		t.Record.Expect(promise.OldMachines, reply.Problem != nil, "%s gave a balance to a member who named a later generation", m.Name)
	}
}

func burn(m *rig.Machine) {
	m.Kill()
	m.Wipe()
	m.LoseMarks()
}

// placeInSites returns the machines two, two and one.
func (t *trial) placeInSites(r *rig.Region) [][]*rig.Machine {
	buildings := slices.Collect(slices.Chunk(t.shuffled(r), 2))
	for i, building := range buildings {
		for _, m := range building {
			m.Stop()
			m.Configure(map[string]any{"site": []string{"harbour", "school", "kirk"}[i]})
			m.Start()
			t.heals(r, "a node was given its site")
		}
	}
	status := t.Run("status", "--region", r.Name)
	t.Record.Expect(promise.Status, strings.Contains(status.Output, `"kirk"`) && !strings.Contains(status.Output, "site_has"), "status, of nodes placed two, two and one: %v", status)
	return buildings
}

var draftToSign = regexp.MustCompile(`islandline sign (papers/reopen\S+)`)

// recoverByOneCommand follows "Losing a whole region" until members can pay. The trustees sign once, and the term is waited out.
func (t *trial) recoverByOneCommand(lost *rig.Region, origin *record.Restore) *rig.Region {
	restored := lost.Spares(origin)
	t.Record.Ledgers[lost.Ledger].GivenUp = t.Record.Now()
	fenced := t.begin(restored, record.Fault{What: "spares are recovered from the follower", Outage: true})
	office := func(until string, flags ...string) (result rig.Result) {
		said := rig.Within(patience, func() bool {
			result = t.Run(append([]string{"recover", "copy", "papers", "--region", lost.Name}, flags...)...)
			return strings.Contains(result.Output, until)
		})
		if !t.expect([]int{promise.Restore, promise.Recover}, said, "recover never said %q: %v", until, result) {
			rig.Fail("the recovery is stuck")
		}
		return result
	}
	office("has yet to be restored")
	each(restored.Machines(), func(m *rig.Machine) { m.Do("recover", "copy", "papers") })
	each(restored.Machines(), start)
	office("account for every other machine")
	t.Do("backup", "allow", "--none", "--region", lost.Name) // It burnt too.
	t.Sign(t.Path(draftToSign.FindStringSubmatch(office("sign papers/reopen", "--unaccounted").Output)[1]))
	office("Then run this with --reopen")
	t.ReadCharter()
	t.crowd.Follow(restored)
	if !t.waitOutTheTerm(restored) {
		rig.Fail("the fence cannot be lifted")
	}
	origin.Lifted = t.Record.Now()
	office("members of "+lost.Name+" can pay", "--reopen")
	fenced.End = t.Record.Now()
	t.newcomer(restored)
	return restored
}
