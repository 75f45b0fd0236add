// Package tables reads the spreadsheets that commands are given: of members, payrolls and corrections.
package tables

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/sheet"
	"kestrelsound.coop/islandline/internal/sheet/payroll"
)

// Tables takes the name of a held key wherever a row wants an address or a key.
type Tables struct {
	*office.Office
	keys *keyring.Keyring
}

// NewTables reads nothing yet.
func NewTables(o *office.Office, keys *keyring.Keyring) *Tables {
	return &Tables{Office: o, keys: keys}
}

// maxTableBytes has room for ten times the members of a region of 45,000.
const maxTableBytes = 64 << 20

// ReadTable returns at least one row, each with a cell for every column. It says which lines it took for titles.
func (tb *Tables) ReadTable(path string, t sheet.Table) ([]sheet.Row, error) {
	content, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	titles, rows, err := t.Parse(content)
	if err != nil {
		return nil, failure.Usagef("%s, %v", path, err)
	}
	tb.tellTitles(path, titles)
	return rows, nil
}

// ReadFile returns a table's bytes.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, failure.Usagef("%v", err)
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxTableBytes+1))
	if err != nil {
		return nil, failure.Usagef("%v", err)
	} else if len(content) > maxTableBytes {
		return nil, failure.Usagef("%s is larger than %s", path, describe.Size(maxTableBytes))
	}
	return content, nil
}

func (tb *Tables) tellTitles(path string, titles []sheet.Row) {
	for _, title := range titles {
		fmt.Fprintf(tb.Stderr, "%s, line %d is taken for a title or header: %.80q\n", path, title.Line, title.Text())
	}
}

func (tb *Tables) AmountsTable() sheet.Table {
	return sheet.Amounts(func(cell string) bool {
		_, err := tb.keys.ParseAddress(cell)
		return err == nil
	})
}

func (tb *Tables) membersTable() sheet.Table {
	columns := []sheet.Column{{Name: "key", Words: []string{"pubkey", "publickey"}}, {Name: "name", Words: []string{"member"}}}
	return sheet.Table{Columns: columns, Required: 1, Names: func(cell string) bool {
		_, err := tb.keys.ParsePublicKey(cell)
		return err == nil
	}}
}

func (tb *Tables) ReadPayroll(path, amountHeading, name string) (*payroll.Payroll, error) {
	content, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	wages, err := payroll.Read(tb.Ctx, payroll.File{Content: content, AmountHeading: amountHeading}, name, tb.Charter, tb.keys.ParseAddress)
	if err != nil {
		f := failure.Usagef("%s, %s Nothing was paid.", path, failure.Sentence(strings.ReplaceAll(err.Error(), "\n", "\n  ")))
		if _, is := errors.AsType[sheet.UnnamedAmounts](err); is {
			f.Hinting("name the column of the sums to pay, in %s, with --amount-column HEADING; any that a payroll does not use are then passed over", tb.Charter.Currency.Code)
		}
		return nil, f
	}
	tb.tellTitles(path, wages.Titles)
	return wages, nil
}
