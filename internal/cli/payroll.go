package cli

import (
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

type payrollCommand struct {
	File  string     `arg:"" help:"CSV lines of address, amount and an optional memo."`
	Yes   bool       `short:"y" help:"Do not show the payments and ask."`
	Order orderFlags `embed:""`
}

func (c payrollCommand) Run(s *session) error {
	payer, err := s.member()
	if err != nil {
		return err
	}
	shares, err := s.readPayroll(c.File, payer.region)
	if err != nil {
		return err
	}
	var total charter.Amount // order.MaxList shares of charter.MaxAmount fit.
	var p page
	for _, share := range shares {
		total += share.Amount
		payee := s.charter.FormatAddress(charter.Address{Region: payer.region.ID, Account: share.To})
		p.line("  %s\t%15s\t%s", payee, s.charter.Currency.Number(share.Amount), oneLine(share.Memo))
	}
	payments := count(len(shares), "payment")
	question := fmt.Sprintf("%sMake %s from %s, of %s in all?", &p, payments, s.addressOf(payer), s.money(total))
	if !c.Yes && !s.confirm(question) {
		return failf("the payroll was not confirmed. Nothing was paid.").hinting("a script can add --yes")
	}
	return s.sendAndReport(payer, c.Order, order.PayMany{Shares: shares}, "Paid %s in %s.", s.money(total), payments)
}

func (s *session) readPayroll(path string, region *charter.Region) (shares []order.Share, err error) {
	rows, err := s.readTable(path, s.amountsTable())
	if err != nil {
		return nil, err
	}
	if len(rows) > order.MaxList {
		return nil, usagef("%s has %d rows, and a payroll has 1 to %d. Nothing was paid.", path, len(rows), order.MaxList)
	}
	lineOf := map[order.Share]int{}
	for _, row := range rows {
		share, err := s.parseShare(region, row)
		if err == nil && lineOf[share] != 0 {
			err = fmt.Errorf("it repeats line %d; if both are meant, give them different memos", lineOf[share])
		}
		if err != nil {
			return nil, usagef("%s, line %d: %v. Nothing was paid.", path, row.line, err)
		}
		lineOf[share] = row.line
		shares = append(shares, share)
	}
	return shares, nil
}

func (s *session) parseShare(region *charter.Region, row row) (order.Share, error) {
	payee := row.cells[0]
	written := row.cells[1]
	memo := row.cells[2]
	to, err := s.parseAddress(payee)
	if err != nil {
		return order.Share{}, err
	}
	if to.Region != region.ID {
		return order.Share{}, fmt.Errorf("%s is not in %s, and only local payments can be all or none", payee, region.Name)
	}
	amount, err := s.parseAmount(written)
	if err == nil && !amount.Payable() {
		err = fmt.Errorf("%q is nothing to pay", written)
	}
	return order.Share{To: to.Account, Amount: amount, Memo: memo}, err
}
