package roll

import (
	"context"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/membersearch"
	"kestrelsound.coop/islandline/order"
)

// Run names the payroll that pays the opening balances. Each row states what its payee has had from it, so the
// ledger funds an account once, whatever any plan has read. No name that a clerk gives a payroll begins with "#".
const Run = "#opening balances"

// Books are a region's. No read may see an earlier state than the read before it.
type Books interface {
	State(context.Context) (State, error)
	// Waiting returns the treasury's orders that wait for a second officer.
	Waiting(context.Context) ([]*order.Signed, error)
	// Accounts visits the members' accounts, oldest first.
	Accounts(context.Context, func(Account)) error
	// PaidAlone reports whether none of what the [Run] has paid an account was proposed to a second officer.
	PaidAlone(context.Context, charter.AccountID) (bool, error)
	// FromTreasury adds up what the treasury has paid an account, in the run or outside it, and says whether all her history was in reach.
	FromTreasury(context.Context, charter.AccountID) (received charter.Amount, isWhole bool, err error)
	// Treasury returns its balance, which only a treasurer may ask for.
	Treasury(context.Context) (charter.Amount, error)
	// ObstacleToPaying says why proposals of the [Run] that come to a sum cannot all be approved, or nothing. Any approver may ask.
	ObstacleToPaying(context.Context, charter.Amount) (string, error)
}

// A State is what a plan needs of the region as a whole.
type State struct {
	Level     charter.Level
	RunOrders uint64 // the treasury's, in all its payrolls
	// Unreconciled names the regions whose corrections are still to come.
	Unreconciled []string
	// Spent is what each account that a restore forgot had sent to other regions, less what it had from them.
	Spent map[charter.AccountID]charter.Amount
}

// An Account is a member's, with its card.
type Account struct {
	ID                  charter.AccountID
	FirstKey            charter.Key
	Name, Number, Phone string
	Claimed, Closed     bool
	HasHistory          bool
	Paid                charter.Amount // by the [Run]
	Letter              ledger.Letter
	LetterStands        bool

	proposed       charter.Amount
	proposedByHand bool
	paidAlone      bool
}

// A register is what the ledger has of the members who were brought in.
type register struct {
	State
	accounts []*Account // oldest first
	byID     map[charter.AccountID]*Account
	waiting  []*order.Signed // of the [Run]
	// others has the accounts that were opened in another way, by the placeholder of the number on their cards.
	others map[charter.Key]charter.AccountID
	// unnumbered has those whose cards have no number, by their names.
	unnumbered map[string]charter.AccountID
}

// readRegister reads the state first, so that a proposal which it misses makes its own stale.
func readRegister(ctx context.Context, books Books) (r *register, err error) {
	r = &register{byID: map[charter.AccountID]*Account{}, others: map[charter.Key]charter.AccountID{}, unnumbered: map[string]charter.AccountID{}}
	if r.State, err = books.State(ctx); err != nil {
		return nil, err
	}
	waiting, err := books.Waiting(ctx)
	if err != nil {
		return nil, err
	}
	err = books.Accounts(ctx, func(account Account) {
		if IsPlaceholder(account.FirstKey) {
			r.byID[account.ID] = new(account)
			r.accounts = append(r.accounts, r.byID[account.ID])
		} else if account.Number != "" && !account.Closed {
			r.others[Placeholder(account.Number)] = account.ID
		} else if account.Name != "" && !account.Closed {
			r.unnumbered[membersearch.NameKey(account.Name)] = account.ID
		}
	})
	for _, draft := range waiting {
		run, _ := draft.Body.(order.PayRun)
		if run.Run == Run {
			r.waiting = append(r.waiting, draft)
		}
		for _, row := range order.PaymentsOf(draft.Body, draft.Region) {
			switch payee := r.byID[row.To.Account]; {
			case payee == nil || row.To.Region != draft.Region:
			case run.Run == Run:
				payee.proposed = row.Amount
			default:
				payee.proposedByHand = true
			}
		}
	}
	return r, err
}
