// Package webhook forwards an account's history to a shop, by the Standard Webhooks convention.
//
// Each line is delivered at least once and in order, however often the forwarder, the shop or the nodes
// stop. If a restore forgets lines, the shop is told of each, newest first, before any line that replaces one.
package webhook

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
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

// A Forwarder serves one account and one endpoint.
type Forwarder struct {
	Ledger   Ledger
	Account  charter.AccountID
	Address  string
	Endpoint *Endpoint
	// Dir keeps what has been sent. With an empty one the whole history is sent, under the same ids as ever.
	Dir string
	Log *slog.Logger

	sent      sentLog
	announced bool
}

// A shop that restarts is back within a second. One that was down for long waits at most a minute more.
const firstPause, longestPause = 250 * time.Millisecond, time.Minute

// Run forwards until ctx ends, the region declines the key, the endpoint is gone, or the disk fails.
func (f *Forwarder) Run(ctx context.Context) (err error) {
	if f.sent, err = openSentLog(f.Dir); err != nil {
		return err
	}
	defer f.sent.db.Close()
	for ctx.Err() == nil {
		err := f.follow(ctx)
		if code := client.CodeOf(err); err == nil || ctx.Err() != nil || code == client.CodeStaleCursor {
			continue
		} else if code == "" || client.Declined(err) {
			return err
		}
		f.Log.Warn("the region is not answering; if it has been restored, fetch the new charter and start again", "error", err)
		f.announced = false
		pause(ctx, time.Second)
	}
	return nil
}

// follow returns within about a minute, since a feed keeps to itself that it cannot reach the region.
func (f *Forwarder) follow(ctx context.Context) error {
	after, err := f.resume(ctx)
	if err != nil {
		return err
	}
	if !f.announced {
		f.Log.Info("forwarding", "account", f.Address, "after", after.Seq)
		f.announced = true
	}
	feeding, cancel := context.WithTimeout(ctx, longestPause)
	defer cancel()
	for line, err := range f.Ledger.FeedFrom(feeding, f.Account, after) {
		if err != nil {
			return err
		}
		next, err := f.sent.add(eventOf(f.Address, line))
		if err != nil {
			return err
		}
		if err := f.finish(ctx, next); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// resume takes back each line that the history no longer has, and returns the place of the newest that it has.
func (f *Forwarder) resume(ctx context.Context) (client.Cursor, error) {
	for {
		last, found, err := f.sent.last()
		if err != nil || !found {
			return client.Cursor{}, err
		}
		if last.Event.Data.Account != f.Address {
			return client.Cursor{}, fmt.Errorf("%s belongs to the account %s", f.Dir, last.Event.Data.Account)
		}
		line, err := f.lineAt(ctx, last.Event.Data.Seq)
		if err != nil {
			return client.Cursor{}, err
		}
		if line.Digest(f.Address) == last.Event.Data.ID {
			return line.Cursor(), f.finish(ctx, last)
		}
		last.Event.Type = LineForgotten
		if err := f.deliver(ctx, last); err != nil {
			return client.Cursor{}, err
		}
		if err := f.sent.remove(last); err != nil {
			return client.Cursor{}, err
		}
	}
}

// lineAt returns the line that has a number in the present history, or the zero Line.
func (f *Forwarder) lineAt(ctx context.Context, seq uint64) (client.Line, error) {
	ctx, cancel := context.WithTimeout(ctx, longestPause)
	defer cancel()
	account, err := f.Ledger.Account(ctx, f.Account)
	if err != nil {
		return client.Line{}, err
	}
	page, err := f.Ledger.History(ctx, f.Account, client.HistoryQuery{After: seq - 1, History: account.History, Limit: 1})
	if err != nil || len(page.Lines) == 0 {
		return client.Line{}, err
	}
	return page.Lines[0], nil
}

func (f *Forwarder) finish(ctx context.Context, e entry) error {
	if e.Delivered {
		return nil
	}
	if err := f.deliver(ctx, e); err != nil {
		return err
	}
	e.Delivered = true
	return f.sent.put(e)
}

// deliver never gives an event up, since a shop that missed one would keep a paid order waiting for ever.
func (f *Forwarder) deliver(ctx context.Context, e entry) error {
	for wait := firstPause; ctx.Err() == nil; wait = min(2*wait, longestPause) {
		err := f.Endpoint.post(ctx, e.id(), e.Event)
		if err == nil || err == ErrGone {
			return err
		}
		if ctx.Err() == nil {
			f.Log.Warn("a webhook will be sent again, and later ones wait for it", "id", e.id(), "line", e.Event.Data.Seq, "error", err)
			pause(ctx, wait/2+rand.N(wait/2))
		}
	}
	return ctx.Err()
}

func pause(ctx context.Context, span time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(span):
	}
}
