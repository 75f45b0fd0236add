package sheet

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"kestrelsound.coop/islandline/internal/plain"
)

// A row or a cell takes far more memory than its text, so these bound what a file of very short ones takes.
const (
	// mostRows is for a file of up to 16 MiB. A longer one may have a row for each leastRowBytes.
	mostRows, leastRowBytes = 1 << 20, 16
	// mostCellsInARow is on average, and leaves out the empty ones at its end.
	mostCellsInARow = 8
	mostRowBytes    = 2 << 20
)

// splitRecords returns the records that hold anything, up to a limit, or those before an error.
func splitRecords(text string, separator, comment rune, limit int) (records []Row, err error) {
	source := &io.LimitedReader{R: strings.NewReader(text)}
	reader := csv.NewReader(source)
	reader.Comma, reader.Comment, reader.FieldsPerRecord, reader.ReuseRecord = separator, comment, -1, true
	reader.TrimLeadingSpace = separator != '\t'
	lines := lineCursor{rest: text, number: 1}
	room, kept := max(mostRows, len(text)/leastRowBytes), 0
	for len(records) < limit {
		source.N = mostRowBytes
		cells, err := reader.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return records, fmt.Errorf("line %d: a quotation mark is not closed, or is inside a cell and not doubled", bad.StartLine)
		} else if source.N == 0 {
			return records, fmt.Errorf("line %d: the next row does not end within %d MiB", lines.number, mostRowBytes>>20)
		} else if err != nil {
			break
		}
		record := recordOf(cells, reader, &lines)
		if len(record.Cells) == 0 {
			continue
		}
		if kept += len(record.Cells); len(records) == room || kept > room*mostCellsInARow {
			return records, fmt.Errorf("line %d: a file of this size may have %d rows, and %d cells. Delete the rows and columns that are not needed", record.Line, room, room*mostCellsInARow)
		}
		records = append(records, record)
	}
	return records, nil
}

// recordOf keeps the cells that a reader has just read, up to the last that is filled.
func recordOf(cells []string, reader *csv.Reader, lines *lineCursor) Row {
	record := Row{width: len(cells)}
	record.Line, _ = reader.FieldPos(0)
	used := 0
	for i, cell := range cells {
		record.runsOn = record.runsOn || strings.Contains(strings.TrimRightFunc(cell, unicode.IsSpace), "\n")
		if cells[i] = plain.Visible(cell); cells[i] != "" {
			used = i + 1
		}
	}
	record.Cells, record.afterComma = slices.Clone(cells[:used]), make([]bool, used)
	for i := range used {
		record.afterComma[i] = reader.Comma == ',' && !strings.HasPrefix(lines.from(reader.FieldPos(i)), `"`)
	}
	return record
}

// A lineCursor goes forward through a text.
type lineCursor struct {
	rest   string
	number int // of the line that rest begins with
}

func (c *lineCursor) from(line, column int) string {
	for ; c.number < line; c.number++ {
		_, c.rest, _ = strings.Cut(c.rest, "\n")
	}
	return c.rest[min(column-1, len(c.rest)):]
}
