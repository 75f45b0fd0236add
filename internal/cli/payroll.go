package cli

import (
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/payrun"
	"kestrelsound.coop/islandline/internal/sheet/payroll"
)

type payrollCommand struct {
	File    string          `arg:"" help:"CSV rows of address, amount and an optional memo."`
	Name    string          `name:"run" required:"" placeholder:"NAME" help:"The payroll's name, such as \"wages 2031-05\". Under one name, each row is paid once."`
	Column  string          `name:"amount-column" placeholder:"HEADING" help:"The heading of the sums to pay, if it is not \"amount\". Columns that a payroll does not use are then passed over."`
	Yes     bool            `short:"y" help:"Do not show the payments and ask."`
	Preview bool            `xor:"paid" help:"Show the state of each row, and pay nothing."`
	Resume  bool            `xor:"paid" help:"Pass over the rows that have been paid, and pay the rest."`
	Similar *payroll.Answer `enum:"pay,skip" placeholder:"pay|skip" help:"Say whether the rows that are similar to earlier payments, or were refunded, are owed (pay) or not (skip)."`
	Checked bool            `name:"checked-abroad" aliases:"checked" help:"After a restore: state that the rows for other regions were not paid before it. With a travel purse: that none was paid from an account of yours that cannot be read. With the archive away (--checked): that none was paid by hand."`
	Spend   spendFlags      `embed:""`
}

func (c payrollCommand) Run(s *session) error {
	if err := payroll.CheckName(c.Name); err != nil {
		return failure.Usagef("%v. Nothing was paid.", err)
	}
	payer, err := s.keys.Member()
	if err != nil {
		return err
	}
	if err := c.Spend.check(s, payer); err != nil {
		return err
	}
	request := payrun.Request{
		File: c.File, Name: c.Name, Column: c.Column, Similar: c.Similar, Order: c.Spend.Order,
		Yes: c.Yes, Preview: c.Preview, Resume: c.Resume, Checked: c.Checked, Propose: c.Spend.Propose,
	}
	clerk := payrun.Clerk{Confirm: s.confirm, Report: s.report, ReportApplied: s.reportApplied, ReportProposed: s.reportProposed}
	run, err := payrun.Open(s.outbox, s.keys, payer, request, clerk)
	if err != nil {
		return err
	}
	return run.CarryOut()
}
