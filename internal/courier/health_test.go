package courier

import (
	"context"
	"slices"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/alarm/health"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

var brisk = Config{roundEvery: 200 * time.Millisecond}

// reportHealth has one node raise some alarms.
func (i *island) reportHealth(unwell charter.NodeID, codes ...string) {
	for id, c := range i.couriers {
		n := i.Nodes[id]
		c.ReportHealth(func() health.Condition {
			condition := health.Condition{Ready: n.Consensus().Ready}
			if id == unwell {
				condition.Alarms = codes
			}
			return condition
		})
	}
}

func codesHeard(c *Courier, of *island) (codes []string) {
	for _, raised := range c.Health().Regions[of.ID-1].Alarms {
		codes = append(codes, raised.Code)
	}
	return codes
}

// awaitReport waits until every node has heard just those alarms of another region.
func (i *island) awaitReport(of *island, codes ...string) {
	for _, c := range i.couriers {
		nodetest.Eventually(i.t, "the report", func(context.Context) bool { return slices.Equal(codesHeard(c, of), codes) })
	}
}

func TestAlarmsReachEveryNodeOfARegionThatHasNoLinkToTheirs(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 3, 3, brisk)
	far, middle, headquarters := islands[0], islands[1], islands[2]
	far.reportHealth(3, "certificate_expiring", "disk_full")
	middle.reportHealth(0)
	headquarters.reportHealth(0)
	headquarters.awaitReport(far, "region_silent")
	window(true, far, middle)
	window(true, middle, headquarters)
	headquarters.awaitReport(far, "disk_full", "certificate_expiring")

	far.reportHealth(0)
	headquarters.awaitReport(far)
}

func TestARegionWithNoQuorumStillSaysSo(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 2, 2, brisk)
	stricken, headquarters := islands[0], islands[1]
	stricken.reportHealth(0)
	headquarters.reportHealth(0)
	window(true, stricken, headquarters)
	headquarters.awaitReport(stricken)
	for _, node := range []charter.NodeID{1, 2, 3, 4} {
		stricken.stop(node)
	}
	headquarters.awaitReport(stricken, "region_down")
}

func TestWhatABoatBroughtOutlastsARestartAndAnOlderBoat(t *testing.T) {
	home, away := pair(t)
	load := func(codes ...string) []byte {
		home.reportHealth(1, codes...)
		sealed, err := home.couriers[1].LoadHealth(t.Context())
		check(t, err)
		return sealed
	}
	older, newer := load(), load("disk_full")
	away.reportHealth(0)
	for i, sealed := range [][]byte{newer, older, newer} {
		delivery, err := away.couriers[2].UnloadHealth(t.Context(), sealed)
		if want := (client.HealthDelivery{Fresh: max(0, 1-i)}); delivery != want || err != nil {
			t.Fatalf("unload %d: %+v, %v", i, delivery, err)
		}
		away.reopenCouriers(func(n Node) Node { return n })
		if heard := codesHeard(away.couriers[2], home); !slices.Contains(heard, "disk_full") {
			t.Fatalf("after unload %d and a restart, the alarms are %v", i, heard)
		}
	}
}

func TestNothingIsReportedWhileARegionMayRunAnOlderProgram(t *testing.T) {
	home, _ := pairAtLevel(t, charter.Level3)
	home.reportHealth(1, "disk_full")
	c := home.leader()
	if sealed, err := c.LoadHealth(t.Context()); sealed != nil || err != nil || c.reportsHealth() || len(c.Health().Regions) > 0 {
		t.Errorf("at level 3 a load has %d bytes of reports, %v", len(sealed), err)
	}
}

// Each link is offered two hundred regions' reports, and each changes as often as a round allows.
func TestOtherRegionsReportsKeepToTheirShareOfAThinLink(t *testing.T) {
	const bitsPerSecond, reportBytes = 128_000, health.MaxBytes
	budget, began, sent := newHearsayBudget(Config{BitsPerSecond: bitsPerSecond}), time.Unix(0, 0), 0
	for at := began; at.Sub(began) < 24*time.Hour; at = at.Add(defaultRoundEvery) {
		for range 200 {
			if spend(budget, at, reportBytes) {
				sent += reportBytes
			}
		}
	}
	if share := float64(8*sent) / (bitsPerSecond * 86400); share < 0.0019 || share > 0.0021 {
		t.Errorf("they took %.4f of the link", share)
	}
}

// A misdated node's region keeps another time than this machine's clock, which is therefore wrong.
type misdated struct {
	Node
	by time.Duration
}

func (n misdated) Reckoned() charter.Time { return n.Node.Now() + charter.Time(n.by.Milliseconds()) }

// Now with no leader is as a node gives it that has restarted: never before its machine's clock.
func (n misdated) Now() charter.Time {
	if n.Leader() == 0 {
		return max(n.Reckoned(), n.Node.Now())
	}
	return n.Reckoned()
}

// A leaderless one is as it is just after a blackout.
type leaderless struct{ Node }

func (leaderless) Leader() charter.NodeID { return 0 }

// wrongClocks say how far the regions' time is ahead of the machines'.
var wrongClocks = map[string]time.Duration{"wiped": 72 * time.Hour, "fast": -72 * time.Hour}

func TestARegionWithNoQuorumAndWrongClocksStillSaysSo(t *testing.T) {
	for name, by := range wrongClocks {
		t.Run(name, func(t *testing.T) {
			islands := archipelago(t, 2, 2, brisk)
			stricken, headquarters := islands[0], islands[1]
			for _, i := range islands {
				i.reopenCouriers(func(n Node) Node { return misdated{n, by} })
				i.reportHealth(0)
			}
			window(true, stricken, headquarters)
			headquarters.awaitReport(stricken)
			for _, node := range []charter.NodeID{1, 2, 3, 4} {
				stricken.stop(node)
			}
			headquarters.awaitReport(stricken, "region_down")
		})
	}
}

func TestWhatABoatBroughtOutlastsABlackoutThatWipesTheClocks(t *testing.T) {
	home, away := pair(t)
	later := func(n Node) Node { return misdated{n, wrongClocks["wiped"]} }
	home.reopenCouriers(later)
	away.reopenCouriers(later)
	home.reportHealth(1, "disk_full")
	away.reportHealth(0)
	sealed, err := home.couriers[1].LoadHealth(t.Context())
	check(t, err)
	_, err = away.couriers[2].UnloadHealth(t.Context(), sealed)
	check(t, err)

	away.reopenCouriers(func(n Node) Node { return leaderless{n} }) // Nothing tells it the time.
	if heard := codesHeard(away.couriers[2], home); !slices.Contains(heard, "disk_full") {
		t.Errorf("after the blackout, the alarms are %v", heard)
	}
}
