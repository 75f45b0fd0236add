package api_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier"
	"kestrelsound.coop/islandline/internal/courier/drive"
	"kestrelsound.coop/islandline/order"
)

// These tests damage the control that a relay has put on a drive.

func startFerryRoute(t *testing.T) (home, relay, away *region) {
	regions := startRegions(t, 3, 3)
	regions[1].interpose(func(n courier.Node) courier.Node { return loneNode{n, new(atomic.Bool)} })
	return regions[0], regions[1], regions[2]
}

func (r *region) payBob(in *region, amount charter.Amount) {
	r.give(alice, order.Pay{To: charter.Address{Region: in.ID, Account: bob}, Amount: amount})
}

func (s stick) named(t *testing.T, dir, pattern string) []string {
	paths := must(filepath.Glob(filepath.Join(s.dir, "islandline", "*", dir, pattern)))(t)
	if len(paths) == 0 {
		t.Fatalf("the drive has no %s/%s", dir, pattern)
	}
	return paths
}

// damageRelayedControl spoils every such file. Doing it again mends none.
func (s stick) damageRelayedControl(t *testing.T) {
	for _, path := range s.named(t, "to-*", "*-control-via-*") {
		content := must(os.ReadFile(path))(t)
		content[len(content)/2]++
		writeFile(t, path, content)
	}
}

func TestARelayThatHoldsOnlyTheExportDoesNotFreeItFromADamagedCancel(t *testing.T) {
	home, relay, away := startFerryRoute(t)
	home.payBob(away, 300)
	ferry := home.newStick()
	home.load(ferry)
	holder := relay.holder(ferry)
	home.give(alice, order.Cancel{Destination: away.ID, Index: 0})
	home.load(ferry)
	ferry.passOffAsRelayed(t)
	ferry.damageRelayedControl(t)
	relay.loadFrom(holder, ferry, drive.Logbook{})
	away.unload(ferry)
	away.expectPaid(0, "after the second relay's load")
}

func TestARelaysLoadLeavesTheSourcesExportsBesideDamagedControl(t *testing.T) {
	home, relay, away := startFerryRoute(t)
	holder, ferry := relay.holder(home.loadACancel(away.ID)), relay.newStick()
	logbook := relay.loadFrom(holder, ferry, drive.Logbook{})
	home.payBob(away, 20)
	home.load(ferry)
	ferry.damageRelayedControl(t)
	relay.loadFrom(holder, ferry, logbook)
	away.unload(ferry)
	away.expectPaid(21, "after the relay's load")
}

func TestTheSourcesLoadMendsARelaysControlThatIsPartlySound(t *testing.T) {
	// The second is named for junk, which nobody will supply again.
	for _, name := range []string{"from-001-control-via-0-1-A.cargo", "from-001-control-via-0-999-A.cargo", "from-001-control-via-A.cargo"} {
		for with, exportsAboard := range map[string]bool{"with exports": true, "alone": false} {
			t.Run(name+" "+with, func(t *testing.T) {
				home, away := startTwo(t)
				ferry := home.loadACancel(away.ID)
				path := ferry.passOffAs(t, name)
				writeFile(t, path, append(must(os.ReadFile(path))(t), "noise"...))
				if !exportsAboard {
					if err := os.Remove(ferry.named(t, "to-*", "*exports*")[0]); err != nil {
						t.Fatal(err)
					}
				}
				home.load(ferry)
				away.unload(ferry)
				away.expectPaid(1, "after the source's load")
			})
		}
	}
}

func TestARelaysFileSaysWhatItHeldThoughNoStatementIsAboard(t *testing.T) {
	relay, s, _ := startRelay(t)
	holder, ferry := relay.holder(s), relay.newStick()
	relay.loadFrom(holder, ferry, drive.Logbook{})
	ferry.damageRelayedControl(t)
	relay.loadFrom(holder, ferry, drive.Logbook{})
	for _, path := range ferry.named(t, "notices", "*") {
		writeFile(t, path, nil)
	}
	if !ferry.offersExports(t) {
		t.Error("with the cancel loaded again, the exports are left")
	}
	if ferry.damageRelayedControl(t); ferry.offersExports(t) {
		t.Error("with both copies of the cancel damaged, the exports are passed on")
	}
}

func TestAnExportWaitsForAnUncountedCancelInTheLastReleasesDamagedFile(t *testing.T) {
	loseAnUncountedCancel(t, "from-001-control-via-A.cargo")
}

func TestExportsBehindAnOlderRelaysDamagedControlGoOnOnceARelayLoadsThemAgain(t *testing.T) {
	home, relay, away := startFerryRoute(t)
	holder, ferry := relay.holder(home.loadACancel(away.ID)), relay.newStick()
	logbook := relay.loadFrom(holder, ferry, drive.Logbook{})
	for _, kind := range []string{"control", "exports"} {
		path := ferry.named(t, "to-*", "*"+kind+"*")[0]
		if err := os.Rename(path, filepath.Join(filepath.Dir(path), "from-001-"+kind+"-via-A.cargo")); err != nil {
			t.Fatal(err)
		}
	}
	if !ferry.offersExports(t) {
		t.Error("an older relay's sound files are not passed on")
	}
	if ferry.damageRelayedControl(t); ferry.offersExports(t) {
		t.Error("with the cancel damaged, the exports are passed on")
	}
	relay.loadFrom(holder, ferry, logbook)
	away.unload(ferry)
	away.expectPaid(1, "after the relay's load")
}
