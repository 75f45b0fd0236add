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

// readRows reads a CSV file in which # starts a comment, and pads each row to
// the most columns.
func readRows(path string, fewest, most int) (rows []row, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, usagef("%v", err)
	}
	text := strings.TrimPrefix(string(content), "\uFEFF") // Spreadsheets begin with a byte order mark.
	lines := strings.Split(text, "\n")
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

// restOfAmount matches what may have followed the comma in 1,250.00 or 12,50.
var restOfAmount = regexp.MustCompile(`^\d[\d.]*(\s|[A-Za-z]|$)`)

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
