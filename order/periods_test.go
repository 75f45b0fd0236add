package order_test

import (
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func TestPeriodsTileTheCalendarAndReadAsTheyAreWritten(t *testing.T) {
	for every := order.Day; every <= order.Year; every++ {
		for number := range uint32(1500) {
			p := order.Period{Every: every, Number: number + 1}
			read, err := order.ParsePeriod(p.String())
			if read != p || err != nil || every.At(p.Start()) != p || every.At(p.End()-1) != p || every.At(p.End()) == p {
				t.Fatalf("%s runs from %d to %d, and reads as %s: %v", p, p.Start(), p.End(), read, err)
			}
		}
	}
	sunday := charter.TimeOf(time.Date(2027, 1, 3, 23, 59, 59, 0, time.UTC))
	for every, want := range map[order.Interval]string{order.Day: "2027-01-03", order.Week: "2026-W53", order.Month: "2027-01", order.Quarter: "2027-Q1", order.Year: "2027"} {
		if got := every.At(sunday).String(); got != want {
			t.Errorf("the %s is %s, want %s", every, got, want)
		}
	}
}

func TestAPeriodThatIsNotInTheCalendarIsRefused(t *testing.T) {
	for _, text := range []string{"", "May", "2027-13", "2027-00", "2027-1", "2027-02-30", "2027-W53", "2027-W00", "2027-Q5", "27", "1969", "2027-01 ", "2027/01", "-001"} {
		if period, err := order.ParsePeriod(text); err == nil {
			t.Errorf("%q reads as %s", text, period)
		}
	}
}
