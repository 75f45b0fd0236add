package office

import (
	"errors"
	"testing"
	"time"
	_ "time/tzdata"
)

// Where summer time begins at midnight a day has no 00:00, and where it ends at one, it has two.
func TestADayBeginsAtItsFirstSecondInAnyZone(t *testing.T) {
	for _, c := range []struct{ zone, date, start string }{
		{"Europe/London", "2030-04-01", "2030-04-01T00:00:00+01:00"},
		{"Pacific/Kiritimati", "2030-04-01", "2030-04-01T00:00:00+14:00"},
		{"America/Havana", "2024-03-10", "2024-03-10T01:00:00-04:00"},
		{"America/Havana", "2024-03-11", "2024-03-11T00:00:00-04:00"},
		{"America/Havana", "2024-11-03", "2024-11-03T00:00:00-04:00"},
		{"America/Santiago", "2024-09-08", "2024-09-08T01:00:00-03:00"},
	} {
		zone, err := time.LoadLocation(c.zone)
		if err != nil {
			t.Fatal(err)
		}
		date, _ := time.Parse(time.DateOnly, c.date)
		if start := startOfDay(date, zone).Format(time.RFC3339); start != c.start {
			t.Errorf("in %s, %s begins at %s and not %s", c.zone, c.date, c.start, start)
		}
	}
}

func TestOnePeriodEndsWhereTheNextBegins(t *testing.T) {
	for to, from := range map[string]string{
		"2030-03-31":               "2030-04-01",
		"2030-03-31T23:59:59Z":     "2030-04-01T00:00:00Z",
		"2030-03-31T23:59:59.000Z": "2030-03-31T23:59:59.001Z",
	} {
		var last, next Moment
		if err := errors.Join(last.UnmarshalText([]byte(to)), next.UnmarshalText([]byte(from))); err != nil {
			t.Fatal(err)
		}
		if last.After() != next.First() {
			t.Errorf("--to %s ends %d ms before --from %s begins", to, next.First()-last.After(), from)
		}
	}
}
