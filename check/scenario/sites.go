package scenario

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
)

// sites burns each of a region's three buildings in turn, and then all of them, while everyone trades.
func sites(t *trial) {
	r := t.Regions()[0]
	buildings := t.placeInSites(r)
	copied, stopFollower := t.follow(r)
	defer stopFollower()
	t.trade(200)
	for _, building := range buildings {
		t.harm(r, diskFault("the building of %v burns", ids(building)), func() {
			defer t.cutOff(building...)() // Nobody is told that they have gone.
			each(building, burn)
			t.wait(14, 16) // longer than the judge lets a majority go without paying
			each(building, start)
		})
		whole := t.Run("status", "--region", r.Name, "--wait", "--timeout", patience.String())
		t.Record.Expect(promise.Heals, whole.Exit == 0, "status, once %v were replaced: %v", ids(building), whole)
	}

	since := t.Record.Now()
	kept := rig.Within(patience, func() bool { return record.Time(copied.Load()) > since })
	t.Record.Expect(promise.Restore, kept, "the follower had not caught up %v after the last fire", patience)
	t.wait(1, 2)
	t.begin(r, record.Fault{What: "all three buildings burn", Outage: true})
	each(r.Machines(), powerCut)
	t.cutLinks(r)
	stopFollower()
	restored := t.recoverByOneCommand(r, &record.Restore{From: r.Ledger, Backup: record.Time(copied.Load()), Lifted: record.Never})
	t.wait(2, 4)

	each(r.Machines(), start) // Cut off from all, only so that the judge can have their books.
	serves(time.Minute, r.Machines())
	t.crowd.ReadBooks(r, r.Machines())
	each(r.Machines(), kill)
	t.correctToTheEnd(promise.Corrections, restored)
	drafts, _ := filepath.Glob(t.Path("papers/corrections-*"))
	for _, unsigned := range drafts {
		rig.Must(os.Remove(unsigned))
	}
	last := t.Run("recover", "copy", "papers", "--region", r.Name)
	t.Record.Expect(promise.Corrections, last.Exit == 0, "recover, once every correction is in: %v", last)
	t.Do("backup", "allow", "--none", "--region", r.Name)
	t.finish(promise.Corrections)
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

// follow starts a backup follower. All that the region acknowledged before the record.Time in copied is said to be in its copy.
func (t *trial) follow(r *rig.Region) (copied *atomic.Int64, stop func()) {
	t.Do("key", "new", "follower", "--no-passphrase")
	t.Do("backup", "allow", "follower", "--region", r.Name)
	ctx, cancel := context.WithCancel(context.Background())
	follower := t.Command(ctx, "backup", "follow", "copy", "--as", "follower", "--region", r.Name)
	rig.Must(follower.Start())
	copied, ended := new(atomic.Int64), make(chan struct{})
	go func() {
		defer close(ended)
		for machines, turn := r.Machines(), 0; ctx.Err() == nil; turn++ {
			var answer client.Copied
			asked := t.Record.Now()
			if machines[turn%len(machines)].Ask(3*time.Second, rig.Request{Path: "/v1/copied"}).Into(&answer) && answer.Copied {
				copied.Store(int64(asked))
			}
			time.Sleep(10 * time.Millisecond)
		}
		_ = follower.Wait() // It was killed.
	}()
	return copied, func() { cancel(); <-ended }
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
		if !t.Record.Expect(promise.Restore, said, "recover never said %q: %v", until, result) {
			rig.Fail("the recovery is stuck")
		}
		return result
	}
	office("has yet to be restored")
	each(restored.Machines(), func(m *rig.Machine) { m.Do("recover", "copy", "papers") })
	each(restored.Machines(), start)
	t.Sign(t.Path(draftToSign.FindStringSubmatch(office("sign papers/reopen").Output)[1]))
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
