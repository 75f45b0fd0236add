// Package collection reads a payee's spreadsheet of rent, dues or fees, and finds how each row stands under its mandate.
// The command line and the pages both use it. It keeps no state, and nothing depends on it to charge only once: the ledger does that.
package collection

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sheet"
	"kestrelsound.coop/islandline/order"
)

// A File is one period's charges, under mandates of one name.
type File struct {
	Name   string
	Period order.Period
	Titles []sheet.Row
	Rows   []Row
	// Present is the period that it was when the rows were last assessed. Only that can be collected.
	Present order.Period

	typed   string // the name, as the payee gave it
	network *charter.Charter
	payee   charter.Address
	rowOf   map[charter.AccountID]int
}

// A Row is one payer's charge.
type Row struct {
	Line   int            `json:"line"`
	From   string         `json:"from"`
	Name   string         `json:"name,omitempty" doc:"The account's, if it has given a mandate"`
	Amount charter.Amount `json:"amount"`
	State  State          `json:"state" enum:"due,missed,collected,nothing,forgotten,no_mandate,over_mandate,wrong_period"`
	Detail string         `json:"detail,omitempty" doc:"For people"`
	Taken  charter.Amount `json:"taken,omitempty" doc:"What has been collected for the period, which may be another sum"`
	Order  order.ID       `json:"order,omitzero" required:"false" doc:"The one that collected it"`

	account charter.AccountID
	mandate string // its name, as the payer spelt it
}

// A Source is a spreadsheet as it was saved, and what its payee has said of it.
type Source struct {
	Content []byte
	// AmountHeading is needed only if its header does not call the amounts "amount".
	AmountHeading string
	Name, Period  string
	Payee         charter.Address
}

// mostFaults is how many of a file's faulty rows are named.
const mostFaults = 20

// Read gives an error that has a line for each faulty row.
func Read(source Source, network *charter.Charter, parseAddress func(string) (charter.Address, error)) (*File, error) {
	name, badName := order.MandateName(source.Name)
	period, badPeriod := order.ParsePeriod(strings.TrimSpace(source.Period))
	if err := cmp.Or(badName, badPeriod); err != nil {
		return nil, err
	}
	titles, records, err := table(source.AmountHeading, parseAddress).Parse(source.Content)
	if err != nil {
		return nil, err
	}
	f := &File{Name: name, Period: period, Titles: titles, typed: source.Name, network: network, payee: source.Payee, rowOf: make(map[charter.AccountID]int, len(records))}
	var faults []error
	for _, record := range records {
		if err := f.add(record, parseAddress); err != nil {
			faults = append(faults, fmt.Errorf("line %d: %w", record.Line, err))
		}
	}
	if len(faults) > mostFaults {
		faults = append(faults[:mostFaults], fmt.Errorf("and %d more rows have faults", len(faults)-mostFaults))
	}
	return f, errors.Join(faults...)
}

// table knows a column of memos and one of names only so that a file may have them.
func table(amountHeading string, parseAddress func(string) (charter.Address, error)) sheet.Table {
	t := sheet.Amounts(func(cell string) bool {
		_, err := parseAddress(cell)
		return err == nil
	})
	t.AmountHeading = strings.TrimSpace(amountHeading)
	t.Columns[0].Words = []string{"account", "payer", "from"}
	t.Columns = append(t.Columns, sheet.Column{Name: "name", Words: []string{"tenant", "member"}, Headed: true})
	return t
}

func (f *File) add(record sheet.Row, parseAddress func(string) (charter.Address, error)) error {
	from, err := parseAddress(record.Cells[0])
	if err != nil {
		return err
	}
	amount, err := f.network.Currency.Parse(record.Cells[1])
	earlier, repeats := f.rowOf[from.Account]
	switch {
	case err != nil:
		return err
	case amount != 0 && !amount.Payable():
		return fmt.Errorf("%q is no sum to collect", record.Cells[1])
	case from.Region != f.payee.Region:
		return fmt.Errorf("%s is in another region, and a mandate holds only within one", record.Cells[0])
	case repeats:
		return fmt.Errorf("it has the payer of line %d, and a period is collected once: add the two up", f.Rows[earlier].Line)
	}
	f.rowOf[from.Account] = len(f.Rows)
	f.Rows = append(f.Rows, Row{Line: record.Line, From: f.network.FormatAddress(from), Amount: amount, account: from.Account})
	return nil
}
