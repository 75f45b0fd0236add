package sheet

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

const (
	// currency is any short word, a sign, or one of the commonest longer names.
	currency     = `(\pL{1,3}\.?|\pL{0,3}\p{Sc}|` + currencyName + `)`
	currencyName = `(?i:\pLshs\.?|rand|naira|kron[eo]r|(euro|dollar|pound|shilling|peso|rupee|franc)s?)`
)

var (
	// anyFigure matches what may be an amount, or as well an invoice's number.
	anyFigure = regexp.MustCompile(`^` + currency + `?\pZ?\p{Nd}[\p{Nd}\pZ.,'’]*(` + currency + `|/?[-=])?$`)
	// noAmount matches some of that which is no money: a date, a leading zero, or a short word that is known to be no currency.
	noAmount = regexp.MustCompile(`(?i)^(0\d|\d\d?\.\d\d?\.\d)|\b(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec|q|w|wk|uke|day|inv|ref|no|nr|po|job|lot|h|hrs?|kg)(\b|\d)`)
	// decimalFigure matches what is written as money or hours are.
	decimalFigure = regexp.MustCompile(`^[-+]?(\pL{1,3}\.?|\p{Sc})?\pZ?\p{Nd}+([\pZ.,'’]\p{Nd}{3})*[.,]\p{Nd}{1,2}\pZ?(\pL{1,3}|\p{Sc})?$`)
)

// checkAmountIsClear fails if the amounts may be in another column than the one that would be paid.
func (t Table) checkAmountIsClear(header Row, records []Row, places []int) error {
	amount := t.amountColumn()
	switch {
	case amount < 0:
		return nil
	case header.Cells == nil:
		return t.checkNoRivalFigures(records, places)
	case slices.ContainsFunc(places[len(t.Columns):], func(unused int) bool { return unused < places[amount] }):
		return cmp.Or(checkRowsFillHeader(header, records), checkRowsAreNotShifted(records, places[amount], places[amount+1]))
	}
	return nil
}

// checkNoRivalFigures is for a file with no header, in which hours may stand where the amount should, and a total beside them.
func (t Table) checkNoRivalFigures(records []Row, places []int) error {
	amount := t.amountColumn()
	for other := amount + 1; other < len(t.Columns); other++ {
		paid, rival := places[amount], places[other]
		isOfFigures := isMostlyFigures(records, rival)
		for _, record := range records {
			cell := record.cell(rival)
			if seemsMoney := decimalFigure.MatchString(cell) || isOfFigures && isFigure(cell); seemsMoney && !record.isQuotedNote(rival, paid) {
				return fmt.Errorf("line %d: both %s and %s may be the %s. Keep one and head it %[4]q, or if the second is the %[5]s, head that %[5]q too",
					record.Line, nameColumn(record, paid), nameColumn(record, rival), t.Columns[amount].Name, t.Columns[other].Name)
			}
		}
	}
	return nil
}

// checkRowsFillHeader is for figures that are passed over. A comma within one would move another into the amount's place.
func checkRowsFillHeader(header Row, records []Row) error {
	for _, record := range records {
		if record.width != header.width && slices.Contains(record.afterComma, true) {
			return fmt.Errorf("line %d: it has %d cells and the header has %d, so its amount may be out of place. A cell with a comma in it needs quotes",
				record.Line, record.width, header.width)
		}
	}
	return nil
}

// checkRowsAreNotShifted is for a row that has such a comma, and fills the header only because it leaves out its last cell.
// Its amount then stands where words are expected.
func checkRowsAreNotShifted(records []Row, at, memo int) error {
	if at+1 != memo && isMostlyFigures(records, at+1) {
		return nil
	}
	for _, record := range records {
		for i := 1; i < at && isFigure(record.cell(at+1)); i++ {
			if both := record.cell(i-1) + "," + record.cell(i); record.afterComma[i-1] && record.afterComma[i] && splitAmount.MatchString(both) {
				return fmt.Errorf("line %d: %q may be one figure with a comma in it, which would put the amount out of place. Leave the comma out, or if they are two, put one in quotes", record.Line, both)
			}
		}
	}
	return nil
}

func isFigure(cell string) bool { return anyFigure.MatchString(cell) && !noAmount.MatchString(cell) }

// isMostlyFigures reports whether at least half of a column's filled cells are figures.
func isMostlyFigures(records []Row, at int) bool {
	var figures, words int
	for _, record := range records {
		if cell := record.cell(at); isFigure(cell) {
			figures++
		} else if cell != "" {
			words++
		}
	}
	return figures > 0 && figures >= words
}

func nameColumn(record Row, at int) string {
	return fmt.Sprintf("column %d (%.40s)", at+1, record.cell(at))
}

// isQuotedNote reports whether a cell has quotes that it does not need, beside an amount that has none.
func (r Row) isQuotedNote(at, amount int) bool {
	return r.cell(amount) != "" && r.afterComma[amount] && !r.afterComma[at] && !strings.Contains(r.Cells[at], ",")
}

var (
	// restOfAmount matches what may have followed the comma in 1,250.00 or 12,50: any digit, but for
	// a year and its month, since no amount has four digits after a comma and then a hyphen and a digit.
	restOfAmount = regexp.MustCompile(`^(\p{Nd}{1,3}(\P{Nd}|$)|\p{Nd}{4}([^-]|-\P{Nd}|-?$))`)
	// endOfAmount matches decimals, or a currency's code, which nothing more can follow.
	endOfAmount = regexp.MustCompile(`([.,]\p{Nd}{1,2}|\pL)$`)
)

// checkAmountIsWhole fails if a comma within an amount may have made its rest
// the next cell, and left a smaller amount that looks sound.
func (r Row) checkAmountIsWhole(at int) error {
	amount, note := r.cell(at), r.cell(at+1)
	if restOfAmount.MatchString(note) && r.afterComma[at+1] && !endOfAmount.MatchString(amount) {
		return fmt.Errorf("%q may be one amount with a comma in it. Leave the comma out, or if %q is a note, put it in quotes or give the amount its decimals",
			amount+","+note, note)
	}
	return nil
}

// splitAmount matches two cells that are also one amount: 1,250.00 or 1250,50.
var splitAmount = regexp.MustCompile(`^` + currency + `?\pZ?(\p{Nd}{1,3},\p{Nd}{3}(\.\p{Nd}*)?|\p{Nd}[\p{Nd}.\pZ]*,\p{Nd}{2})\pZ?` + currency + `?$`)

var numberingWords = strings.Fields("number num no nr id code")

// checkAmountBeginsInPlace fails if a row may have left out the cell before its amount, and a comma in that has filled it.
func (r Row) checkAmountBeginsInPlace(header Row, at int) error {
	before, heading := r.cell(at-1), header.cell(at-1)
	if header.Cells == nil || before == "" || r.cell(at) == "" || !r.afterComma[at-1] || !r.afterComma[at] || !strings.ContainsFunc(before, unicode.IsDigit) {
		return nil
	}
	both := before + "," + r.cell(at)
	if !isFigure(before) || !splitAmount.MatchString(both) || slices.ContainsFunc(wordsOf(heading), func(word string) bool { return slices.Contains(numberingWords, word) }) {
		return nil
	}
	return fmt.Errorf("%q may be one amount with a comma in it. Leave the comma out, or if %q is no part of it, add \"number\" to the heading %q", both, before, heading)
}
