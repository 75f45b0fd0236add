package tables

import (
	"bytes"
	"encoding/csv"

	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sheet"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// Create writes a new CSV file that only its owner can read, and that is safe to open in a spreadsheet.
func Create(path string, rows [][]string) error {
	for _, row := range rows {
		for i, cell := range row {
			row[i] = sheet.TextCell(cell)
		}
	}
	text := bytes.NewBufferString("\ufeff") // Otherwise Excel misreads accents.
	if err := csv.NewWriter(text).WriteAll(rows); err != nil {
		return err
	}
	if err := durable.CreateFile(path, text.Bytes(), 0o600); err != nil {
		return failure.Usagef("%v", err).Hinting("name a new file, and run it again")
	}
	return nil
}
