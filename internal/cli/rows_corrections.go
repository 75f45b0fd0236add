package cli

import (
	"fmt"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sheet"
	"kestrelsound.coop/islandline/order"
)

// readCorrections ignores the third column, which is for the trustees' own notes.
func (s *session) readCorrections(path string, region *charter.Region) (corrections []order.Correction, err error) {
	rows, err := s.readTable(path, s.amountsTable())
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		correction, err := s.parseCorrection(region, row)
		if err != nil {
			return nil, usagef("%s, line %d: %v", path, row.Line, err)
		}
		corrections = append(corrections, correction)
	}
	return corrections, nil
}

func (s *session) parseCorrection(region *charter.Region, row sheet.Row) (order.Correction, error) {
	address, err := s.parseAddress(row.Cells[0])
	if err != nil {
		return order.Correction{}, err
	} else if address.Region != region.ID {
		return order.Correction{}, fmt.Errorf("%q is not an address in %s", row.Cells[0], region.Name)
	}
	amount, err := s.parseChange(row.Cells[1])
	return order.Correction{Account: address.Account, Amount: amount}, err
}

// parseChange reads an amount that may be negative.
func (s *session) parseChange(text string) (charter.Amount, error) {
	for _, minus := range []string{"-", "−"} {
		if digits, negative := strings.CutPrefix(text, minus); negative {
			amount, err := s.parseAmount(digits)
			return -amount, err
		}
	}
	return s.parseAmount(strings.TrimPrefix(text, "+"))
}
