package sheet

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	iso "golang.org/x/text/currency"
)

// A heading over figures is believed only if each of its words is known, since any other may change what they are.
var (
	numberingWords = strings.Fields("number num no nr id code")
	// labelWords leave a memo or a name what it is.
	labelWords = strings.Fields("s of or and our your the full staff payment payroll payslip invoice order bank transaction transfer customer ref text optional")
	// moneyWords leave an amount the sum to pay.
	moneyWords = strings.Fields(`s of in to for per all the this be net nett netto gross total basic base final take home due owed owing paid payable
		after tax deductions payment payout transfer credit invoice top up earned bonus overtime holiday staff employee worker member
		monthly weekly fortnightly month week period january february march april may june july august september october november december
		jan feb mar apr jun jul aug sep sept oct nov dec`)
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
	bracketed = regexp.MustCompile(`[(\[].*`)
	// headingPart matches a word, a number or a sign. A capital begins a new word.
	headingPart = regexp.MustCompile(`\p{Lu}?\p{Ll}+|\pL+|\d+|\p{Sc}|%`)
	// unit matches such a part if it names a currency, a fraction or a multiple of one, or a measure of work.
	unit = regexp.MustCompile(`(?i)^(\p{Sc}|%|1?000?|` + currencyName + `|pence|[øö]re|paise|minor|k|hrs|qty|quantity|(cent|percent|thousand|million|hour|day|rate)s?)$`)
	// calendar matches a heading of dates.
	calendar = regexp.MustCompile(`(?i)^(pay\pL*\PL+)?(date|period|week|month|year)$`)
)

// checkHeadsMoney fails if a heading may say that its figures are in another unit, or are no money: "Cents", "Amount (yen)", "Pay grade".
func (t Table) checkHeadsMoney(header Row, at int, amount Column) error {
	if t.Currency == "" {
		return nil
	}
	heading := header.cell(at)
	words := wordsOf(heading)
	if !slices.ContainsFunc(words, amount.isCalled) { // It may be in another language, so only its brackets and units can be judged.
		words = wordsOf(bracketed.FindString(heading))
	}
	if strange := cmp.Or(t.otherUnit(heading), amount.strangeWord(words, moneyWords, wordsOf(t.Currency))); strange != "" {
		return fmt.Errorf("line %d: the heading %.40q says %q, so its figures may not be sums of %s. If they are, head them %q",
			header.Line, heading, strange, t.Currency, amount.Name)
	}
	return nil
}

func (t Table) otherUnit(heading string) string {
	for _, part := range headingPart.FindAllString(heading, -1) {
		if !strings.EqualFold(part, t.Currency) && (unit.MatchString(part) || isCurrencyCode(part)) {
			return part
		}
	}
	return calendar.FindString(heading)
}

// isCurrencyCode passes over "all" and "top", which are codes too.
func isCurrencyCode(word string) bool {
	_, err := iso.ParseISO(word)
	return err == nil && !slices.Contains(moneyWords, strings.ToLower(word))
}
