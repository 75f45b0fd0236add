package drill

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/lab/drill/check"
	"kestrelsound.coop/islandline/internal/localnet"
)

func TestASmallNetworkSettlesAfterASplitBoatsAndWindows(t *testing.T) {
	small := Scenario{Name: "network", play: func(ctx context.Context, d *Drill) error { return d.playNetwork(ctx, 4) }}
	saved := filepath.Join(t.TempDir(), "record")
	options := forTest(t, Options{Scale: 0.001, Rate: 150, For: 9 * time.Second, Save: saved})
	report, err := Run(t.Context(), small, options)
	if err != nil {
		t.Fatal(err)
	}
	if mustHold(t, report); report.Imported == 0 || report.Verdicts[check.P6].Checked == 0 {
		t.Error("nothing crossed, or nothing was paid in the split")
	}
	mustNoticeSilence(t, saved)
	var table strings.Builder
	if err := report.WriteRegions(&table); err != nil || strings.Count(table.String(), "\n") != 1+4 {
		t.Errorf("the table of regions (%v):\n%s", err, &table)
	}
}

func TestALayoutGivesEachNodeItsOwnMachine(t *testing.T) {
	layOut := func(hosts string) (string, error) {
		l := Layout{Network: t.TempDir(), Hosts: filepath.Join(t.TempDir(), "hosts"), Absent: 1}
		if err := os.WriteFile(l.Hosts, []byte(hosts), 0o644); err != nil {
			t.Fatal(err)
		}
		return l.Network, LayOut(l)
	}
	for _, bad := range []string{"", "skerry\n", "skerry a b c d\n", "skerry a b c d a\n"} {
		if _, err := layOut(bad); err == nil {
			t.Errorf("%q was laid out", bad)
		}
	}
	dir, err := layOut("skerry a b c d e\n\nholm f g h i j\n")
	if err != nil {
		t.Fatal(err)
	}
	network, err := localnet.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	if link := network.Charter.Regions[1].Nodes[2].Link; link != "h:7402" || !network.Regions[2].Absent {
		t.Errorf("holm's third node takes links at %s, and the third region is %+v", link, network.Regions[2])
	}
}

func TestNodesThatShareAMachineTakePortsOfTheirOwn(t *testing.T) {
	l := Layout{Network: t.TempDir(), Hosts: filepath.Join(t.TempDir(), "hosts"), Shared: true}
	if err := errors.Join(os.WriteFile(l.Hosts, []byte("skerry a b a c a\n"), 0o644), LayOut(l)); err != nil {
		t.Fatal(err)
	}
	network, err := localnet.Open(l.Network)
	if err != nil {
		t.Fatal(err)
	}
	for i, want := range []string{"a:7402", "b:7402", "a:7412", "c:7402", "a:7422"} {
		if link := network.Charter.Regions[0].Nodes[i].Link; link != want {
			t.Errorf("node %d takes links at %s, not %s", i+1, link, want)
		}
	}
}

func TestUnderTheSkyEveryOtherRegionIsDialledThroughADish(t *testing.T) {
	layOut := func(hosts string) (string, error) {
		l := Layout{Network: t.TempDir(), Hosts: filepath.Join(t.TempDir(), "hosts"), Shared: true, Sky: true}
		return l.Network, errors.Join(os.WriteFile(l.Hosts, []byte(hosts), 0o644), LayOut(l))
	}
	if _, err := layOut("skerry a a a a b\n"); err == nil {
		t.Error("a region's dish was put on two machines")
	}
	dir, err := layOut("skerry a a a a a\nholm b b b b b\nvoe a a a a a\n")
	if err != nil {
		t.Fatal(err)
	}
	h, err := home.Open(filepath.Join(dir, "skerry", "node1"))
	if err != nil {
		t.Fatal(err)
	}
	via := h.Config.Via
	if len(via) != 10 || via["b:7412"] != "240.1.0.2:7412" || via["a:7452"] != "240.1.0.3:7452" || h.Config.LinkBitsPerSecond != satelliteBits {
		t.Errorf("skerry dials by %v, at %d bits a second", via, h.Config.LinkBitsPerSecond)
	}
}

func TestTheCappedMixKeepsTheWholeRateWithNoRegionOverItsPeak(t *testing.T) {
	unequal := unequalShares(wholeRegions)
	capped, sum := capShares(unequal, usualRate/wholePeak), 0.0
	for i, share := range capped {
		sum += share * wholePeak
		if share*wholePeak > usualRate || share < min(unequal[i], usualRate/wholePeak) {
			t.Errorf("region %d has %.0f a second, in place of %.0f", 1+i, share*wholePeak, unequal[i]*wholePeak)
		}
	}
	if math.Round(sum) != wholePeak {
		t.Errorf("the regions have %.0f a second in all", sum)
	}
}
