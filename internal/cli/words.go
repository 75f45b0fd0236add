package cli

import (
	"fmt"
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
	isDay bool
}

func (m *moment) UnmarshalText(text []byte) (err error) {
	if m.start, err = time.ParseInLocation(time.DateOnly, string(text), time.Local); err == nil {
		m.isDay = true
	} else if m.start, err = time.Parse(time.RFC3339, string(text)); err != nil {
		return fmt.Errorf("%q is neither a date such as 2031-05-17 nor a time such as 2031-05-17T09:30:00Z", text)
	}
	if m.start.UnixMilli() <= 0 {
		return fmt.Errorf("%q is too long ago", text)
	}
	return nil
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
		return charter.TimeOf(m.start.AddDate(0, 0, 1)) - 1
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
