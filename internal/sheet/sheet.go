// Package sheet reads the text and the tables that people save from a spreadsheet, or type.
package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
)

// A Table describes a kind of file that people save from a spreadsheet or type.
type Table struct {
	// Columns are in the order that they have in a file with no header. The first names somebody.
	Columns []Column
	// Required is how many of the first columns every row must fill.
	Required int
	// Names reports whether a cell is a sound value for the first column.
	Names func(cell string) bool
	// AmountHeading is the heading of the amounts, if a person has named it. Other columns are then passed over.
	// Otherwise only the amount column's own name is believed, since any other word may change what its figures are.
	AmountHeading string
	// StandsAlone, if set, reports whether a cell cannot be a part of an amount, though it has digits.
	// Only [Table.ReadHeaded] asks, and only of a row that has as many cells as the header.
	StandsAlone func(cell string) bool
}

// A Row is one record of such a file.
type Row struct {
	Line  int
	Cells []string
	// width counts the cells that it was written with, though Cells leaves out the empty ones at its end.
	width int
	// afterComma is set for each cell that is unquoted and follows a comma, and so may be the rest of a number.
	afterComma []bool
	// runsOn is set if a cell in quotes takes in some of the next line.
	runsOn bool
}

func (r Row) cell(at int) string {
	if at < 0 || at >= len(r.Cells) {
		return ""
	}
	return r.Cells[at]
}

// Text returns a title as it was written, near enough.
func (r Row) Text() string { return strings.TrimSpace(strings.Join(r.Cells, " ")) }

func filled(cell string) bool { return cell != "" }

// Parse returns the lines that it took for titles, and at least one row, each with a cell for every column.
func (t Table) Parse(content []byte) (titles, rows []Row, err error) {
	decoded, err := DecodeText(content)
	if err != nil {
		return nil, nil, err
	}
	text := string(decoded)
	if err := checkComments(text); err != nil {
		return nil, nil, err
	}
	separator := t.separatorOf(text)
	records, err := splitRecords(text, separator, '#', math.MaxInt)
	if err != nil {
		return nil, nil, err
	}
	first, header, places, err := t.layout(records)
	if err != nil {
		return nil, nil, err
	}
	if places[0] > 0 {
		if err := t.checkNoCommentIsARow(text, separator); err != nil {
			return nil, nil, err
		}
	}
	for _, record := range records[first:] {
		cells, err := t.pick(header, record, places)
		if err != nil {
			return nil, nil, fmt.Errorf("line %d: %w", record.Line, err)
		}
		rows = append(rows, Row{Line: record.Line, Cells: cells})
	}
	if len(rows) == 0 {
		return nil, nil, fmt.Errorf("there are no rows of %s", t.describe())
	}
	if err := t.checkAmountIsClear(header, records[first:], places); err != nil {
		return nil, nil, err
	}
	return records[:first], rows, nil
}

func (t Table) isName(cell string) bool { return wholeName.MatchString(cell) || t.Names(cell) }

const separators = ",;\t|"

// separatorOf returns the separator under which the most rows name somebody. No address
// or key holds a separator, so what memos and amounts hold cannot mislead it.
func (t Table) separatorOf(text string) rune {
	const sample = 100
	best, most := ',', 0
	for _, separator := range separators {
		records, _ := splitRecords(text, separator, '#', sample) // The error comes again if this one is chosen.
		score := 0
		for _, record := range records {
			if slices.ContainsFunc(record.Cells, t.isName) {
				score++
			}
		}
		if score > most {
			best, most = separator, score
		}
	}
	return best
}

// comment matches a line of # alone, or of # and then a space. Anything else that begins
// with # may be a spreadsheet's error, such as #N/A, where somebody's address should be.
var comment = regexp.MustCompile(`^#([ \t].*|[,;]*)$`)

func checkComments(text string) error {
	number := 0
	for line := range strings.SplitSeq(text, "\n") {
		number++
		if strings.HasPrefix(line, "#") && !comment.MatchString(line) {
			return fmt.Errorf("line %d: %.20q may be a spreadsheet's error. Mend the row, or if it is a comment, put a space after the #", number, line)
		}
	}
	return nil
}

// checkNoCommentIsARow is for a file whose rows begin with free text, which may be "# 42 Ann Berg".
func (t Table) checkNoCommentIsARow(text string, separator rune) error {
	namesSomebody := func(cell string) bool { return t.isName(strings.Trim(cell, `" `)) }
	number := 0
	for line := range strings.SplitSeq(text, "\n") {
		number++
		if strings.HasPrefix(line, "#") && slices.ContainsFunc(strings.Split(line, string(separator))[1:], namesSomebody) {
			return fmt.Errorf("line %d: %.20q may be a row or a comment. Delete the # if it is a row, and otherwise the line", number, line)
		}
	}
	return nil
}

var formulaError = regexp.MustCompile(`^#(N/A|[A-Z/0]+[!?]|#+)$`)

// pick returns a record's cells in the table's order, given the place of each column, and then those of any that are passed over.
// Every row of every kind of file passes through it.
func (t Table) pick(header, record Row, places []int) (cells []string, err error) {
	if record.runsOn {
		return nil, errors.New("a quotation mark opens a cell that takes in the next line. If it is a ditto mark, write the words out; otherwise put the cell on one line")
	}
	cells = make([]string, 0, len(t.Columns))
	for i, column := range t.Columns {
		cell := record.cell(places[i])
		if column.IsCode {
			cell = strings.TrimPrefix(cell, "'") // See [TextCell].
		}
		if cell == "" && i < t.Required {
			return nil, fmt.Errorf("it has no %s; a row is %s, with commas, semicolons or tabs between", column.Name, t.describe())
		}
		if strings.HasPrefix(cell, "#") && formulaError.MatchString(cell) {
			return nil, fmt.Errorf("%.20q, in column %d, is a spreadsheet's error", cell, places[i]+1)
		}
		if column.IsAmount {
			if err := cmp.Or(record.checkAmountIsWhole(places[i]), record.checkAmountBeginsInPlace(header, places[i])); err != nil {
				return nil, err
			}
		}
		cells = append(cells, cell)
	}
	for at, cell := range record.Cells {
		if cell != "" && !slices.Contains(places, at) {
			return nil, fmt.Errorf("%.40q, in column %d, is one cell too many; a row is %s, and a cell with a comma in it needs quotes", cell, at+1, t.describe())
		}
	}
	return cells, nil
}
