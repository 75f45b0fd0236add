// Package report closes a period's books, for a region and for the network.
//
// [Read] audits a copy of one region's books and adds them up, so no report is made of unchecked books.
// [Report.Write] saves the result as CSV files and a page of plots, with the region's [Totals], which name no member.
// [Sum] makes the network's report from those.
//
// Its time grows with the whole history. In BenchmarkAYear, 300,000 accounts and a million payments took 27 s
// and 1 GiB on four busy cores.
package report

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
)

const (
	// Largest is how many payments are listed if a request names no amount.
	Largest = 1000
	// MostLarge is how many are listed at most. A spreadsheet has 1,048,576 rows.
	MostLarge = 1_000_000

	dayMs = 24 * 60 * 60 * 1000
)

// ErrTooManyLarge means that a request's Large is too low.
var ErrTooManyLarge = fmt.Errorf("more than %d payments are that large", MostLarge)

// ErrBeyondBooks keeps part of a period from passing for all of it.
var ErrBeyondBooks = errors.New("the period goes beyond the books")

// A Request says what to report on.
type Request struct {
	// The period is From <= time < Until. If Until is zero, it goes as far as the books do.
	From, Until charter.Time
	// Zone is where days begin and end.
	Zone *time.Location
	// Large is the least payment to list, or zero for the [Largest].
	Large charter.Amount
	// DormantDays is how long an account must have been unused by the period's end.
	DormantDays int
	// Postings, unless nil, is given every line of the period as CSV.
	Postings io.Writer
	// Signed are verified statements, older than the books, to which the audit holds them.
	Signed []*certificate.Statement
	// Progress, unless nil, is told now and then how many of the history's events have been read.
	Progress func(read, all uint64)
}

// A Report is a region's books over one period. What is not a flow is as at the period's end.
type Report struct {
	Request
	// Taken is the region's time when the books were copied.
	Taken   charter.Time
	Charter *charter.Charter
	// Audit is of the whole history, whatever the period.
	Audit audit.DeepReport
	// Fenced means that the books have been restored, and have yet to reopen.
	Fenced bool
	// Unreconciled names the regions whose trade with this one awaits the trustees' corrections, which may come after that.
	Unreconciled []string
	// CorrectedLater counts the corrections since the period's end that are of exports from before it.
	CorrectedLater int
	// Redated counts the period's lines that bear a date of a false future, and count from when the time came back.
	Redated int

	Region, Treasury Flows
	// Issued, Corrected and Loss are of all time. Loss is what corrections could take from nobody.
	Issued, Corrected, Loss charter.Amount

	Days     []Day            // without gaps, and none from before the ledger began
	Accounts []Account        // in the order of opening, so the treasury is first
	Trade    []Trade          // in the charter's order
	Payments []ledger.Posting // the large ones, largest first: the payer's line, unless that is abroad

	amounts
	slots map[charter.AccountID]int
	loads map[ledger.ExportID]bool // those of the Payments that load a purse, whose lines name account 0
}

// An Account is a member's, a visitor's purse or the treasury.
type Account struct {
	ID               charter.AccountID
	Name             string
	Number           string          // on its card, when the books were copied
	Home             charter.Address // of a purse
	Closed           bool
	Opening, Closing charter.Amount
	OwedBefore, Owes charter.Amount
	// Used is when it last gave an order or sent money abroad, or else when it was opened.
	Used charter.Time
}

// Books are one region's, at one instant. A store's view is such.
type Books interface {
	audit.Books
	Timeline(context.Context) (ledger.Timeline, error)
}

// Read audits a region's books and reports on them. Its memory grows with accounts, as the audit's does.
func Read(ctx context.Context, founding *charter.Charter, books Books, taken charter.Time, request Request) (*Report, error) {
	view := ledger.View{Reader: books}
	r := &Report{Request: request, Taken: taken, Charter: view.Charter(), Fenced: view.Fenced()}
	r.Audit.Region, r.amounts = view.Region(), amounts{r.Charter.Currency}
	for _, peer := range view.Peers() {
		if view.Unreconciled(peer.Region) {
			r.Unreconciled = append(r.Unreconciled, r.Charter.RegionName(peer.Region))
		}
	}
	if r.Until = cmp.Or(r.Until, taken+1); max(r.From, r.Until-1) > taken {
		return nil, fmt.Errorf("%w, which end at %s", ErrBeyondBooks, r.timestamp(taken))
	}
	timeline, err := books.Timeline(ctx)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	reader := newReader(r, view, timeline, stop)
	if r.Audit, err = audit.Watch(ctx, founding, books, reader.take, request.Signed...); err != nil {
		return nil, context.Cause(ctx)
	}
	return r, reader.finish()
}

// IsDormant reports whether an account had long been unused. One that is closed and empty is not.
func (r *Report) IsDormant(a *Account) bool {
	return a.ID != charter.Treasury && (!a.Closed || a.Closing > 0) && int((r.Until-a.Used)/dayMs) >= r.DormantDays
}

// local returns the account at an address, or a blank one if that is abroad.
func (r *Report) local(at charter.Address) *Account {
	if slot, found := r.slots[at.Account]; found && at.Region == r.Audit.Region && slot < len(r.Accounts) {
		return &r.Accounts[slot]
	}
	return &Account{}
}

func (r *Report) here(account charter.AccountID) charter.Address {
	return charter.Address{Region: r.Audit.Region, Account: account}
}
