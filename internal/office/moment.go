package office

import (
	"bytes"
	"fmt"
	"sort"
	"time"

	"kestrelsound.coop/islandline/charter"
)

// A Moment is a flag's date or time. It is never relative, so that running a
// command again makes the same order.
type Moment struct {
	Start time.Time
	// end is where the next day begins, or the next second. It is zero for a time with a fraction.
	end   time.Time
	IsDay bool
}

func (m *Moment) UnmarshalText(text []byte) (err error) {
	*m = Moment{}
	if date, err := time.Parse(time.DateOnly, string(text)); err == nil {
		*m = Moment{Start: startOfDay(date, time.Local), end: startOfDay(date.AddDate(0, 0, 1), time.Local), IsDay: true}
	} else if m.Start, err = time.Parse(time.RFC3339, string(text)); err != nil {
		return fmt.Errorf("%q is neither a date such as 2031-05-17 nor a time such as 2031-05-17T09:30:00Z", text)
	} else if !bytes.ContainsAny(text, ".,") {
		m.end = m.Start.Add(time.Second)
	}
	if m.Start.UnixMilli() <= 0 {
		return fmt.Errorf("%q is too long ago", text)
	}
	return nil
}

// startOfDay returns when a date, given as its midnight in UTC, begins in a zone. Where summer
// time begins or ends at midnight, the day has no 00:00 or has two, so the clock is searched.
func startOfDay(date time.Time, zone *time.Location) time.Time {
	const daySeconds = 24 * 60 * 60
	earliest := date.Unix() - daySeconds
	at := func(seconds int) time.Time { return time.Unix(earliest+int64(seconds), 0).In(zone) }
	return at(sort.Search(2*daySeconds, func(seconds int) bool {
		_, offset := at(seconds).Zone()
		return at(seconds).Unix()+int64(offset) >= date.Unix()
	}))
}

// In returns the same date in another zone. A time has its own offset.
func (m Moment) In(zone *time.Location) Moment {
	if m.IsDay {
		date := time.Date(m.Start.Year(), m.Start.Month(), m.Start.Day(), 0, 0, 0, 0, time.UTC)
		m.Start, m.end = startOfDay(date, zone), startOfDay(date.AddDate(0, 0, 1), zone)
	}
	return m
}

// After returns the first millisecond after a period that the moment ends, or zero.
func (m Moment) After() charter.Time {
	switch {
	case m.Start.IsZero():
		return 0
	case m.end.IsZero():
		return m.First() + 1
	}
	return charter.TimeOf(m.end)
}

// First and last return the moment's first and last millisecond, or zero.
func (m Moment) First() charter.Time {
	if m.Start.IsZero() {
		return 0
	}
	return charter.TimeOf(m.Start)
}

func (m Moment) Last() charter.Time {
	if m.IsDay {
		return charter.TimeOf(m.end) - 1
	}
	return m.First()
}
