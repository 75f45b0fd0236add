package payroll

import (
	"cmp"
	"context"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// Books are what the paying account may read of its region's.
type Books interface {
	Account(context.Context) (client.Account, error)
	Run(ctx context.Context, name, from string) (client.RunPage, error)
	History(context.Context, client.HistoryQuery) (client.HistoryPage, error)
	// Replaced returns the books of the travel purses that the account has replaced, oldest first, and whether there are more that it may not read.
	Replaced(context.Context) (purses []Books, more bool, err error)
	// Waiting returns the treasury's orders that wait for a second officer.
	Waiting(context.Context) ([]*order.Signed, error)
	// Payees leaves the state of an account empty if there is none.
	Payees(context.Context, []charter.AccountID) ([]client.Payee, error)
}

const (
	day charter.Time = 24 * 60 * 60 * 1000
	// runLife outlasts the correcting of a month's file, and ends long before that month's name comes round again.
	runLife = 90 * day
	// restoredHistory is how far back a restored region is searched for an export that dates the restore. It covers a yearly payroll.
	restoredHistory = 400 * day
	proposalLife    = charter.Time(order.ProposalLife / time.Millisecond)
)

// A past is what the payer has paid or proposed, as far as it bears on one run.
type past struct {
	// RunPage is the run's first, but that it is hidden if any is.
	client.RunPage
	inRun, outside []earlierPayment
	// sums add up the very payments that were read. So if any were missed, the ledger refuses the plan.
	sums map[charter.Address]charter.Amount
	// proposed has the payees whose sums an approval would change.
	proposed map[charter.Address]bool
	// oldExport is the account's newest export that is as old as doubtAfterRestore, if it has one.
	oldExport *client.ExportID
	// lacksAPurse is set if the account has lately replaced a travel purse that cannot be read.
	lacksAPurse bool
	// lacksLines is set if some that it should have been compared with are in an archive that is out of reach.
	lacksLines bool

	runOf map[order.ID]string
}

func newPast(page client.RunPage) *past {
	found := &past{RunPage: page, sums: map[charter.Address]charter.Amount{}, proposed: map[charter.Address]bool{}, runOf: map[order.ID]string{}}
	for _, made := range page.Orders {
		found.runOf[made.ID] = made.Run
	}
	return found
}

// An earlierPayment was made, or waits to be.
type earlierPayment struct {
	payment
	SimilarPayment
	refunded charter.Amount
	isCapped bool
	// mayBeOfAPayroll is set if it has no run that is known, and yet nothing shows that it was made by hand.
	mayBeOfAPayroll bool
}

// began is when the run did, or now.
func (found *past) began() charter.Time { return min(found.Now, cmp.Or(found.Began, found.Now)) }

func earlier(row order.RunRow, time charter.Time, state State, run string) earlierPayment {
	if strings.HasPrefix(run, singleMark) {
		run = ""
	}
	return earlierPayment{payment: paymentOf(row), SimilarPayment: SimilarPayment{Amount: row.Amount, Memo: row.Memo, Time: time, State: state, Run: run}}
}

// readPast reads what waits before what is paid, so that an order which is approved meanwhile is seen as one or the other.
func (p *Payroll) readPast(ctx context.Context, books Books, here charter.RegionID) (*past, error) {
	first, err := books.Run(ctx, "", "") // Whatever is paid or proposed after this makes the plan stale.
	if err != nil {
		return nil, err
	}
	waiting, err := books.Waiting(ctx)
	if err != nil {
		return nil, err
	}
	found, err := p.readRuns(ctx, books)
	if err != nil {
		return nil, err
	}
	found.Follows = first.Follows
	accounts, hidden, err := books.Replaced(ctx)
	if err == nil && hidden {
		found.lacksAPurse, err = isRecent(ctx, books, found.Now)
	}
	if err != nil {
		return nil, err
	}
	for _, draft := range waiting {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		p.addDraft(found, draft)
	}
	for _, books := range slices.Backward(append(accounts, books)) {
		if err := p.readHistory(ctx, books, here, found); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// readRuns reads the run, and any whose names may be other spellings of its own.
func (p *Payroll) readRuns(ctx context.Context, books Books) (*past, error) {
	found, err := p.readRun(ctx, books, p.run)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Compact(slices.Sorted(maps.Values(found.runOf))) {
		if name == p.run || !areAlike(name, p.run) {
			continue
		}
		namesake, err := p.readRun(ctx, books, name)
		if err != nil {
			return nil, err
		}
		if found.began()-namesake.began() <= runLife {
			found.addOutside(namesake.inRun)
		}
	}
	return found, nil
}

// addOutside takes another run's payments, but for those that came back.
func (found *past) addOutside(payments []earlierPayment) {
	for _, paid := range payments {
		if paid.State != Returned {
			found.outside = append(found.outside, paid)
		}
	}
}

func (p *Payroll) readRun(ctx context.Context, books Books, name string) (*past, error) {
	page, err := books.Run(ctx, name, "")
	found := newPast(page)
	for ; err == nil; page, err = books.Run(ctx, name, page.Next) {
		found.Hidden = found.Hidden || page.Hidden
		for _, sent := range page.Payments {
			to, err := p.network.ParseAddress(sent.To)
			if err != nil {
				return nil, err
			}
			paid := earlier(order.RunRow{To: to, Amount: sent.Amount, Memo: sent.Memo}, sent.Time, State(sent.State), name)
			paid.refunded, paid.isCapped = sent.Refunded, sent.Held
			found.inRun = append(found.inRun, paid)
			found.sums[to] += sent.Amount
		}
		if page.Next == "" {
			return found, nil
		}
	}
	return nil, err
}

func (p *Payroll) addDraft(found *past, draft *order.Signed) {
	made := draft.NotAfter - proposalLife
	body, isRun := draft.Body.(order.PayRun)
	for _, row := range order.PaymentsOf(draft.Body, draft.Region) {
		switch waiting := earlier(row, made, Waiting, body.Run); {
		case !isRun:
			found.addUnnamed(draft.ID, waiting)
		case body.Run != p.run:
			found.outside = append(found.outside, waiting)
		case row.Before >= found.sums[row.To]: // Otherwise it has just been approved, or has gone stale.
			found.inRun = append(found.inRun, waiting)
			found.proposed[row.To] = true
		}
	}
}

// periodLabel ends a memo such as "Wages [May]", which is compared both with it and without.
var periodLabel = regexp.MustCompile(`\[[^[]*\]$`)

// addUnnamed takes a payment that is in no run that is listed. Before its region had runs, and until
// the proposals of that time had lapsed, a payroll's row could look like any payment. So can one of a run that is too far down the list.
func (found *past) addUnnamed(id order.ID, paid earlierPayment) {
	isMarked := id.IsPayroll() || id.IsDraft() && id.OpenTo(order.KindPayMany)
	predatesRuns := found.Since != 0 && paid.Time <= found.Since+proposalLife
	isUnlisted := len(found.Orders) == client.MaxPage && paid.Time <= found.Orders[client.MaxPage-1].Time
	paid.mayBeOfAPayroll = isMarked || predatesRuns || isUnlisted && paid.Time > found.began()-Lately
	found.outside = append(found.outside, paid)
	if label := periodLabel.FindString(paid.Memo); label != "" {
		paid.memo = fold(strings.TrimSuffix(paid.Memo, label))
		found.outside = append(found.outside, paid)
	}
}

// isRecent reports whether an account was opened within doubtAfterRestore.
func isRecent(ctx context.Context, books Books, now charter.Time) (bool, error) {
	first, err := books.History(ctx, client.HistoryQuery{Limit: 1, InReach: true})
	return len(first.Lines) == 0 || now-first.Lines[0].Time < doubtAfterRestore, err
}

// readHistory finds what the file's payees have been sent outside the run, and has not come back.
func (p *Payroll) readHistory(ctx context.Context, books Books, here charter.RegionID, found *past) error {
	payees := map[string]charter.Address{}
	for _, row := range p.Rows {
		payees[row.Address] = row.to
	}
	query := client.HistoryQuery{NewestFirst: true, InReach: true, Limit: client.MaxPage, From: max(found.began()-runLife, 0)}
	if p.network.RestoredGeneration(here) != 0 {
		query.From = max(found.Now-restoredHistory, 0)
	}
	cameBack := map[client.ExportID]bool{}
	for {
		history, err := books.History(ctx, query)
		for _, line := range history.Lines {
			query.Before, query.History = line.Seq, line.History
			if found.oldExport == nil && line.Kind == client.KindExported && found.Now-line.Time >= doubtAfterRestore {
				found.oldExport = line.Export
			}
			if line.Kind == client.KindReturned {
				cameBack[*line.Export] = true
			}
			to, isInFile := payees[line.Counterparty]
			stands := line.Kind == client.KindPaid || line.Kind == client.KindExported && !cameBack[*line.Export]
			if !isInFile || !stands || found.began()-line.Time > runLife {
				continue
			}
			row := order.RunRow{To: to, Amount: -line.Amount, Memo: line.Memo}
			if run, isRun := found.runOf[line.Order]; !isRun {
				found.addUnnamed(line.Order, earlier(row, line.Time, Sent, ""))
			} else if run != p.run {
				found.outside = append(found.outside, earlier(row, line.Time, Sent, run))
			}
		}
		if err == nil && history.OutOfReach {
			return p.doWithoutArchive(ctx, books, found)
		}
		if err != nil || !history.More {
			return err
		}
	}
}
