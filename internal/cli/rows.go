package cli

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"regexp"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/internal/home"
)

// A table describes a kind of file that people save from a spreadsheet or type.
type table struct {
	// columns are in the order that they have in a file with no header. The first names somebody.
	columns []column
	// required is how many of the first columns every row must fill.
	required int
	// names reports whether a cell is a sound value for the first column.
	names func(cell string) bool
}

// A row is one record of such a file.
type row struct {
	line  int
	cells []string
	// afterComma is set for each cell that is unquoted and follows a comma, and so may be the rest of a number.
	afterComma []bool
}

func (r row) cell(at int) string {
	if at < 0 || at >= len(r.cells) {
		return ""
	}
	return r.cells[at]
}

func filled(cell string) bool { return cell != "" }

// maxTableBytes has room for ten times the members of a region of 45,000.
const maxTableBytes = 64 << 20

// readTable returns at least one row, each with a cell for every column. It says which lines it took for titles.
func (s *session) readTable(path string, t table) ([]row, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, usagef("%v", err)
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxTableBytes+1))
	if err != nil {
		return nil, usagef("%v", err)
	} else if len(content) > maxTableBytes {
		return nil, usagef("%s is larger than %s", path, size(maxTableBytes))
	}
	titles, rows, err := t.parse(content)
	if err != nil {
		return nil, usagef("%s, %v", path, err)
	}
	for _, title := range titles {
		fmt.Fprintf(s.stderr, "%s, line %d is taken for a title or header: %.80q\n", path, title.line, strings.TrimSpace(strings.Join(title.cells, " ")))
	}
	if len(rows) == 0 {
		return nil, usagef("%s has no rows of %s", path, t.describe())
	}
	return rows, nil
}

func (t table) parse(content []byte) (titles, rows []row, err error) {
	text, err := home.DecodeText(content)
	if err != nil {
		return nil, nil, err
	}
	records, err := splitRecords(string(text), t.separatorOf(string(text)), math.MaxInt)
	if err != nil {
		return nil, nil, err
	}
	first, places, err := t.layout(records)
	if err != nil {
		return nil, nil, err
	}
	for _, record := range records[first:] {
		cells, err := t.pick(record, places)
		if err != nil {
			return nil, nil, fmt.Errorf("line %d: %w", record.line, err)
		}
		rows = append(rows, row{line: record.line, cells: cells})
	}
	return records[:first], rows, nil
}

// separatorOf returns the separator under which the most rows name somebody. No address
// or key holds a separator, so what memos and amounts hold cannot mislead it.
func (t table) separatorOf(text string) rune {
	const sample = 100
	best, most := ',', 0
	for _, separator := range ",;\t|" {
		records, _ := splitRecords(text, separator, sample) // The error comes again if this one is chosen.
		score := 0
		for _, record := range records {
			if slices.ContainsFunc(record.cells, func(cell string) bool { return wholeName.MatchString(cell) || t.names(cell) }) {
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

// splitRecords returns the records that hold anything, up to a limit, or those before an error.
func splitRecords(text string, separator rune, limit int) (records []row, err error) {
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		if strings.HasPrefix(line, "#") && !comment.MatchString(line) {
			return nil, fmt.Errorf("line %d: %.20q may be a spreadsheet's error. Mend the row, or if it is a comment, put a space after the #", i+1, line)
		}
	}
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.Comment, reader.FieldsPerRecord = separator, '#', -1
	reader.TrimLeadingSpace = separator != '\t'
	for len(records) < limit {
		cells, err := reader.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return records, fmt.Errorf("line %d: a quotation mark is not closed, or is inside a cell and not doubled", bad.StartLine)
		} else if err != nil {
			break
		}
		record := row{cells: cells}
		record.line, _ = reader.FieldPos(0)
		for i := range cells {
			cells[i] = strings.TrimSpace(cells[i])
			line, column := reader.FieldPos(i)
			record.afterComma = append(record.afterComma, separator == ',' && !strings.HasPrefix(lines[line-1][min(column-1, len(lines[line-1])):], `"`))
		}
		if slices.ContainsFunc(cells, filled) {
			records = append(records, record)
		}
	}
	return records, nil
}

// pick returns a record's cells in the table's order, given the place of each column.
func (t table) pick(record row, places []int) (cells []string, err error) {
	for i, column := range t.columns {
		cell := record.cell(places[i])
		if cell == "" && i < t.required {
			return nil, fmt.Errorf("it has no %s; a row is %s, with commas, semicolons or tabs between", column.name, t.describe())
		}
		if column.isAmount {
			if err := record.checkAmountIsWhole(places[i]); err != nil {
				return nil, err
			}
		}
		cells = append(cells, cell)
	}
	for at, cell := range record.cells {
		if cell != "" && !slices.Contains(places, at) {
			return nil, fmt.Errorf("%.40q, in column %d, is one cell too many; a row is %s, and a cell with a comma in it needs quotes", cell, at+1, t.describe())
		}
	}
	return cells, nil
}

var (
	// restOfAmount matches what may have followed the comma in 1,250.00 or 12,50: any digit, but for
	// a year and its month, since no amount has four digits after a comma and then a hyphen and a digit.
	restOfAmount = regexp.MustCompile(`^(\d{1,3}(\D|$)|\d{4}([^-]|-\D|-?$))`)
	// endOfAmount matches decimals, or a currency's code, which nothing more can follow.
	endOfAmount = regexp.MustCompile(`([.,]\d{1,2}|\pL)$`)
)

// checkAmountIsWhole fails if a comma within an amount may have made its rest
// the next cell, and left a smaller amount that looks sound.
func (r row) checkAmountIsWhole(at int) error {
	amount, note := r.cell(at), r.cell(at+1)
	if restOfAmount.MatchString(note) && r.afterComma[at+1] && !endOfAmount.MatchString(amount) {
		return fmt.Errorf("%q may be one amount with a comma in it. Leave the comma out, or if %q is a note, put it in quotes or give the amount its decimals",
			amount+","+note, note)
	}
	return nil
}
