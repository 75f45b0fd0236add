package roll

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// Books are a region's. No read may see an earlier state than the read before it.
type Books interface {
	// Accounts visits the members' accounts, oldest first.
	Accounts(context.Context, func(Account)) error
	// Decided reports whether the treasury has used an id, and gives what was paid under it.
	Decided(context.Context, order.ID) (used bool, paid []order.Share, err error)
	// Waiting returns the treasury's orders that wait for a second officer.
	Waiting(context.Context) ([]*order.Signed, error)
	// Treasury returns its balance, which only a treasurer may ask for.
	Treasury(context.Context) (charter.Amount, error)
}

// An Account is a member's, with its card.
type Account struct {
	ID                  charter.AccountID
	Slot                int
	FirstKey            charter.Key
	Name, Number, Phone string
	Claimed, Closed     bool

	paid, proposed charter.Amount
}

// The orders that open one group of members, or that fund one, have a series of ids:
//
//	mark   7 bytes: "members" to open, and a payroll's or a draft's to fund
//	"R"    1 byte
//	group  4 bytes
//	turn   4 bytes
//
// A plan takes the first turn that has not been decided. The ledger carries out only one payroll's order under an id, whoever
// signs it. So each order that funds a group was planned in knowledge of all before it, and an account never changes its group.
func seriesID(group, turn uint32) order.ID {
	return order.ID(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte("membersR"), group), turn))
}

func (a *Account) group() uint32 { return uint32(a.Slot / order.MaxList) }

// nextOpening returns the id of a group's next order to open accounts.
func nextOpening(ctx context.Context, books Books, group uint32) (order.ID, error) {
	for turn := uint32(0); ; turn++ {
		id := seriesID(group, turn)
		if used, _, err := books.Decided(ctx, id); err != nil || !used {
			return id, err
		}
	}
}

// nextFunding returns the id of a group's next draft, and all that its earlier turns paid.
func nextFunding(ctx context.Context, books Books, group uint32) (draft order.ID, paid []order.Share, err error) {
	for turn := uint32(0); ; turn++ {
		draft = seriesID(group, turn).AsDraft(order.KindPayMany)
		// Whichever form is decided first rules the other out. No plan gives the second, but a treasurer could.
		proposed, approved, err := books.Decided(ctx, draft)
		if err != nil {
			return draft, nil, err
		}
		sent, direct, err := books.Decided(ctx, draft.AsPayroll())
		if err == nil && sent && !proposed {
			_, approved, err = books.Decided(ctx, draft) // Both may have been decided between the two reads.
		}
		if err != nil || !proposed && !sent {
			return draft, paid, err
		}
		paid = append(append(paid, approved...), direct...)
	}
}

// A register is what the ledger has of the members who were brought in.
type register struct {
	accounts []*Account // oldest first
	byID     map[charter.AccountID]*Account
	nextID   map[uint32]order.ID // by group
	waiting  []*order.Signed     // under those ids
	// others has the accounts that were opened in another way, by the placeholder of the number on their cards.
	others map[charter.Key]charter.AccountID
}

func readRegister(ctx context.Context, books Books) (*register, error) {
	r := &register{byID: map[charter.AccountID]*Account{}, nextID: map[uint32]order.ID{}, others: map[charter.Key]charter.AccountID{}}
	err := books.Accounts(ctx, func(account Account) {
		if IsPlaceholder(account.FirstKey) {
			r.byID[account.ID] = new(account)
			r.accounts = append(r.accounts, r.byID[account.ID])
		} else if account.Number != "" && !account.Closed {
			r.others[Placeholder(account.Number)] = account.ID
		}
	})
	if err != nil {
		return nil, err
	}
	if err := r.readPayments(ctx, books); err != nil {
		return nil, err
	}
	return r, r.readProposals(ctx, books)
}

func (r *register) readPayments(ctx context.Context, books Books) (err error) {
	for _, account := range r.accounts {
		if _, known := r.nextID[account.group()]; known {
			continue
		}
		var paid []order.Share
		if r.nextID[account.group()], paid, err = nextFunding(ctx, books, account.group()); err != nil {
			return err
		}
		for _, share := range paid {
			if payee := r.byID[share.To]; payee != nil {
				payee.paid += share.Amount
			}
		}
	}
	return nil
}

func (r *register) readProposals(ctx context.Context, books Books) error {
	waiting, err := books.Waiting(ctx)
	ids := slices.Collect(maps.Values(r.nextID))
	for _, draft := range waiting {
		if payments, is := draft.Body.(order.PayMany); is && slices.Contains(ids, draft.ID) {
			r.waiting = append(r.waiting, draft)
			for _, share := range payments.Shares {
				if payee := r.byID[share.To]; payee != nil {
					payee.proposed = share.Amount
				}
			}
		}
	}
	return err
}
