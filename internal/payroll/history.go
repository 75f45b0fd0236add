package payroll

import (
	"cmp"
	"context"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// Books are what the paying account may read of its region's.
type Books interface {
	Now(context.Context) (charter.Time, error)
	Account(context.Context) (client.Account, error)
	History(context.Context, client.HistoryQuery) (client.HistoryPage, error)
	Pending(ctx context.Context, after *client.ExportID) (client.ExportPage, error)
	Export(context.Context, client.ExportID) (client.Export, error)
	// Replaced returns the books of the travel purses that the account has replaced, oldest first, and whether there are more that it may not read.
	Replaced(context.Context) (purses []Books, more bool, err error)
	// Waiting returns the treasury's orders that wait for a second officer.
	Waiting(context.Context) ([]*order.Signed, error)
	// Used reports whether an order has been decided under each id.
	Used(context.Context, []order.ID) ([]bool, error)
	// Payees leaves the state of an account empty if there is none.
	Payees(context.Context, []charter.AccountID) ([]client.Payee, error)
}

// repeatWindow is how much of an account's history is searched for a payroll's rows.
// It covers a yearly payment, and keeps the search from growing for ever.
const repeatWindow = 400 * 24 * time.Hour

// A past is what a file's payees have been paid lately.
type past struct {
	runs   []*earlierRun // newest first
	now    charter.Time
	newest charter.Time // of the account's lines
	// oldExport is the account's newest export that is as old as doubtAfterRestore, if it has one.
	oldExport *client.ExportID
	// retried has the payments of the order that is only being sent again, as sameRow gives them.
	retried map[payment]bool
	// lacksAPurse is set if the account has lately replaced a travel purse that cannot be read.
	lacksAPurse bool

	payees  map[string]charter.Address
	runByID map[order.ID]*earlierRun
}

// An earlierRun is one earlier payroll, or one other order.
type earlierRun struct {
	id         order.ID         // as runOf gives it
	payments   []earlierPayment // to the file's payees
	memos      []string         // of its payments to anyone
	hasPartsID bool
}

func (run *earlierRun) isPayroll() bool { return len(run.memos) > 1 || run.hasPartsID }

// An earlierPayment was made, or waits to be.
type earlierPayment struct {
	payment
	time  charter.Time
	state State
}

// readPast reads what waits before what is paid, so that an order which is approved meanwhile is seen as one or the other.
func (p *Payroll) readPast(ctx context.Context, books Books, from Payer) (*past, error) {
	found := &past{retried: map[payment]bool{}, payees: map[string]charter.Address{}, runByID: map[order.ID]*earlierRun{}}
	for _, row := range p.Rows {
		found.payees[row.Address] = row.to
	}
	waiting, err := books.Waiting(ctx)
	if err != nil {
		return nil, err
	}
	for _, draft := range waiting {
		made := draft.NotAfter - charter.Time(order.ProposalLife.Milliseconds())
		for _, row := range paymentsOf(draft.Body, from.Address.Region) {
			found.add(draft.ID, p.network.FormatAddress(row.to), earlierPayment{row, made, Waiting})
		}
	}
	if found.now, err = books.Now(ctx); err != nil {
		return nil, err
	}
	accounts, hidden, err := books.Replaced(ctx)
	if err == nil && hidden {
		found.lacksAPurse, err = isRecent(ctx, books, found.now)
	}
	if err != nil {
		return nil, err
	}
	for _, books := range slices.Backward(append(accounts, books)) {
		pending, err := readPending(ctx, books)
		if err == nil {
			err = found.readHistory(ctx, books, pending, from.Retried)
		}
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// isRecent reports whether an account was opened within doubtAfterRestore.
func isRecent(ctx context.Context, books Books, now charter.Time) (bool, error) {
	first, err := books.History(ctx, client.HistoryQuery{Limit: 1})
	return len(first.Lines) == 0 || now-first.Lines[0].Time < charter.Time(doubtAfterRestore.Milliseconds()), err
}

func (p *past) add(id order.ID, payee string, paid earlierPayment) {
	run := p.runByID[runOf(id)]
	if run == nil {
		run = &earlierRun{id: runOf(id), hasPartsID: id.IsPayroll()}
		p.runByID[runOf(id)] = run
		p.runs = append(p.runs, run)
	}
	run.memos = append(run.memos, paid.memo)
	if to, isInFile := p.payees[payee]; isInFile {
		paid.to = to
		run.payments = append(run.payments, paid)
	}
}

func readPending(ctx context.Context, books Books) (map[client.ExportID]bool, error) {
	pending := map[client.ExportID]bool{}
	var after *client.ExportID
	for {
		page, err := books.Pending(ctx, after)
		for _, export := range page.Exports {
			pending[export.ID], after = true, &export.ID
		}
		if err != nil || !page.More {
			return pending, err
		}
	}
}

func (p *past) readHistory(ctx context.Context, books Books, pending map[client.ExportID]bool, retried *order.ID) error {
	query := client.HistoryQuery{NewestFirst: true, Limit: client.MaxPage, From: max(p.now-charter.Time(repeatWindow.Milliseconds()), 0)}
	cameBack := map[client.ExportID]bool{}
	for {
		history, err := books.History(ctx, query)
		if err != nil {
			return err
		}
		for _, line := range history.Lines {
			p.newest = cmp.Or(p.newest, line.Time)
			query.Before, query.History = line.Seq, line.History
			if p.oldExport == nil && line.Kind == client.KindExported && p.newest-line.Time >= charter.Time(doubtAfterRestore.Milliseconds()) {
				p.oldExport = line.Export
			}
			if line.Kind == client.KindReturned && line.Export != nil {
				cameBack[*line.Export] = true
			}
			if line.Kind != client.KindPaid && line.Kind != client.KindExported {
				continue
			}
			if to, isInFile := p.payees[line.Counterparty]; isInFile {
				if counts, err := isPayment(ctx, books, line); err != nil {
					return err
				} else if !counts {
					continue
				}
				if retried != nil && line.Order == *retried {
					p.retried[sameRow(payment{to, -line.Amount, line.Memo})] = true
				}
			}
			paid := earlierPayment{payment{amount: -line.Amount, memo: line.Memo}, line.Time, Paid}
			if line.Export != nil && cameBack[*line.Export] {
				paid.state = Returned
			} else if line.Export != nil && pending[*line.Export] {
				paid.state = OnItsWay
			}
			p.add(line.Order, line.Counterparty, paid)
		}
		if !history.More {
			return nil
		}
	}
}

// isPayment is false for a refund abroad or a purse's load, whose lines look like a payment's.
func isPayment(ctx context.Context, books Books, line client.Line) (bool, error) {
	if line.Export == nil || line.Order.IsPayroll() {
		return true, nil
	}
	export, err := books.Export(ctx, *line.Export)
	if client.CodeOf(err) == client.CodeNotFound {
		return true, nil // With no record of it, the safe side is not to pay again.
	}
	return export.Purpose == "payment", err
}
