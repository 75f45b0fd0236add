package order

import (
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// PayRun pays some rows of a payroll, to any regions: all of them, or none.
//
// The ledger keeps the sum that a payer has sent to each payee in each run. An order
// states what its signer saw there, so one that has gone stale is refused.
type PayRun struct {
	// Run is the payroll's name. The ledger compares it byte for byte.
	Run string
	// Follows is how many such orders of the payer's have been carried out, in any run, and how many proposed.
	// A treasury's draft waits for days, so it is checked when it is proposed, and not when it is approved.
	Follows uint64
	Rows    []RunRow
}

// A RunRow is one payment of a PayRun.
type RunRow struct {
	To charter.Address
	// Before is the sum that the run has sent to the payee, with this order's earlier rows.
	Before charter.Amount
	Amount charter.Amount
	Memo   string
}

// MaxProposedRows bounds a PayRun that takes two officers, so that a long payroll is
// few approvals. Any other has at most [MaxList], since payments wait while it is applied.
const MaxProposedRows = 8 * MaxList

func (PayRun) Kind() Kind           { return KindPayRun }
func (PayRun) Level() charter.Level { return charter.Level3 }

func (p PayRun) append(to []byte) []byte {
	return appendList(appendNumber(wire.AppendBytes(to, p.Run), p.Follows), p.Rows, appendRunRow)
}

func appendRunRow(to []byte, row RunRow) []byte {
	to = appendNumber(appendAddress(to, row.To), row.Before)
	return wire.AppendBytes(appendNumber(to, row.Amount), row.Memo)
}

// Size returns how many bytes the row takes in an order.
func (row RunRow) Size() int { return len(appendRunRow(nil, row)) }

func readPayRun(r *wire.Reader) Body {
	return PayRun{Run: readText(r), Follows: r.Uint64(), Rows: readListUpTo(r, MaxProposedRows, func(r *wire.Reader) RunRow {
		return RunRow{To: readAddress(r), Before: readAmountOrZero(r), Amount: readAmount(r), Memo: readText(r)}
	})}
}

// IsProposed reports whether the order is a treasury's under a draft's id.
func (o *Order) IsProposed() bool { return o.Account == charter.Treasury && o.ID.IsDraft() }

func (o *Order) checkRunLength() error {
	if run, is := o.Body.(PayRun); is && len(run.Rows) > MaxList && !o.IsProposed() {
		return fmt.Errorf("%w: only a treasury's draft pays more than %d rows", ErrMalformed, MaxList)
	}
	return nil
}

// PaymentsOf returns the payees, amounts and memos of a Pay, a PayMany or a PayRun that is given in a region.
func PaymentsOf(body Body, here charter.RegionID) (rows []RunRow) {
	switch body := body.(type) {
	case Pay:
		return []RunRow{{To: body.To, Amount: body.Amount, Memo: body.Memo}}
	case PayMany:
		for _, share := range body.Shares {
			rows = append(rows, RunRow{To: charter.Address{Region: here, Account: share.To}, Amount: share.Amount, Memo: share.Memo})
		}
	case PayRun:
		return body.Rows
	}
	return rows
}
