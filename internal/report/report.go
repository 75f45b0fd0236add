// Package report makes a region's reports for any past period: balances, the treasury,
// trade with each region, large payments, dormant accounts and debts.
//
// It reads the books of a backup, so it asks nothing of a node and shows nothing that the
// backup's key does not. [Read] audits those books and adds them up. [Report.Write] saves
// the result as CSV files and a page of plots.
package report

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
)

const (
	// Largest is how many payments are listed if a request names no amount.
	Largest = 1000
	// MostLarge is how many are listed at most. A spreadsheet has 1,048,576 rows.
	MostLarge = 1_000_000
)

// ErrTooManyLarge means that a request's Large is too low.
var ErrTooManyLarge = fmt.Errorf("more than %d payments are that large", MostLarge)

// ErrBeyondBackup keeps part of a period from passing for all of it.
var ErrBeyondBackup = errors.New("the period goes beyond the backup")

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
}

// A Report is a region's books over one period. What is not a flow is as at the period's end.
type Report struct {
	Request
	// Taken is the region's time when the books were copied.
	Taken   charter.Time
	Charter *charter.Charter
	// Audit is of the whole history, whatever the period.
	Audit audit.DeepReport
	// Fenced means that the books have been restored, and await the trustees' corrections.
	Fenced bool

	Region, Treasury Flows
	Days             []Day            // without gaps, and none from before the ledger began
	Accounts         []Account        // in the order of opening, so the treasury is first
	Trade            []Trade          // in the charter's order
	Payments         []ledger.Posting // the large ones, largest first: the payer's line, unless that is abroad

	loads map[ledger.ExportID]bool // those of the Payments that load a purse, whose lines name account 0
}

// Flows explain a change of balance. Each is signed as its lines are, so they add up to [Flows.Closing].
type Flows struct {
	Opening, Issued              charter.Amount
	Received, Paid               charter.Amount // within the region, refunds included
	Imported, Exported, Returned charter.Amount // with other regions, refunds and purses included
	Corrected                    charter.Amount
}

// Closing returns the balance after the flows.
func (f Flows) Closing() charter.Amount {
	return f.Opening + f.Issued + f.Received + f.Paid + f.Imported + f.Exported + f.Returned + f.Corrected
}

func (f *Flows) add(line *ledger.Posting, abroad bool) {
	switch {
	case line.Kind == ledger.Issued:
		f.Issued += line.Amount
	case line.Kind == ledger.Corrected:
		f.Corrected += line.Amount
	case line.Kind == ledger.Exported:
		f.Exported += line.Amount
	case line.Kind == ledger.Returned:
		f.Returned += line.Amount
	case abroad:
		f.Imported += line.Amount
	case line.Amount > 0:
		f.Received += line.Amount
	default:
		f.Paid += line.Amount
	}
}

// A Day is the part of one date that lies in the period.
type Day struct {
	Date             time.Time // as its midnight in UTC
	Region, Treasury Flows
}

// An Account is a member's, a visitor's purse or the treasury.
type Account struct {
	ID               charter.AccountID
	Name             string
	Home             charter.Address // of a purse
	Closed           bool
	Opening, Closing charter.Amount
	OwedBefore, Owes charter.Amount
	// Used is when it last gave an order or sent money abroad, or else when it was opened.
	Used charter.Time
}

// Trade is what crossed to and from one other region. Its Opening and Closing are the net
// position: all that has ever come from there, less all that has gone there and not returned.
// Corrected is the trade that the trustees booked after a restore or a theft.
type Trade struct {
	Peer charter.RegionID
	Flows
	// Pending is the value of the exports whose outcome this region had not heard.
	Pending charter.Amount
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
	if r.Until = cmp.Or(r.Until, taken+1); max(r.From, r.Until-1) > taken {
		return nil, fmt.Errorf("%w, which ends at %s", ErrBeyondBackup, r.timestamp(taken))
	}
	audited, err := audit.Deep(ctx, founding, books)
	if err != nil {
		return nil, err
	}
	r.Audit = audited
	if err := newReader(r, view).read(ctx, books); err != nil {
		return nil, err
	}
	return r, nil
}

// IsDormant reports whether an account had long been unused. One that is closed and empty is not.
func (r *Report) IsDormant(a *Account) bool {
	const dayMs = 24 * 60 * 60 * 1000
	return a.ID != charter.Treasury && (!a.Closed || a.Closing > 0) && int((r.Until-a.Used)/dayMs) >= r.DormantDays
}
