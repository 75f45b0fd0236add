// Package webhook forwards an account's history to a shop, by the Standard Webhooks convention.
//
// Each line is delivered at least once and in order, however often the forwarder, the shop or the nodes
// stop. If a restore forgets lines, the shop is told of each, newest first, before any line that replaces one.
package webhook

import (
	"context"
	"iter"
	"log/slog"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// A Ledger is a region's [client.Client], with a key that may read the account.
type Ledger interface {
	Account(context.Context, charter.AccountID) (client.Account, error)
	History(context.Context, charter.AccountID, client.HistoryQuery) (client.HistoryPage, error)
	FeedFrom(context.Context, charter.AccountID, client.Cursor) iter.Seq2[client.Line, error]
}

// An Account is one whose history is forwarded.
type Account struct {
	ID      charter.AccountID
	Address string
}

// A Forwarder serves one account and one endpoint.
type Forwarder struct {
	Ledger  Ledger
	Account charter.AccountID
	Address string
	// Replaced has the travel purses whose place the account has taken. They are still paid, but have no feed.
	Replaced []Account
	// IsForgotten, if set, reports whether the region has no account at an address, as after a restore from before it was opened.
	IsForgotten func(ctx context.Context, address string) (bool, error)
	Endpoint    *Endpoint
	// Dir keeps what has been sent, with a sibling for each further purse. With an empty one the whole history is sent, under the same ids as ever.
	Dir string
	Log *slog.Logger
}

// A shop that restarts is back within a second. One that was down for long waits at most a minute more.
const firstPause, longestPause = 250 * time.Millisecond, time.Minute

// pollEvery is how often replaced purses are read.
const pollEvery = 5 * time.Second

// Run forwards until ctx ends, the region declines the key, the endpoint is gone, or the disk fails.
func (f *Forwarder) Run(ctx context.Context) error {
	accounts := append(slices.Clip(f.Replaced), Account{f.Account, f.Address})
	if err := f.TakeBackForgotten(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	first, err := openSentLog(f.Dir)
	if err != nil {
		return err
	}
	defer first.db.Close()
	owner, err := first.ownerAmong(accounts)
	if err != nil {
		return err
	}
	var followers []*follower
	for _, account := range accounts {
		sent := first
		if account.Address != owner {
			if sent, err = openSentLog(first.siblingFor(account)); err != nil {
				return err
			}
			defer sent.db.Close()
		}
		followers = append(followers, &follower{Forwarder: f, Account: account.ID, Address: account.Address, sent: sent})
	}
	return f.forward(ctx, followers)
}

func (f *Forwarder) forward(ctx context.Context, followers []*follower) error {
	for ctx.Err() == nil {
		err := Persist(ctx, f.Log, func() error {
			err := f.round(ctx, followers)
			if client.CodeOf(err) == client.CodeStaleCursor { // The next round takes back what the restore forgot.
				return nil
			} else if err != nil {
				followers[len(followers)-1].announced = false
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// round returns within about a minute, since a feed keeps to itself that it cannot reach the region.
// The feed only says when to read: it goes on by number through a rollback, which does not rename the history.
func (f *Forwarder) round(ctx context.Context, followers []*follower) (err error) {
	var after client.Cursor
	for _, each := range followers {
		if err := each.recheck(ctx); err != nil {
			return err
		}
		if after, err = each.catchUp(ctx); err != nil {
			return err
		}
	}
	present, span := followers[len(followers)-1], longestPause
	if len(f.Replaced) > 0 {
		span = pollEvery
	}
	feeding, cancel := context.WithTimeout(ctx, span)
	defer cancel()
	for line, err := range f.Ledger.FeedFrom(feeding, f.Account, after) {
		if client.CodeOf(err) == client.CodeNotFound { // A rollback has taken the feed's last line. The next round takes that back.
			pause(ctx, firstPause)
			break
		}
		if err == nil && line.Seq > after.Seq {
			after, err = present.catchUp(ctx)
		}
		if err != nil || line.Seq > after.Seq {
			return err
		}
	}
	return ctx.Err()
}
