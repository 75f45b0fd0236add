package sheet

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A heading over figures is believed only if each of its words is known, since any other may change what they are.
var (
	numberingWords = strings.Fields("number num no nr id code")
	// labelWords leave a memo or a name what it is.
	labelWords = strings.Fields("s of or and our your the full staff payment payroll payslip invoice order bank transaction transfer customer ref text optional")
	// moneyWords leave an amount the sum to pay.
	moneyWords = strings.Fields(`s of in to for the this be net nett gross total basic base final take home due owed owing paid payable
		payment payout transfer credit earned bonus overtime staff employee worker member monthly weekly fortnightly
		january february march april may june july august september october november december jan feb mar apr jun jul aug sep sept oct nov dec`)

	bracketed = regexp.MustCompile(`[(\[].*`)
	// unitSign matches a unit that is no word: a currency's sign, a percentage, or thousands.
	unitSign = regexp.MustCompile(`\p{Sc}|%|\b1?000?\b`)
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

// checkHeadsMoney fails if a heading may say that its figures are in another unit, or are no money: "Amount (cents)", "Pay period".
// Of one in another language, only what is in brackets can be judged.
func (t Table) checkHeadsMoney(header Row, at int, amount Column) error {
	if t.Currency == "" {
		return nil
	}
	heading := header.cell(at)
	words := wordsOf(heading)
	if !slices.ContainsFunc(words, amount.isCalled) {
		words = wordsOf(bracketed.FindString(heading))
	}
	if strange := cmp.Or(unitSign.FindString(heading), amount.strangeWord(words, moneyWords, wordsOf(t.Currency))); strange != "" {
		return fmt.Errorf("line %d: the heading %.40q says %q, so its figures may not be sums of %s. If they are, head them %q",
			header.Line, heading, strange, t.Currency, amount.Name)
	}
	return nil
}
