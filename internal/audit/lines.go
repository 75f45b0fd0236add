package audit

import (
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// mostLines is as many as one order can write: a reconciliation with every list full. A correction
// has up to two, and two more if it shows a purse's number, to move what was held for it.
const mostLines = order.MaxList + 4*order.MaxExportCorrections + order.MaxStops*order.MaxStoppedKeys

// takeLine sets a line aside until it is known whether an order caused it. A credit
// from abroad, which is nearly every line of a flood, need not wait.
func (d *deep) takeLine(p ledger.Posting) {
	credited := p.Kind == ledger.Imported || p.Kind == ledger.MovedIn || p.Kind == ledger.RefundReceived
	if credited && p.Counterparty.Region != d.report.Region {
		d.checkImport(&p)
		d.book(&p)
		d.passStatements()
		return
	}
	d.unclaimed = append(d.unclaimed, p)
	if len(d.unclaimed) == 2*mostLines {
		d.disown(mostLines, nil)
	}
}

// disown books the first few unclaimed lines, which no order caused. So another
// region's record must have. Next is the load that was credited after them, if any.
func (d *deep) disown(lines int, next *word) {
	for i := range d.unclaimed[:lines] {
		switch p := &d.unclaimed[i]; p.Kind {
		case ledger.Returned:
			d.checkReturn(p)
		case ledger.Corrected:
			if !d.isRetaking(p) {
				d.checkRepayment(p)
			}
		case ledger.Exported:
			if !d.isResending(p) {
				d.checkUnorderedExport(p)
			}
		case ledger.KeyAdded, ledger.KeyRevoked, ledger.Frozen, ledger.Thawed, ledger.Closed:
			if p.Memo == ledger.InheritedMemo || p.Memo == ledger.FrozenWithMemo || p.Memo == ledger.ThawedWithMemo || p.Kind == ledger.Closed {
				d.checkInherited(p)
			} else if a := d.account(p.Account); a != nil && a.purse == nil {
				d.checkObeyed(a, p)
			} else {
				d.checkNewsFromHome(p, next)
			}
		case ledger.LimitSet:
			if a := d.account(p.Account); a == nil || !a.takeDue(p) {
				d.checkLimitFromHome(p, next)
			}
		default:
			d.unexplained(p)
		}
		d.book(&d.unclaimed[i])
		d.passStatements()
	}
	d.unclaimed = slices.Delete(d.unclaimed, 0, lines)
}

func (d *deep) unexplained(p *ledger.Posting) {
	d.find(UnorderedEntry, "nothing that was signed calls for %s", describe(p))
}

// sameLine compares a line with the one that was due. The number and the running
// balance are left to book, as is whether the line should have kept its meaning.
func sameLine(p *ledger.Posting, due ledger.Posting) bool {
	due.Seq = p.Seq
	due.Balance = p.Balance
	if !p.Explained {
		due.Explained, due.Note = false, ""
	}
	return *p == due
}

func explained(line ledger.Posting, m ledger.Meaning) ledger.Posting {
	line.Explain(m)
	return line
}

// explainRows has each payment that an order's payees received count the later rows that are like it.
func explainRows(lines []ledger.Posting) {
	type equalRow struct {
		from, to charter.AccountID
		amount   charter.Amount
	}
	later := map[equalRow]uint64{}
	for i := range slices.Backward(lines) {
		if line := &lines[i]; line.Kind == ledger.Received {
			row := equalRow{line.Counterparty.Account, line.Account, line.Amount}
			line.Explain(ledger.Meaning{Later: later[row]})
			later[row]++
		}
	}
}

// checkExplained holds that every line which can has kept its meaning, once one has or an order was decided at level 4.
func (d *deep) checkExplained(p *ledger.Posting) {
	can := ledger.Paid <= p.Kind && p.Kind <= ledger.RefundReceived || p.Kind == ledger.MovedIn || p.Kind == ledger.Collected
	if d.explaining && can && !p.Explained {
		d.find(UnorderedEntry, "%s has lost its meaning", describe(p))
	}
	d.explaining = d.explaining || p.Explained
}

func describe(p *ledger.Posting) string {
	return fmt.Sprintf("line %d of account %d (%s %d, with account %d of region %d)",
		p.Seq, p.Account, p.Kind, p.Amount, p.Counterparty.Account, p.Counterparty.Region)
}
