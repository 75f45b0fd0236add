package scenario

import (
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
)

// health has headquarters watch a region lose a node, and then its quorum, first over a link and then by boat.
func health(t *trial) {
	hq, island, sound := t.Regions()[0], t.Regions()[1], t.Regions()[2]
	t.trade(40)
	var over atomic.Bool
	t.together(func(t *trial) {
		defer over.Store(true)
		t.hearsOfADeadNode(hq, island)
		t.loseTheQuorum(island, func() { t.hears(hq, island, "region_down", true) })
		t.hears(hq, island, "region_down", false)
		t.watchByBoat(hq, island)
	}, func(t *trial) {
		for ; !over.Load(); t.wait(0.2, 0.4) {
			m := crowd.Pick(t.Rand, hq.Machines())
			if report, answered := reportAt(m, sound, t.Trustees[0]); answered {
				t.Record.Expect(promise.Health, !reports(report, "region_down"), "%s shows %+v of a region that has had no fault", m.Name, report)
			}
			for _, stranger := range []*charter.Secret{nil, charter.NewSecret(), t.crowd.Towns[hq.ID].Rich[0].Secret} {
				path := crowd.Pick(t.Rand, []string{"/v1/regions", "/v1/cargo/health"})
				t.Record.Expect(promise.Health, m.Ask(time.Second, rig.Request{Path: path, As: stranger}).Problem != nil, "%s gave %s to no officer", m.Name, path)
			}
		}
	})
	t.finish()
}

func reportAt(m *rig.Machine, of *rig.Region, as *charter.Secret) (report client.RegionReport, answered bool) {
	var all client.RegionReports
	answered = m.Ask(2*time.Second, rig.Request{Path: "/v1/regions", As: as}).Into(&all)
	if i := slices.IndexFunc(all.Regions, func(r client.RegionReport) bool { return r.Region == of.Name }); i >= 0 {
		report = all.Regions[i]
	}
	return report, answered
}

func reports(report client.RegionReport, code string) bool {
	return slices.ContainsFunc(report.Alarms, func(a client.ReportedAlarm) bool { return a.Code == code })
}

// newsPatience is how long a report may take. The manual gives no figure.
const newsPatience = 3 * time.Minute

// hears demands that all of headquarters' nodes come to show an island's alarm, or to show a report without it.
func (t *trial) hears(hq, island *rig.Region, code string, raised bool) {
	var last client.RegionReport
	heard := rig.Within(newsPatience, func() bool {
		return !slices.ContainsFunc(hq.Machines(), func(m *rig.Machine) bool {
			last, _ = reportAt(m, island, hq.Operator)
			return last.Made == 0 || reports(last, code) != raised
		})
	})
	t.say("%s has heard: %v", hq.Name, heard)
	t.Record.Expect(promise.Health, heard, "%s should show %s as %v for %s, and one of its nodes has %+v", hq.Name, code, raised, island.Name, last)
}

func (t *trial) hearsOfADeadNode(hq, island *rig.Region) {
	dead := t.victims(island)[0]
	t.harm(island, nodeFault("kill %d, until %s has heard", dead.Node, hq.Name), func() {
		dead.Kill()
		t.killSome(hq)
		t.hears(hq, island, "node_down", true)
		dead.Start()
	})
}

func (t *trial) loseTheQuorum(r *rig.Region, meanwhile func()) {
	dead := t.victims(r)[:3]
	t.harm(r, outage(nodeFault("kill %v", ids(dead))), func() {
		each(dead, kill)
		meanwhile()
		each(dead, start)
	})
}

// watchByBoat has drives bring an island's alarms out of order, and one of them damaged.
func (t *trial) watchByBoat(hq, island *rig.Region) {
	defer t.cutLinks(island)()
	older := t.load(island)
	t.loseTheQuorum(island, func() {
		rig.Within(newsPatience, func() bool {
			return !slices.ContainsFunc(island.Machines(), func(m *rig.Machine) bool {
				report, _ := reportAt(m, island, island.Operator)
				return m.Running() && !reports(report, "region_down")
			})
		})
		drive, spoilt := t.load(island), t.NewFile("drive")
		t.Record.Expect(promise.Health, !holdsText(drive, "region_down"), "whoever finds a drive can read its alarms")
		rig.Copy(drive, spoilt)
		letters, _ := filepath.Glob(spoilt + "/islandline/*/letters/health-*")
		for _, letter := range letters {
			t.flipABit(letter, 0.9)
		}
		t.unload(hq, spoilt)
		t.unload(hq, drive)
		t.hears(hq, island, "region_down", true)
		t.unload(hq, older)
		t.killAll(hq)
		t.unload(hq, older)
		t.emptySome(hq)
		t.hears(hq, island, "region_down", true)
	})
}

// sailBetweenReleases has each of two regions unload the other's drive with its own release, while one still runs the previous.
// Neither may skip anything, and the newer may not call one of level 3 silent, since that cannot speak.
func (t *trial) sailBetweenReleases(newer, older *rig.Region, old rig.Build) {
	defer t.cutLinks(older)()
	t.wait(1, 2)
	oldOffice, drive := t.Office().Running(old), t.NewFile("drive")
	rig.Must(os.Mkdir(drive, 0o700))
	succeed(oldOffice, "courier", "load", drive, "--region", older.Name)
	in := t.unload(newer, drive)
	out := runToAnAnswer(oldOffice, "courier", "unload", t.load(newer), "--region", older.Name)
	t.expect([]int{promise.Switch, promise.Health}, in.Exit == 0 && out.Exit == record.ExitDone, "drives between two releases: %v, and %v", in, out)
	if old != rig.Level3 {
		return
	}
	for _, m := range newer.Machines() {
		report, _ := reportAt(m, older, newer.Operator)
		t.Record.Expect(promise.Health, len(report.Alarms) == 0, "%s shows %+v of a region that runs the previous release", m.Name, report)
	}
}
