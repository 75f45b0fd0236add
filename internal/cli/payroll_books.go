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
