package cli

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/payroll"
	"kestrelsound.coop/islandline/order"
)

// payersBooks are [payroll.Books] read through the API. Each request has the session's patience.
type payersBooks struct {
	s     *session
	payer *actor
	// asker looks payees up. It is a stranger unless names are wanted, since a member is told only so many.
	asker *client.Client
}

func (b payersBooks) Run(_ context.Context, name, from string) (client.RunPage, error) {
	page, err := b.payer.Run(b.s.patience(), b.payer.account, name, from)
	if client.CodeOf(err) == client.CodeNotFound { // A node of an older release has no such route.
		err = client.NewProblem(client.CodeCannot, payroll.ErrNoRuns.Error())
	}
	return page, err
}

func (b payersBooks) Account(context.Context) (client.Account, error) {
	return b.payer.Account(b.s.patience(), b.payer.account)
}

func (b payersBooks) Replaced(context.Context) (books []payroll.Books, more bool, err error) {
	purses, more, err := b.s.replacedPurses(b.payer)
	for _, purse := range purses {
		former := *b.payer
		former.account = purse
		books = append(books, payersBooks{b.s, &former, b.asker})
	}
	return books, more, err
}

// others returns the payer's accounts in other regions: its home if it is a purse, and its home's purses.
func (b payersBooks) others() (others []payroll.OtherAccount, err error) {
	if b.payer.account == charter.Treasury {
		return nil, nil
	}
	home, err := b.Account(b.s.ctx)
	if err != nil {
		return nil, err
	}
	if home.Home != "" {
		address, err := b.s.charter.ParseAddress(home.Home)
		if err != nil {
			return nil, err
		}
		atHome, err := b.at(address)
		if err != nil {
			return nil, err
		}
		if home, err = atHome.Account(b.s.ctx); err != nil {
			return []payroll.OtherAccount{{Region: address.Region}}, nil
		}
		others = append(others, payroll.OtherAccount{Region: address.Region, Books: atHome})
	}
	for _, purse := range home.Purses {
		region, err := b.s.parseRegion(purse.Region)
		if err != nil {
			return nil, err
		}
		if region.ID != b.payer.region.ID {
			others = append(others, payroll.OtherAccount{Region: region.ID, Books: b.purseIn(region.ID, home.Address)})
		}
	}
	return others, nil
}

func (b payersBooks) at(address charter.Address) (_ payersBooks, err error) {
	b.payer, err = b.s.actor(b.payer.key, address)
	return b, err
}

// purseIn returns nil if the region does not answer, or knows no purse that this key may read.
func (b payersBooks) purseIn(region charter.RegionID, home string) payroll.Books {
	there, err := b.at(charter.Address{Region: region})
	if err != nil {
		return nil
	}
	addresses, err := there.payer.FindAccounts(b.s.patience())
	if err != nil {
		return nil
	}
	there.payer.key.Account = home
	if there.payer, err = b.s.findPurse(there.payer, addresses); err != nil {
		return nil
	}
	return there
}

func (b payersBooks) History(_ context.Context, query client.HistoryQuery) (client.HistoryPage, error) {
	return b.payer.History(b.s.patience(), b.payer.account, query)
}

func (b payersBooks) Waiting(context.Context) ([]*order.Signed, error) {
	return b.s.waitingOrders(b.payer)
}

func (b payersBooks) Payees(ctx context.Context, accounts []charter.AccountID) ([]client.Payee, error) {
	return askEach(ctx, b.s.Timeout, accounts, b.asker.Payee)
}

// askEach leaves an answer zero if it is not found.
func askEach[Key, Answer any](ctx context.Context, timeout time.Duration, keys []Key, ask func(context.Context, Key) (Answer, error)) ([]Answer, error) {
	answers := make([]Answer, len(keys))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(16)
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
