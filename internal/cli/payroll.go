package cli

import (
	"encoding/csv"
	"os"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

type payrollCommand struct {
	File  string     `arg:"" help:"CSV lines of address, amount and an optional memo."`
	Order orderFlags `embed:""`
}

func (c payrollCommand) Run(s *session) error {
	payer, err := s.member()
	if err != nil {
		return err
	}
	rows, err := readRows(c.File, 2, 3)
	if err != nil {
		return err
	}
	var payroll order.PayMany
	var total charter.Amount
	for i, row := range rows {
		share, err := s.parseShare(payer.region, row)
		if err != nil {
			return usagef("%s, row %d: %v. Nothing was paid.", c.File, i+1, err)
		}
		payroll.Shares, total = append(payroll.Shares, share), total+share.Amount
	}
	return s.sendAndReport(payer, c.Order, payroll, "Paid %s to %s.", s.money(total), count(len(rows), "account"))
}

func (s *session) parseShare(region *charter.Region, row []string) (order.Share, error) {
	to, err := s.parseAddress(row[0])
	if err != nil {
		return order.Share{}, err
	}
	if to.Region != region.ID {
		return order.Share{}, usagef("%s is not in %s, and only local payments can be all or none", row[0], region.Name)
	}
	amount, err := s.parseAmount(row[1])
	return order.Share{To: to.Account, Amount: amount, Memo: row[2]}, err
}

// readRows reads a CSV file in which # starts a comment, and pads each row to
// the most columns.
func readRows(path string, fewest, most int) ([][]string, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	reader := csv.NewReader(file)
	reader.Comment, reader.FieldsPerRecord, reader.TrimLeadingSpace = '#', -1, true
	rows, err := reader.ReadAll()
	if err != nil {
		return nil, usagef("%s: %v", path, err)
	}
	for i, row := range rows {
		if len(row) < fewest || len(row) > most {
			return nil, usagef("%s, row %d: it has %s and should have %d or %d, with commas between", path, i+1, count(uint64(len(row)), "column"), fewest, most)
		}
		rows[i] = append(row, make([]string, most-len(row))...)
	}
	return rows, nil
}
