package cli

import (
	"encoding/csv"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
)

// A row is one record of a CSV file.
type row struct {
	line  int
	cells []string
	// lastQuoted is set if the last cell that the file gave was in quotes.
	lastQuoted bool
}

// comment matches a line of # alone, or of # and then a space. Anything else that begins
// with # may be a spreadsheet's error, such as #N/A, where somebody's address should be.
var comment = regexp.MustCompile(`^#([ \t].*)?\r?$`)

// readRows reads a CSV file that may have comments, and pads each row to the most columns.
func readRows(path string, fewest, most int) (rows []row, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, usagef("%v", err)
	}
	text := strings.TrimPrefix(string(content), "\uFEFF") // Spreadsheets begin with a byte order mark.
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		if strings.HasPrefix(line, "#") && !comment.MatchString(line) {
			return nil, usagef("%s, line %d: %.20q may be a spreadsheet's error. Mend the row, or if it is a comment, put a space after the #",
				path, i+1, line)
		}
	}
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comment = '#'
	reader.FieldsPerRecord = -1
	reader.TrimLeadingSpace = true
	for {
		cells, err := reader.Read()
		switch {
		case err == io.EOF:
			return rows, nil
		case err != nil:
			return nil, usagef("%s: %v", path, err)
		}
		line, column := reader.FieldPos(len(cells) - 1)
		if len(cells) < fewest || len(cells) > most {
			return nil, usagef("%s, line %d: it has %s and should have %d or %d, with commas between",
				path, line, count(len(cells), "column"), fewest, most)
		}
		rows = append(rows, row{
			line:       line,
			cells:      append(cells, make([]string, most-len(cells))...),
			lastQuoted: strings.HasPrefix(lines[line-1][column-1:], `"`),
		})
	}
}

// restOfAmount matches what may have followed the comma in 1,250.00 or 12,50: any digit, but for
// a year and its month, since no amount has four digits after a comma and then a hyphen and a digit.
var restOfAmount = regexp.MustCompile(`^\pZ*(\d{1,3}(\D|$)|\d{4}([^-]|-\D|-?$))`)

// checkAmountIsWhole is for a row of address, amount and note. A comma within the
// amount would make its rest the note, and leave a smaller amount that looks sound.
func (r row) checkAmountIsWhole() error {
	amount := r.cells[1]
	note := r.cells[2]
	if restOfAmount.MatchString(note) && !r.lastQuoted {
		return fmt.Errorf("%q may be one amount with a comma in it. Leave the comma out, or if %q is a note, put it in quotes",
			amount+","+note, note)
	}
	return nil
}
