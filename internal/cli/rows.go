package cli

import (
	"fmt"
	"io"
	"os"

	"kestrelsound.coop/islandline/internal/sheet"
)

// maxTableBytes has room for ten times the members of a region of 45,000.
const maxTableBytes = 64 << 20

// readTable returns at least one row, each with a cell for every column. It says which lines it took for titles.
func (s *session) readTable(path string, t sheet.Table) ([]sheet.Row, error) {
	content, err := readTableFile(path)
	if err != nil {
		return nil, err
	}
	titles, rows, err := t.Parse(content)
	if err != nil {
		return nil, usagef("%s, %v", path, err)
	}
	s.tellTitles(path, titles)
	return rows, nil
}

func readTableFile(path string) ([]byte, error) {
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
	return content, nil
}

func (s *session) tellTitles(path string, titles []sheet.Row) {
	for _, title := range titles {
		fmt.Fprintf(s.stderr, "%s, line %d is taken for a title or header: %.80q\n", path, title.Line, title.Text())
	}
}

func (s *session) amountsTable() sheet.Table {
	return sheet.Amounts(func(cell string) bool {
		_, err := s.parseAddress(cell)
		return err == nil
	})
}

func (s *session) membersTable() sheet.Table {
	columns := []sheet.Column{{Name: "key", Words: []string{"pubkey", "publickey"}}, {Name: "name", Words: []string{"member"}}}
	return sheet.Table{Columns: columns, Required: 1, Names: func(cell string) bool {
		_, err := s.parsePublicKey(cell)
		return err == nil
	}}
}
