package clock

import "testing"

func TestAnOutageIsToldFromClocksThatWereSet(t *testing.T) {
	const day, today = 86_400_000, 20_000 * 86_400_000
	last := Stamp{Date: today, Elapsed: day, Set: true}
	three := func(clock int64) Readings { return Readings{Clocks: []int64{clock, clock, clock}, Majority: 3} }
	for name, c := range map[string]struct{ atStart, elapsed, clocks, want int64 }{
		"an idle region":                         {today, 10_000, today + 10_000, 0},
		"every node was off":                     {today + 7*day, 100, today + 7*day + 100, 7*day + 100},
		"off, and then the leader ran alone":     {today + day, day, today + 2*day, 2 * day},
		"the leader ran alone":                   {today, 7 * day, today + 7*day, 7 * day},
		"the leader ran alone, and clocks wiped": {today, 7 * day, 0, 7 * day},
		"running clocks were set ahead":          {today, 100, today + 400*day, 0},
		"wiped clocks were set right":            {0, 100, today + 7*day, 7 * day},
	} {
		next := last.Next(c.elapsed, three(c.clocks))
		if got := last.OutageUntil(next, last.BorneOut(three(c.atStart))); got != c.want {
			t.Errorf("%s: the outage is %d, want %d", name, got, c.want)
		}
	}
}
