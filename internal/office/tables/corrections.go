package tables

import (
	"fmt"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sheet"
	"kestrelsound.coop/islandline/order"
)

// ReadCorrections ignores the third column, which is for the trustees' own notes.
func (tb *Tables) ReadCorrections(path string, region *charter.Region) (corrections []order.Correction, err error) {
	rows, err := tb.ReadTable(path, tb.AmountsTable())
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		correction, err := tb.parseCorrection(region, row)
		if err != nil {
			return nil, failure.Usagef("%s, line %d: %v", path, row.Line, err)
		}
		corrections = append(corrections, correction)
	}
	return corrections, nil
}

func (tb *Tables) parseCorrection(region *charter.Region, row sheet.Row) (order.Correction, error) {
	address, err := tb.keys.ParseAddress(row.Cells[0])
	if err != nil {
		return order.Correction{}, err
	} else if address.Region != region.ID {
		return order.Correction{}, fmt.Errorf("%q is not an address in %s", row.Cells[0], region.Name)
	}
	amount, err := tb.ParseChange(row.Cells[1])
	return order.Correction{Account: address.Account, Amount: amount}, err
}

// ParseChange reads an amount that may be negative.
func (tb *Tables) ParseChange(text string) (charter.Amount, error) {
	for _, minus := range []string{"-", "−"} {
		if digits, negative := strings.CutPrefix(text, minus); negative {
			amount, err := tb.ParseAmount(digits)
			return -amount, err
		}
	}
	return tb.ParseAmount(strings.TrimPrefix(text, "+"))
}
