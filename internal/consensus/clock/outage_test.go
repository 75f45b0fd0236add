package clock

import "testing"

func TestAnOutageIsToldFromClocksThatWereSet(t *testing.T) {
	const day, today = 86_400_000, 20_000 * 86_400_000
	last := Stamp{Date: today, Elapsed: day, Set: true}
	atStart := Stamp{Date: today - day, Set: true}
	for name, c := range map[string]struct{ started, elapsed, clocks, want int64 }{
		"an idle region":                         {today - day, 10_000, today + 10_000, 0},
		"every node was off":                     {today + 7*day, 100, today + 7*day + 100, 7 * day},
		"the leader ran alone":                   {today - day, 7 * day, today + 7*day, 7 * day},
		"the leader ran alone, and clocks wiped": {today - day, 7 * day, 0, 7 * day},
		"running clocks were set ahead":          {today - day, 100, today + 400*day, 0},
		"wiped clocks were set right":            {0, 100, today + 7*day, 7 * day},
	} {
		next := last.Next(c.elapsed, Readings{Clocks: []int64{c.clocks, c.clocks, c.clocks}, Majority: 3})
		if got := last.OutageUntil(next, atStart.StartedBy(c.started)); got != c.want {
			t.Errorf("%s: the outage is %d, want %d", name, got, c.want)
		}
	}
}
