package payroll

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const monthWord = `jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|nov(ember)?|dec(ember)?`

var (
	// periodLabel matches what withPeriod adds.
	periodLabel = regexp.MustCompile(`\[[^[]*\]$`)
	// periodWords match a period as plainMemo writes it: "march", "week 12", "2031 5" or "7 may". A bare number may be an invoice's.
	// Every reading is kept, since 1/8/2031 is in January in some countries, and in August in others.
	periodWords = []*regexp.Regexp{
		regexp.MustCompile(`\b((?<month>` + monthWord + `)|(week|wk|w) ?(?<week>\d\d?)|month ?(?<month>\d\d?)|(fortnight|quarter|q|period) ?(?<term>\d\d?))( (?<year>20\d\d))?\b`),
		regexp.MustCompile(`\b(?<year>20\d\d) (w(?<week>\d\d?)|(?<month>1[0-2]|\d)( (?<day>[12]?\d|3[01]))?)\b`),
		regexp.MustCompile(`\b((?<day>[12]?\d|3[01]) )?(?<month>1[0-2]|\d) (?<year>20\d\d)\b`),
		regexp.MustCompile(`\b(?<month>1[0-2]|\d) (?<day>[12]?\d|3[01]) (?<year>20\d\d)\b`),
		regexp.MustCompile(`\b((?<day>[12]?\d|3[01])(st|nd|rd|th)? (of )?(?<month>` + monthWord + `)|(?<month>` + monthWord + `) (?<day>[12]?\d|3[01])(st|nd|rd|th)?)\b`),
	}
	// notADay matches a number that could pass for one: the year of "May-31", as a spreadsheet writes a month, or the hours of "May, 20 hours".
	notADay = regexp.MustCompile(`(?i)\b(?<month>` + monthWord + `)-\d\d\b|\d+([.,]\d+)? ?(hour|hr|day)s?\b`)
	// extraMonth matches the yearly bonus that many countries pay, which is for no time in the calendar.
	extraMonth = regexp.MustCompile(`\b(13th|thirteenth) month\b`)

	monthNames = strings.Fields("jan feb mar apr may jun jul aug sep oct nov dec")
)

// withPeriod brackets the period, so that the row is still known if its file is run again without one.
func withPeriod(memo, period string) string {
	if period = strings.Trim(period, " []"); period != "" {
		memo += " [" + period + "]"
	}
	return strings.TrimSpace(memo)
}

type unit int

const (
	year unit = iota
	term
	month
	week
	day
	units
)

var unitNames = []string{year: "year", term: "term", month: "month", week: "week", day: "day"}

// A period is such as week 12. A day's number is 100 times its month's, and then its own.
type period struct {
	unit   unit
	number int
}

func periodsIn(text string) (periods []period) {
	plain := plainMemo(notADay.ReplaceAllString(text, "${month}"))
	for _, words := range periodWords {
		for _, groups := range words.FindAllStringSubmatch(plain, -1) {
			var numbers [units]int
			for i, name := range words.SubexpNames() {
				if name != "" && groups[i] != "" {
					numbers[slices.Index(unitNames, name)] = asNumber(groups[i])
				}
			}
			if numbers[day] != 0 {
				numbers[day] += 100 * numbers[month]
			}
			for u := range units {
				if numbers[u] != 0 {
					periods = append(periods, period{u, numbers[u]})
				}
			}
		}
	}
	if extraMonth.MatchString(plain) {
		periods = append(periods, period{month, 13}, period{week, 54})
	}
	return periods
}

func asNumber(word string) int {
	if number, err := strconv.Atoi(word); err == nil {
		return number
	}
	return 1 + slices.Index(monthNames, word[:3])
}

// A dating is all that a payroll says of when it is for.
type dating struct {
	label   string // the period that it was given when it was run
	memos   []*wording
	periods map[period]bool
	// These count its rows: all, those that name any period, and those that name one in each unit.
	rows, dated int
	naming      [units]int
}

func datingOf(label string, memos []*wording) dating {
	d := dating{label: label, memos: memos, periods: map[period]bool{}, rows: len(memos)}
	for _, memo := range memos {
		d.dated += min(len(memo.periods), 1)
		var named [units]bool
		for _, p := range memo.periods {
			d.periods[p] = true
			if !named[p.unit] {
				named[p.unit] = true
				d.naming[p.unit]++
			}
		}
	}
	return d
}

// shares reports whether both name one period in a unit.
func (d dating) shares(earlier dating, u unit) bool {
	for p := range earlier.periods {
		if p.unit == u && d.periods[p] {
			return true
		}
	}
	return false
}

// partlyDiffers does not hold for a memo that has only gained a period, as "May, paid in June" has.
func (d dating) partlyDiffers(earlier dating) bool {
	return d.goesBeyond(earlier) && earlier.goesBeyond(d) || d.hasRowOutside(earlier) || earlier.hasRowOutside(d)
}

func (d dating) hasRowOutside(other dating) bool {
	return slices.ContainsFunc(d.memos, func(memo *wording) bool { return other.differs(datingOf("", []*wording{memo})) })
}

// goesBeyond reports whether it names a period that the other lacks, in a unit that both use.
func (d dating) goesBeyond(other dating) bool {
	for p := range d.periods {
		if other.naming[p.unit] > 0 && !other.periods[p] {
			return true
		}
	}
	return false
}

// differsIn holds for the months of May and June, and for no unit of May and week 20.
func (d dating) differsIn(earlier dating, u unit) bool {
	return d.naming[u] > 0 && earlier.naming[u] > 0 && !d.shares(earlier, u)
}

func (d dating) differs(earlier dating) bool {
	return inSomeUnit(func(u unit) bool { return d.differsIn(earlier, u) })
}

// isDatedIn reports whether the memos speak for the whole payroll. Up to half may name no period, as a standing allowance
// beside each week's wages does. A day is too often an invoice's to speak for another row.
func (d dating) isDatedIn(u unit) bool {
	return d.naming[u] == d.rows || u != day && d.naming[u] == d.dated && 2*d.dated >= d.rows
}

// mayBeApartFrom also holds if a payroll has a period, and nothing puts the earlier one in it.
func (d dating) mayBeApartFrom(earlier dating) bool {
	return d.differs(earlier) || inSomeUnit(d.isDatedIn) && !d.respells(earlier)
}

// isApartFrom reports whether the payer has said that a payroll is for another period than an earlier one.
func (d dating) isApartFrom(earlier dating) bool {
	switch {
	case d.label == "":
		return inSomeUnit(func(u unit) bool { return d.differsIn(earlier, u) && d.isDatedIn(u) && earlier.isDatedIn(u) })
	case earlier.label == "":
		return earlier.dated == 0 || !meaningOf(d.label).respells(earlier)
	}
	return d.label != earlier.label && !meaningOf(d.label).respells(meaningOf(earlier.label))
}

// meaningOf is empty for a label that has other words too, as "may bonus" has.
func meaningOf(label string) dating {
	rest := []byte(label)
	for _, words := range periodWords {
		for _, span := range words.FindAllStringIndex(label, -1) {
			clear(rest[span[0]:span[1]])
		}
	}
	if strings.Trim(string(rest), "\x00 ") != "" {
		return dating{}
	}
	return datingOf("", []*wording{{periods: periodsIn(label)}})
}

// respells holds for "Jan" and "2031-01".
func (d dating) respells(earlier dating) bool {
	return !d.differs(earlier) && inSomeUnit(func(u unit) bool { return u != year && d.shares(earlier, u) })
}

func inSomeUnit(holds func(unit) bool) bool {
	return slices.ContainsFunc([]unit{year, term, month, week, day}, holds)
}
