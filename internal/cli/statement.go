package cli

import (
	"bytes"
	"cmp"
	"compress/flate"
	"encoding/json"
	"fmt"
	"io"
	"os"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/statement"
)

type statementCommand struct {
	From   office.Moment `placeholder:"DATE" help:"The first day. Default: the account's first."`
	To     office.Moment `placeholder:"DATE" help:"The last day. Default: today."`
	Format string        `enum:"csv,hledger,camt.053" default:"csv" help:"csv, hledger or camt.053."`

	// NoOpening has no gain to measure. It is off since a journal that is read by itself needs its opening balance.
	// Use it for every import but the first. See journal/files-that-people-save.md.
	NoOpening bool `help:"Leave out the opening balance, for \"hledger import\" into books that have the period before."`
	// Currency has no gain to measure. It is off since only the bookkeeper knows which code her books can spare.
	// Use it for a reader that refuses the charter's. See journal/bugs/camt-statements-misled-their-readers.md.
	Currency string `placeholder:"CODE" help:"For camt.053: an ISO 4217 code to write in place of the network's own. Amounts are not converted."`
}

func (c statementCommand) Run(s *session) error {
	member, err := s.keys.Member()
	if err := cmp.Or(err, c.check(s)); err != nil {
		return err
	}
	return c.write(s, member)
}

func (c statementCommand) check(s *session) error {
	if until := c.To.After(); until != 0 && until <= c.From.First() {
		return failure.Usagef("--to is before --from")
	}
	switch {
	case s.JSON && c.Format != "csv":
		return failure.Usagef("give --json or --format, and not both")
	case c.NoOpening && c.Format != "hledger":
		return failure.Usagef("--no-opening is for --format hledger")
	case c.Currency != "" && c.Format != "camt.053":
		return failure.Usagef("--currency is for --format camt.053")
	}
	return nil
}

// write prints nothing until the statement is whole, since programs import as much of one as there is.
// It waits in memory, packed, so that no copy is left on a disk.
func (c statementCommand) write(s *session, member *keyring.Actor) error {
	var packed bytes.Buffer
	packer, _ := flate.NewWriter(&packed, flate.BestSpeed) // Only the level can be wrong.
	if err := cmp.Or(c.compose(s, member, packer), packer.Close()); err != nil {
		return err
	}
	written, err := io.Copy(s.stdout, flate.NewReader(&packed))
	if err != nil {
		unwrite(s.stdout, written)
	}
	return err
}

// unwrite takes back the last bytes that were written, if they went to a file, as when its disk has filled.
func unwrite(w io.Writer, count int64) {
	switch to := w.(type) {
	case *checkedWriter:
		unwrite(to.to, count)
	case *os.File:
		if start, err := to.Seek(-count, io.SeekCurrent); err == nil && count > 0 {
			to.Truncate(start)
		}
	}
}

func (c statementCommand) compose(s *session, member *keyring.Actor, out io.Writer) (err error) {
	query := client.HistoryQuery{From: c.From.First(), Until: c.To.After()}
	lines := s.statements.AllLines(member, query, &err)
	switch {
	case s.JSON:
		for line := range lines {
			json.NewEncoder(out).Encode(line)
		}
	case c.Format == "csv":
		statement.WriteCSV(out, s.Charter.Currency, s.statements.AsShown(lines))
	case c.Format == "camt.053":
		err = s.statements.WriteCamt(out, member, query, c.Currency)
	default:
		var unasked error
		written := statement.WriteJournal(out, s.Charter.Currency, s.keys.AddressOf(member), s.statements.AsShown(lines), s.statements.OwnExports(member, &unasked), !c.NoOpening)
		err = cmp.Or(err, unasked)
		if err == nil && query.From != 0 && !c.NoOpening {
			fmt.Fprintln(s.Stderr, "hint:", importHint)
			if !written {
				err = s.statements.WriteQuietPeriod(out, member, query.From)
			}
		}
	}
	return err
}

// importHint is needed because hledger works out a file's opening balance before it looks at the books.
const importHint = `for "hledger import" into books that have the period before, add --no-opening`
