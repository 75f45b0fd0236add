package sheet

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
)

// mostTitles bounds the search for a header.
const mostTitles = 100

const noComments = 0

// ReadHeaded is Parse for a table whose columns could be taken for one another, so that its file must have a header.
// It passes each row to take, even one that has a fault, and returns the header and the titles above it.
// No line is a comment, since a number may be written "# 42".
func (t Table) ReadHeaded(content []byte, take func(row Row, fault error)) (titles []Row, err error) {
	decoded, err := DecodeText(content)
	if err != nil {
		return nil, err
	}
	text := string(decoded)
	separator, at, err := t.findHeader(text)
	if err != nil {
		return nil, err
	}
	records, err := splitRecords(text, separator, noComments, math.MaxInt)
	if err != nil {
		return nil, err
	}
	places, err := t.placesByHeader(records[at], records[at+1:])
	if err != nil {
		return nil, err
	} else if at+1 == len(records) {
		return nil, fmt.Errorf("there are no rows of %s", t.describe())
	}
	for i, record := range records {
		if t.StandsAlone != nil && record.width == records[at].width {
			t.markLoneCells(record, places)
		}
		record.runsOn = record.runsOn && t.takesInARow(record, separator)
		cells, fault := t.pick(records[at], record, places)
		// Sorting a sheet can leave rows above its header.
		if i == at || i < at && (!t.Names(record.cell(places[0])) || record.cell(places[1]) == "") {
			titles = append(titles, record)
			continue
		}
		if fault != nil {
			cells = []string{record.cell(places[0])}
		}
		take(Row{Line: record.Line, Cells: cells}, fault)
	}
	return titles, nil
}

// takesInARow tells a ditto mark, which opens a cell that swallows the next row, from an address of several lines.
func (t Table) takesInARow(record Row, separator rune) bool {
	return slices.ContainsFunc(record.Cells, func(cell string) bool {
		return slices.ContainsFunc(strings.Split(cell, "\n"), func(line string) bool { return strings.Count(line, string(separator)) >= t.Required })
	})
}

// Heads reports whether one of the lines that [Table.ReadHeaded] returned is a header that names a column.
func (t Table) Heads(titles []Row, name string) bool {
	at := slices.IndexFunc(titles, t.headsAllRequired)
	return at >= 0 && slices.ContainsFunc(titles[at].Cells, func(cell string) bool {
		column := t.headed(cell)
		return column >= 0 && t.Columns[column].Name == name
	})
}

func (t Table) headsAllRequired(record Row) bool {
	for i, column := range t.Columns[:t.Required] {
		heads := func(cell string) bool {
			return column.IsAmount && t.headsAmounts(cell) || !column.IsAmount && t.headed(cell) == i
		}
		if !slices.ContainsFunc(record.Cells, heads) {
			return false
		}
	}
	return true
}

// markLoneCells treats as quoted each cell that is beside an amount and cannot be a part of it.
func (t Table) markLoneCells(record Row, places []int) {
	at := places[t.amountColumn()]
	for _, beside := range []int{at - 1, at + 1} {
		if cell := record.cell(beside); cell != "" && t.StandsAlone(cell) {
			record.afterComma[beside] = false
		}
	}
}

func (t Table) findHeader(text string) (separator rune, at int, err error) {
	for _, separator := range separators {
		records, unreadable := splitRecords(text, separator, noComments, mostTitles)
		if at := slices.IndexFunc(records, t.headsAllRequired); at >= 0 {
			return separator, at, nil
		} else if separator == ',' {
			err = unreadable
		}
	}
	return 0, 0, cmp.Or(err, fmt.Errorf("line 1: it must begin with a header that has these words for its columns: %s", t.describe()))
}
