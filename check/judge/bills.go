package judge

import (
	"maps"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// bills holds what the command line told each clerk to the payer's history.
func (j *judge) bills() {
	for _, bill := range j.Bills {
		b := j.books[bill.Ledger]
		if b == nil || b.accounts[bill.Payer] == nil || len(bill.Commands) == 0 {
			continue
		}
		payments := map[order.ID][]record.Share{}
		for _, l := range b.accounts[bill.Payer].lines {
			if l.Kind == client.KindPaid && (l.Memo == bill.Memo || payments[l.Order] != nil) {
				payments[l.Order] = append(payments[l.Order], record.Share{To: l.other, Amount: -l.Amount})
			}
		}
		j.demand(promise.Outbox, len(payments) <= 1, "%q was paid %d times: %v", bill.Memo, len(payments), bill.Commands)
		j.exitStatuses(bill, len(payments) > 0)
		for _, shares := range payments {
			blamed := promise.Outbox
			if len(bill.Shares) > 1 {
				blamed = promise.PayrollsAndRefunds
			}
			j.demand(blamed, slices.Equal(shares, bill.Shares), "%q called for %v, and %v was paid: %v", bill.Memo, bill.Shares, shares, bill.Commands)
		}
		if len(payments) == 1 && !bill.Damaged {
			j.receiptShown(bill, slices.Collect(maps.Keys(payments))[0])
		}
	}
}

// exitStatuses demands that "done" means paid, and that a last word of "nothing happened" stays true.
func (j *judge) exitStatuses(bill *record.Bill, paid bool) {
	attempts := slices.DeleteFunc(slices.Clone(bill.Commands), record.Command.Resends)
	for _, attempt := range attempts {
		if attempt.Exit == record.ExitDone {
			j.demand(promise.Outbox, paid, "%q was never paid: %v", bill.Memo, attempt)
			return
		}
	}
	denials := []int{record.ExitFailed, record.ExitRefused, record.ExitBusy, record.ExitNotNow}
	if len(attempts) == 1 { // Later, this status also warns of an earlier attempt.
		denials = append(denials, record.ExitUsage)
	}
	if slices.Contains(denials, attempts[len(attempts)-1].Exit) && !bill.Damaged && !slices.ContainsFunc(attempts, record.Command.ShowsReceipt) {
		j.demand(promise.Outbox, !paid, "%q was paid, though the clerk was told otherwise: %v", bill.Memo, bill.Commands)
	}
}

// receiptShown demands that some command reported a payment. One that was sent before it was saved is lost with its command.
func (j *judge) receiptShown(bill *record.Bill, id order.ID) {
	shown := slices.ContainsFunc(bill.Commands, func(c record.Command) bool {
		return c.ShowsReceipt() && strings.Contains(c.Stdout, id.String())
	})
	j.demand(promise.Outbox, shown, "%q was paid by order %v, and no command ever said so: %v", bill.Memo, id, bill.Commands)
}
