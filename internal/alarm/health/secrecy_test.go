package health_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/alarm/health"
)

func reportWith(n *chartertest.Network, alarms int) []byte {
	report := health.Report{Region: 1, Node: 1, Made: dawn}
	for i := range alarms {
		report.Alarms = append(report.Alarms, health.Alarm{Code: fmt.Sprint("disk_full_", i), Since: dawn})
	}
	return must(health.Sign(n.Charter, report, n.Regions[1].Nodes[1]))
}

func TestOnlyAPresentNodeOpensADrivesReportsAndTheirSizeShowsNoAlarm(t *testing.T) {
	n := chartertest.New("sealed", regions)
	n.Charter.Regions[0] = n.WithSpares(n.Charter.Regions[0], 6, 7)
	reports := [][]byte{reportWith(n, 1000), reportWith(n, 3)}
	swapped := must(n.Charter.Swap(n.SignSwap(n.Charter, n.Charter.NextSwap(1, 5, 6, 1))))
	sealed, quiet := must(health.Seal(swapped, reports)), must(health.Seal(swapped, [][]byte{reportWith(n, 0), reportWith(n, 0)}))
	if len(sealed) != len(quiet) || bytes.Contains(sealed, []byte("disk_full")) {
		t.Errorf("alarms show: %d bytes with them, and %d without", len(sealed), len(quiet))
	}
	for id, region := range n.Regions {
		for node, keys := range region.Nodes {
			opened, err := health.Open(swapped, keys.CargoSecrets(), sealed)
			if isPresent := id != 1 || node != 5 && node != 7; isPresent != (err == nil) || isPresent && !slices.EqualFunc(opened, reports, bytes.Equal) {
				t.Errorf("node %d of region %d opens %d reports: %v", node, id, len(opened), err)
			}
		}
	}
	secrets := n.Regions[2].Nodes[1].CargoSecrets()
	for i := range sealed {
		damaged := slices.Clone(sealed)
		damaged[i] ^= 1
		if opened, err := health.Open(swapped, secrets, damaged); err == nil && !slices.EqualFunc(opened, reports, bytes.Equal) {
			t.Fatalf("a change to byte %d changes the reports", i)
		}
		if _, err := health.Open(swapped, secrets, sealed[:i]); err == nil {
			t.Fatalf("the first %d bytes open", i)
		}
	}
}

func TestAReportOfTooManyAlarmsKeepsItsFirstAndNoBitOfItCanChange(t *testing.T) {
	n, board := chartertest.New("full", 1), new(health.Board)
	raw := reportWith(n, 1000)
	for bit := range 8 * len(raw) {
		changed := slices.Clone(raw)
		changed[bit/8] ^= 1 << (bit % 8)
		if _, err := board.Take(n.Charter, dawn, changed); !errors.Is(err, health.ErrForged) {
			t.Fatalf("with bit %d changed: %v", bit, err)
		}
	}
	must(board.Take(n.Charter, dawn, raw))
	if alarms := board.Held(n.Charter)[0].Alarms; len(raw) > health.MaxBytes || len(alarms) < 16 || alarms[0].Code != "disk_full_0" {
		t.Errorf("%d bytes hold %v", len(raw), alarms)
	}
}

func TestNothingIsSignedOrSealedBeforeTheSwitch(t *testing.T) {
	n := chartertest.New("early", 1)
	n.Charter.Level = charter.Level3
	_, signing := health.Sign(n.Charter, health.Report{Region: 1, Node: 1, Made: dawn}, n.Regions[1].Nodes[1])
	if _, sealing := health.Seal(n.Charter, nil); !errors.Is(signing, health.ErrTooEarly) || !errors.Is(sealing, health.ErrTooEarly) {
		t.Error(signing, sealing)
	}
}
