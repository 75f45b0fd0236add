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
// The feed only says when to read: it goes on by number through a rollback, which does not rename the history.
func (f *Forwarder) follow(ctx context.Context) error {
	if err := f.recheck(ctx); err != nil {
		return err
	}
	after, err := f.catchUp(ctx)
	if err != nil {
		return err
	}
	feeding, cancel := context.WithTimeout(ctx, longestPause)
	defer cancel()
	for line, err := range f.Ledger.FeedFrom(feeding, f.Account, after) {
		if err == nil && line.Seq > after.Seq {
			after, err = f.catchUp(ctx)
		}
		if err != nil || line.Seq > after.Seq {
			return err
		}
	}
	return ctx.Err()
}

// catchUp makes what the shop has heard agree with the history, and returns the place of its last line.
func (f *Forwarder) catchUp(ctx context.Context) (place client.Cursor, err error) {
	for more := true; more; {
		var page client.HistoryPage
		if place, page, err = f.resume(ctx); err != nil {
			return place, err
		}
		if !f.announced {
			f.Log.Info("forwarding", "account", f.Address, "after", place.Seq)
			f.announced = true
		}
		for _, line := range page.Lines {
			next, err := f.sent.add(eventOf(f.Address, line))
			if err != nil {
				return place, err
			}
			if err := f.finish(ctx, next); err != nil {
				return place, err
			}
			place = line.Cursor()
		}
		more = page.More
	}
	return place, nil
}

// resume takes back each line that the history no longer has. It returns the place of the newest
// that it has, and the lines that followed that in the same read, which are thus of the same history.
func (f *Forwarder) resume(ctx context.Context) (place client.Cursor, page client.HistoryPage, _ error) {
	for {
		last, found, err := f.sent.last()
		if err != nil {
			return place, page, err
		}
		if found && last.Event.Data.Account != f.Address {
			return place, page, fmt.Errorf("%s belongs to the account %s", f.Dir, last.Event.Data.Account)
		}
		if page, err = f.pageAt(ctx, last); err != nil || !found {
			return place, page, err
		}
		if last.Event.Type != LineForgotten && f.beginsWith(page, last) {
			place, page.Lines = page.Lines[0].Cursor(), page.Lines[1:]
			return place, page, f.finish(ctx, last)
		}
		if err := f.takeBack(ctx, last); err != nil {
			return place, page, err
		}
	}
}

func (f *Forwarder) beginsWith(page client.HistoryPage, e entry) bool {
	return len(page.Lines) > 0 && page.Lines[0].Digest(f.Address) == e.Event.Data.ID
}

// takeBack is carried through once it has begun, even if the line returns meanwhile, since the shop may have heard.
func (f *Forwarder) takeBack(ctx context.Context, e entry) error {
	e.Event.Type, e.Delivered = LineForgotten, false
	if err := f.sent.put(e); err != nil {
		return err
	}
	if err := f.deliver(ctx, e); err != nil {
		return err
	}
	return f.sent.remove(e)
}

// pageLines cross a slow link in a second or two.
const pageLines = 100

// pageFrom reads the present history from the line that has a number, and returns its name too.
func (f *Forwarder) pageFrom(ctx context.Context, seq uint64) (client.HistoryPage, string, error) {
	ctx, cancel := context.WithTimeout(ctx, longestPause)
	defer cancel()
	account, err := f.Ledger.Account(ctx, f.Account)
	if err != nil {
		return client.HistoryPage{}, "", err
	}
	page, err := f.Ledger.History(ctx, f.Account, client.HistoryQuery{After: seq - 1, History: account.History, Limit: pageLines})
	return page, account.History, err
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
		asked, err := f.Endpoint.post(ctx, e.id(), e.Event)
		if err == nil || err == ErrGone {
			return err
		}
		if ctx.Err() == nil {
			rest := asked + wait/2 + rand.N(wait/2)
			f.Log.Warn("a webhook will be sent again, and later ones wait for it", "id", e.id(), "line", e.Event.Data.Seq, "in", rest.Round(time.Millisecond), "error", err)
			pause(ctx, rest)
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
