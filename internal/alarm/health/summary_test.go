package health_test

import (
	"fmt"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/alarm/health"
)

const minute charter.Time = 60_000

func fiveWith(codes ...string) []health.Condition {
	nodes := slices.Repeat([]health.Condition{{Ready: true}}, 5)
	nodes[1].Alarms, nodes[3].Alarms = codes, codes
	return nodes
}

func TestAReportIsDueOnAChangeOrAfterAnHourAndAlarmsKeepTheirAge(t *testing.T) {
	var last health.Report
	for _, step := range []struct {
		minutes charter.Time
		nodes   []health.Condition
		want    string // Empty if none is due.
	}{
		{0, fiveWith(), "5 ready:"},
		{59, fiveWith(), ""},
		{60, fiveWith(), "5 ready:"},
		{61, fiveWith("disk_filling"), "5 ready: disk_filling@61"},
		{62, fiveWith("disk_filling"), ""},
		{63, fiveWith("disk_filling")[:4], "4 ready: node_down@63 disk_filling@61"},
		{64, fiveWith("disk_filling")[:3], "3 ready: region_at_risk@64 disk_filling@61"},
		{65, []health.Condition{{}}, "0 ready: region_down@65"},
		{9000, fiveWith("clock_wrong"), "5 ready: clock_wrong@9000"},
		{66, fiveWith("clock_wrong"), "5 ready: clock_wrong@66"},
	} {
		var got string
		if next, due := health.Next(last, step.nodes, dawn+step.minutes*minute); due {
			last, got = next, fmt.Sprint(next.Ready, " ready:")
			for _, raised := range next.Alarms {
				got += fmt.Sprintf(" %s@%d", raised.Code, (raised.Since-dawn)/minute)
			}
		}
		if got != step.want {
			t.Errorf("at minute %d the report is %q, not %q", step.minutes, got, step.want)
		}
	}
}

func TestARegionIsSilentUntilItReportsAndAgainADayLater(t *testing.T) {
	network, board := chartertest.New("silence", 2), new(health.Board)
	expect := func(now charter.Time, want string) {
		t.Helper()
		if got := fmt.Sprint(board.Describe(network.Charter, now).Regions[1].Alarms); got != want {
			t.Errorf("the alarms are %s, not %s", got, want)
		}
	}
	expect(dawn, "[{region_silent today 0}]")
	raw, _ := health.Sign(network.Charter, health.Report{Region: 2, Node: 1, Made: dawn, Alarms: []health.Alarm{{Code: "disk_filling", Since: 7}}}, network.Regions[2].Nodes[1])
	if _, err := board.Take(network.Charter, dawn, raw); err != nil {
		t.Fatal(err)
	}
	const day = 24 * 60 * minute
	expect(dawn+day, "[{disk_filling soon 7}]")
	expect(dawn+day+1, fmt.Sprintf("[{region_silent today %d} {disk_filling soon 7}]", dawn+day))
}

// BenchmarkTwoHundredRegions measures a load's sealing, and taking reports that are new and that are known.
func BenchmarkTwoHundredRegions(b *testing.B) {
	network := chartertest.New("many", 200)
	var reports [][]byte
	for id, region := range network.Regions {
		raw, _ := health.Sign(network.Charter, health.Report{Region: id, Node: 1, Made: dawn, Alarms: []health.Alarm{{Code: "disk_filling", Since: dawn}}}, region.Nodes[1])
		reports = append(reports, raw)
	}
	takeAll := func(board *health.Board) {
		for _, raw := range reports {
			if _, err := board.Take(network.Charter, dawn, raw); err != nil {
				b.Fatal(err)
			}
		}
	}
	b.Run("seal", func(b *testing.B) {
		for b.Loop() {
			sealed, _ := health.Seal(network.Charter, reports)
			b.ReportMetric(float64(len(sealed)), "B-sealed")
		}
	})
	b.Run("new", func(b *testing.B) {
		for b.Loop() {
			takeAll(new(health.Board))
		}
		b.ReportMetric(float64(len(reports[0])), "B-report")
	})
	b.Run("known", func(b *testing.B) {
		board := new(health.Board)
		takeAll(board)
		for b.Loop() {
			takeAll(board)
		}
	})
}
