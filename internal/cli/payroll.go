package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

type payrollCommand struct {
	File   string `arg:"" help:"CSV rows of address, amount and an optional memo."`
	Period string `placeholder:"TEXT" help:"Add this to every memo, such as 2031-05, so that one file can be paid once in each period."`
	Yes    bool   `short:"y" help:"Do not show the payments and ask."`
	// Again saves reading the account's history, one request for each 1,000 lines. It is off since a file that is
	// run twice would be paid twice. Use it only when that is meant. See journal/files-that-people-save.md.
	Again bool       `help:"Pay even the rows that this account has paid before, with the same amount and memo."`
	Order orderFlags `embed:""`
}

// A payroll is a file's payments.
type payroll struct {
	order.PayMany
	path string
	// lineOf is keyed by sameRow.
	lineOf map[order.Share]int
}

func (c payrollCommand) Run(s *session) error {
	payer, err := s.member()
	if err != nil {
		return err
	}
	wages, err := s.readPayroll(c.File, c.Period, payer.region)
	if err == nil && !c.Again {
		c.Order, err = s.guardRepeat(payer, wages, c.Order)
	}
	if err != nil {
		return err
	}
	var total charter.Amount // order.MaxList shares of charter.MaxAmount fit.
	var p page
	for _, share := range wages.Shares {
		total += share.Amount
		payee := s.charter.FormatAddress(charter.Address{Region: payer.region.ID, Account: share.To})
		p.line("  %s\t%15s\t%s", payee, s.charter.Currency.Number(share.Amount), oneLine(share.Memo))
	}
	payments := count(len(wages.Shares), "payment")
	question := fmt.Sprintf("%sMake %s from %s, of %s in all?", &p, payments, s.addressOf(payer), s.money(total))
	if !c.Yes && !s.confirm(question) {
		return failf("the payroll was not confirmed. Nothing was paid.").hinting("a script can add --yes")
	}
	if !c.Yes && !c.Again { // Another clerk may have paid while the question stood.
		if c.Order, err = s.guardRepeat(payer, wages, c.Order); err != nil {
			return err
		}
	}
	err = s.sendAndReport(payer, c.Order, wages.PayMany, "Paid %s in %s.", s.money(total), payments)
	if err != nil {
		return s.nameUnpayable(payer, wages, failureOf(err))
	}
	return nil
}

// nameUnpayable adds to a refusal the rows that caused it, which the ledger does not say.
func (s *session) nameUnpayable(payer *actor, p payroll, refusal *failure) error {
	if refusal.Code != client.Code(ledger.PayeeClosed.Code()) && refusal.Code != client.Code(ledger.UnknownPayee.Code()) {
		return refusal
	}
	stranger, err := s.connect(payer.region.ID) // The payer's own pass would use up the names that she may ask for.
	if err != nil {
		return refusal
	}
	faults := make([]string, len(p.Shares))
	asking, ctx := errgroup.WithContext(s.ctx)
	asking.SetLimit(8)
	for i, share := range p.Shares {
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, s.Timeout)
			defer cancel()
			address := s.charter.FormatAddress(charter.Address{Region: payer.region.ID, Account: share.To})
			row := fmt.Sprintf("\n  %s, line %d: %s", p.path, p.lineOf[sameRow(share)], address)
			switch payee, err := stranger.Payee(ctx, share.To); {
			case err != nil && failureOf(err).Code != client.CodeNotFound:
				return err
			case err != nil:
				faults[i] = row + " has never been opened"
			case payee.State == "closed":
				faults[i] = row + " is closed"
			}
			return nil
		})
	}
	if err := asking.Wait(); err != nil {
		refusal.hinting("not every row could be checked: %s", cause(err))
	}
	refusal.Message += strings.Join(faults, "")
	return refusal
}

func (s *session) readPayroll(path, period string, region *charter.Region) (payroll, error) {
	p := payroll{path: path, lineOf: map[order.Share]int{}}
	rows, err := s.readTable(path, s.amountsTable())
	if err != nil {
		return p, err
	}
	if len(rows) > order.MaxList {
		return p, usagef("%s has %d rows, and a payroll has 1 to %d. Nothing was paid.", path, len(rows), order.MaxList)
	}
	for _, row := range rows {
		share, err := s.parseShare(region, row)
		share.Memo = withPeriod(share.Memo, period)
		err = cmp.Or(err, checkText("memo", share.Memo))
		if earlier := p.lineOf[sameRow(share)]; err == nil && earlier != 0 {
			err = fmt.Errorf("it repeats line %d; if both are meant, give them different memos", earlier)
		}
		if err != nil {
			return p, usagef("%s, line %d: %v. Nothing was paid.", path, row.line, err)
		}
		p.lineOf[sameRow(share)] = row.line
		p.Shares = append(p.Shares, share)
	}
	return p, nil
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
