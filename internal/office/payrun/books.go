package payrun

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/internal/sheet/payroll"
	"kestrelsound.coop/islandline/order"
)

// Books are [payroll.Books] read through the API. Each request has the office's patience.
type Books struct {
	office *office.Office
	keys   *keyring.Keyring
	outbox *outbox.Outbox
	payer  *keyring.Actor
	// Asker looks payees up. It is a stranger unless names are wanted, since a member is told only so many.
	Asker *client.Client
}

// NewBooks looks payees up as the payer.
func NewBooks(o *office.Office, keys *keyring.Keyring, box *outbox.Outbox, payer *keyring.Actor) Books {
	return Books{o, keys, box, payer, payer.Client}
}

func (b Books) Run(_ context.Context, name, from string) (client.RunPage, error) {
	page, err := b.payer.Run(b.office.Patience(), b.payer.AccountID, name, from)
	if client.CodeOf(err) == client.CodeNotFound { // A node of an older release has no such route.
		err = client.NewProblem(client.CodeCannot, payroll.ErrNoRuns.Error())
	}
	return page, err
}

func (b Books) Account(context.Context) (client.Account, error) {
	return b.payer.Account(b.office.Patience(), b.payer.AccountID)
}

func (b Books) Replaced(context.Context) (books []payroll.Books, more bool, err error) {
	purses, more, err := b.keys.ReplacedPurses(b.payer)
	for _, purse := range purses {
		former := *b.payer
		former.AccountID = purse
		books = append(books, Books{b.office, b.keys, b.outbox, &former, b.Asker})
	}
	return books, more, err
}

// Others returns the payer's accounts in other regions: its home if it is a purse, and its home's purses.
func (b Books) Others() (others []payroll.OtherAccount, err error) {
	if b.payer.AccountID == charter.Treasury {
		return nil, nil
	}
	home, err := b.Account(b.office.Ctx)
	if err != nil {
		return nil, err
	}
	if home.Home != "" {
		address, err := b.office.Charter.ParseAddress(home.Home)
		if err != nil {
			return nil, err
		}
		atHome, err := b.at(address)
		if err != nil {
			return nil, err
		}
		if home, err = atHome.Account(b.office.Ctx); err != nil {
			return []payroll.OtherAccount{{Region: address.Region}}, nil
		}
		others = append(others, payroll.OtherAccount{Region: address.Region, Books: atHome})
	}
	for _, purse := range home.Purses {
		region, err := b.office.ParseRegion(purse.Region)
		if err != nil {
			return nil, err
		}
		if region.ID != b.payer.Region.ID {
			others = append(others, payroll.OtherAccount{Region: region.ID, Books: b.purseIn(region.ID, home.Address)})
		}
	}
	return others, nil
}

func (b Books) at(address charter.Address) (_ Books, err error) {
	b.payer, err = b.keys.Actor(b.payer.Key, address)
	return b, err
}

// purseIn returns nil if the region does not answer, or knows no purse that this key may read.
func (b Books) purseIn(region charter.RegionID, home string) payroll.Books {
	there, err := b.at(charter.Address{Region: region})
	if err != nil {
		return nil
	}
	addresses, err := there.payer.FindAccounts(b.office.Patience())
	if err != nil {
		return nil
	}
	there.payer.Key.Account = home
	if there.payer, err = b.keys.FindPurse(there.payer, addresses); err != nil {
		return nil
	}
	return there
}

func (b Books) History(_ context.Context, query client.HistoryQuery) (client.HistoryPage, error) {
	return b.payer.History(b.office.Patience(), b.payer.AccountID, query)
}

func (b Books) Waiting(context.Context) ([]*order.Signed, error) {
	return b.outbox.WaitingOrders(b.payer)
}

func (b Books) Payees(ctx context.Context, accounts []charter.AccountID) ([]client.Payee, error) {
	if b.payer.AccountID == charter.Treasury {
		pages, err := askEach(ctx, b.office.Timeout, pagesAtOnce, slices.Collect(slices.Chunk(accounts, client.MaxPage)), b.Asker.Payees)
		// A node of the last release has no such route, and a key that only reads the treasury may not use it.
		if payees := slices.Concat(pages...); len(payees) == len(accounts) || err != nil && client.CodeOf(err) != client.CodeForbidden {
			return payees, err
		}
	}
	return askEach(ctx, b.office.Timeout, payeesAtOnce, accounts, b.Asker.Payee)
}

// So many questions are in flight at once.
const (
	pagesAtOnce  = 4
	payeesAtOnce = 16
)

// askEach leaves an answer zero if it is not found.
func askEach[Key, Answer any](ctx context.Context, timeout time.Duration, atOnce int, keys []Key, ask func(context.Context, Key) (Answer, error)) ([]Answer, error) {
	answers := make([]Answer, len(keys))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(atOnce)
	for i, key := range keys {
		asking.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			if answers[i], err = ask(ctx, key); client.CodeOf(err) == client.CodeNotFound {
				return nil
			}
			return err
		})
	}
	return answers, asking.Wait()
}
