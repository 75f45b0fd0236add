package sheet

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	iso "golang.org/x/text/currency"
)

// A memo's heading over figures is believed only if each of its words is known, since any other may make them the amounts.
var (
	numberingWords = strings.Fields("number num no nr id code")
	// labelWords leave a memo or a name what it is.
	labelWords = strings.Fields("s of or and our your the full staff payment payroll payslip invoice order bank transaction transfer customer ref text optional")
)

// strangeWord returns the first of some words that is neither the column's nor in a list, if any.
func (c Column) strangeWord(words []string, lists ...[]string) string {
	known := slices.Concat(lists...)
	for _, word := range words {
		if !c.isCalled(word) && !slices.Contains(known, word) {
			return word
		}
	}
	return ""
}

var (
	// headingPart matches a word, a number or a sign.
	headingPart = regexp.MustCompile(`\pL+|\d+|\p{Sc}|%`)
	// unit matches such a part if it names a currency, a fraction or a multiple of one, or a measure of work.
	unit = regexp.MustCompile(`(?i)^(\p{Sc}|%|1?000?|` + currencyName + `|pence|[øö]re|paise|minor|k|hrs|qty|quantity|(cent|percent|thousand|million|hour|day|rate)s?)$`)
	// calendar matches a heading of dates.
	calendar = regexp.MustCompile(`(?i)^(pay\pL*\PL+)?(date|period|week|month|year)$`)
)

// checkHeadsMoney fails if a heading names any unit but the table's currency: "Cents", "Hours", "Amount (000s)".
func (t Table) checkHeadsMoney(header Row, at int, amount Column) error {
	if t.Currency == "" {
		return nil
	}
	heading := header.cell(at)
	if other := t.otherUnit(heading); other != "" {
		return fmt.Errorf("line %d: the heading %.40q says %q, so its figures may not be sums of %s. If they are, head them %q",
			header.Line, heading, other, t.Currency, amount.Name)
	}
	return nil
}

func (t Table) otherUnit(heading string) string {
	for _, part := range headingPart.FindAllString(heading, -1) {
		if !strings.EqualFold(part, t.Currency) && (unit.MatchString(part) || isCurrencyCode(part, heading)) {
			return part
		}
	}
	return calendar.FindString(heading)
}

// isCurrencyCode wants capitals or brackets, since "all" and "top" are codes too.
func isCurrencyCode(word, heading string) bool {
	code, err := iso.ParseISO(word)
	return err == nil && (code.String() == word || strings.Contains(heading, "("+word+")"))
}
