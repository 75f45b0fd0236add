package order

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// An Interval is the length of a mandate's periods. They follow the calendar in UTC, and a week begins on Monday.
type Interval uint8

// The intervals. Their numbers are on the wire.
const (
	Day Interval = iota + 1
	Week
	Month
	Quarter
	Year
)

var intervals = []string{Day: "day", Week: "week", Month: "month", Quarter: "quarter", Year: "year"}

func (i Interval) valid() bool { return Day <= i && i <= Year }

func (i Interval) String() string {
	if !i.valid() {
		return fmt.Sprintf("interval_%d", uint8(i))
	}
	return intervals[i]
}

// MarshalText writes day, week, month, quarter or year.
func (i Interval) MarshalText() ([]byte, error) { return []byte(i.String()), nil }

// UnmarshalText reads what MarshalText wrote.
func (i *Interval) UnmarshalText(text []byte) error {
	found := slices.Index(intervals, string(text))
	if found < int(Day) {
		return fmt.Errorf("%q is not day, week, month, quarter or year", text)
	}
	*i = Interval(found)
	return nil
}

// A Period is one day, week, month, quarter or year.
type Period struct {
	Every Interval
	// Number counts such periods from the one that holds 1 January 1970, which is 0.
	Number uint32
}

const (
	dayMillis = 24 * 60 * 60 * 1000
	// epochWeekday is how many days after a Monday 1970 began.
	epochWeekday = 3
)

var monthsIn = [...]int{Month: 1, Quarter: 3, Year: 12}

// At returns the period that holds a time.
func (i Interval) At(t charter.Time) Period {
	switch days := uint32(t / dayMillis); i {
	case Day:
		return Period{i, days}
	case Week:
		return Period{i, (days + epochWeekday) / 7}
	}
	year, month, _ := time.UnixMilli(int64(t)).UTC().Date()
	return Period{i, uint32(((year-1970)*12 + int(month) - 1) / monthsIn[i])}
}

// Start returns the period's first instant.
func (p Period) Start() charter.Time {
	switch number := charter.Time(p.Number); p.Every {
	case Day:
		return number * dayMillis
	case Week:
		return (number*7 - epochWeekday) * dayMillis
	}
	return charter.Time(time.Date(1970, time.Month(1+int(p.Number)*monthsIn[p.Every]), 1, 0, 0, 0, 0, time.UTC).UnixMilli())
}

// End returns the first instant of the next period.
func (p Period) End() charter.Time { return Period{p.Every, p.Number + 1}.Start() }

// String gives 2027-01-31, 2027-W04, 2027-01, 2027-Q1 or 2027.
func (p Period) String() string {
	if !p.Every.valid() {
		return ""
	}
	start := time.UnixMilli(int64(p.Start())).UTC()
	switch p.Every {
	case Day:
		return start.Format(time.DateOnly)
	case Week:
		year, week := start.ISOWeek()
		return fmt.Sprintf("%d-W%02d", year, week)
	case Month:
		return start.Format("2006-01")
	case Quarter:
		return fmt.Sprintf("%d-Q%d", start.Year(), (start.Month()+2)/3)
	}
	return start.Format("2006")
}

// ParsePeriod reads what [Period.String] wrote.
func ParsePeriod(text string) (Period, error) {
	var year, part, day int
	text = strings.ToUpper(text)
	scans := func(format string, into ...any) bool { _, err := fmt.Sscanf(text, format, into...); return err == nil }
	at := func(every Interval, month, day int) Period {
		return every.At(charter.Time(max(time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC).UnixMilli(), 0)))
	}
	var period Period
	switch {
	case scans("%4d-%2d-%2d", &year, &part, &day):
		period = at(Day, part, day)
	case scans("%4d-W%2d", &year, &part):
		period = at(Week, 1, 4+7*(part-1)) // The first week is the one with 4 January.
	case scans("%4d-%2d", &year, &part):
		period = at(Month, part, 1)
	case scans("%4d-Q%1d", &year, &part):
		period = at(Quarter, 3*part, 1)
	case scans("%4d", &year):
		period = at(Year, 1, 1)
	}
	if text == "" || period.String() != text {
		return Period{}, fmt.Errorf("%q is no period: write a month as 2027-01, or else 2027-01-31, 2027-W04, 2027-Q1 or 2027", text)
	}
	return period, nil
}

// MarshalText is String.
func (p Period) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText is ParsePeriod.
func (p *Period) UnmarshalText(text []byte) (err error) {
	*p, err = ParsePeriod(string(text))
	return err
}

func readInterval(r *wire.Reader) Interval {
	every := Interval(r.Byte())
	if !every.valid() {
		r.Fail("an interval is from %d to %d", Day, Year)
		return Day
	}
	return every
}

func readPeriod(r *wire.Reader) Period {
	period := Period{Every: readInterval(r), Number: r.Uint32()}
	if period.Number > period.Every.At(lastTime).Number {
		r.Fail("a period is after the year 9999")
	}
	return period
}
