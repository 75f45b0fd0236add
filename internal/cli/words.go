package cli

import (
	"bytes"
	"fmt"
	"sort"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
)

func (s *session) money(amount charter.Amount) string { return s.charter.Currency.Format(amount) }

func (s *session) parseAmount(text string) (charter.Amount, error) {
	amount, err := s.charter.Currency.Parse(text)
	if err != nil {
		return 0, usagef("%v", err)
	}
	return amount, nil
}

const newRegions = `"islandline charter" lists the regions, and "islandline charter --update" learns of new ones`

func (s *session) parseRegion(name string) (*charter.Region, error) {
	if err := s.readCharter(); err != nil {
		return nil, err
	}
	if strings.EqualFold(name, s.Region) {
		s.given.heed("region")
	}
	region := s.charter.RegionNamed(name)
	if region == nil {
		return nil, usagef("the charter has no region %q", name).hinting(newRegions)
	}
	return region, nil
}

func (s *session) regionName(id charter.RegionID) string {
	if region := s.charter.Region(id); region != nil {
		return region.Name
	}
	return fmt.Sprint("region ", id)
}

// A moment is a flag's date or time. It is never relative, so that running a
// command again makes the same order.
type moment struct {
	start time.Time
	// end is where the next day begins, or the next second. It is zero for a time with a fraction.
	end   time.Time
	isDay bool
}

func (m *moment) UnmarshalText(text []byte) (err error) {
	*m = moment{}
	if date, err := time.Parse(time.DateOnly, string(text)); err == nil {
		*m = moment{start: startOfDay(date, time.Local), end: startOfDay(date.AddDate(0, 0, 1), time.Local), isDay: true}
	} else if m.start, err = time.Parse(time.RFC3339, string(text)); err != nil {
		return fmt.Errorf("%q is neither a date such as 2031-05-17 nor a time such as 2031-05-17T09:30:00Z", text)
	} else if !bytes.ContainsAny(text, ".,") {
		m.end = m.start.Add(time.Second)
	}
	if m.start.UnixMilli() <= 0 {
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

// after returns the first millisecond after a period that the moment ends, or zero.
func (m moment) after() charter.Time {
	switch {
	case m.start.IsZero():
		return 0
	case m.end.IsZero():
		return m.first() + 1
	}
	return charter.TimeOf(m.end)
}

// first and last return the moment's first and last millisecond, or zero.
func (m moment) first() charter.Time {
	if m.start.IsZero() {
		return 0
	}
	return charter.TimeOf(m.start)
}

func (m moment) last() charter.Time {
	if m.isDay {
		return charter.TimeOf(m.end) - 1
	}
	return m.first()
}

func when(t charter.Time) string { return t.UTC().Local().Format("2006-01-02 15:04") }

// ago says roughly how long before now something was.
func ago(then, now charter.Time) string {
	switch age := time.Duration(max(now-then, 0)) * time.Millisecond; {
	case then == 0:
		return "never"
	case age < 2*time.Minute:
		return fmt.Sprintf("%.0f s ago", age.Seconds())
	case age < 2*time.Hour:
		return fmt.Sprintf("%.0f min ago", age.Minutes())
	case age < 48*time.Hour:
		return fmt.Sprintf("%.0f h ago", age.Hours())
	default:
		return fmt.Sprintf("%.0f days ago", age.Hours()/24)
	}
}

func count[Number int | uint64](n Number, thing string) string {
	if n == 1 {
		return "1 " + thing
	}
	return fmt.Sprintf("%d %ss", n, thing)
}

func size(bytes uint64) string {
	if bytes < 1<<20 {
		return fmt.Sprintf("%.0f KiB", float64(bytes)/(1<<10))
	} else if bytes < 1<<30 {
		return fmt.Sprintf("%.1f MiB", float64(bytes)/(1<<20))
	}
	return fmt.Sprintf("%.1f GiB", float64(bytes)/(1<<30))
}
