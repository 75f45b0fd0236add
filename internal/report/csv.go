package report

import (
	"bufio"
	"encoding/csv"
	"io"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sheet"
)

// A csvFile writes rows as a spreadsheet reads them.
type csvFile struct {
	out      *csv.Writer
	currency charter.Currency
	cells    []string
}

func newCSV(w io.Writer, currency charter.Currency, columns []string) *csvFile {
	buffer := bufio.NewWriterSize(w, 1<<16) // It keeps the first error for later writes.
	buffer.WriteString("\uFEFF")            // Excel reads UTF-8 only after a byte order mark.
	file := &csvFile{out: csv.NewWriter(buffer), currency: currency, cells: make([]string, len(columns))}
	file.out.Write(columns)
	return file
}

// add takes a [table]'s row.
func (f *csvFile) add(row ...any) error {
	for column, value := range row {
		switch value := value.(type) {
		case charter.Amount:
			f.cells[column] = f.currency.Number(value)
		case text:
			f.cells[column] = sheet.TextCell(string(value))
		case string:
			f.cells[column] = value
		}
	}
	return f.out.Write(f.cells)
}

func (f *csvFile) flush() error {
	f.out.Flush()
	return f.out.Error()
}
